# Plans for the hosts' CPU time

**Problem.** On 100 small hosts, release 0.10.0 missed 10% of the trips because its busiest hosts stalled. Its plan knew only a limit on slots, which ignored cells, bytes, windows and attachments, and `--size-hosts` lifted that limit
wherever it was hard to keep. This replaces the parts of [planning once](planning-once.md) about hosts and margins.

Tuning used `lab generate --relays 400` with seeds 61 to 64, and the grid of the first 400-host run. Unless a row says otherwise, links are declared as 1 ms (least 0.3, floor 0.45) with jumbo cells.
Rates are the mean of both directions, and cover is in Gbit/s between / within sites. Each row is one deterministic plan, which admitted all flows unless it says so.

## Limits against prices

| Seed 61 | Slots a second: large hosts; others | MB/s of the busiest | Cover | Replacement routes without room |
|---|---|---|---|---|
| No limit | 13,750; 6,250 | 118 | 8.6 / 16.8 | 0 |
| 0.10.0, a limit of 2,500 with `--size-hosts` | 13,750; 5,250 | 121 | 8.8 / 16.8 | |
| A hard limit of 4,000 | 4,000; 4,000 | 114 | 10.6 / 17.8 | 191 |
| A hard limit of 3,000; refuses 5 trips and 800 alarms | 3,000; 3,000 | 89 | 13.8 / 19.2 | |
| Local search on an estimate of each host's load | 7,125; 3,060 | 122 | 9.2 / 17.2 | 84 |
| With a price on the bytes of busy hosts | 7,250; 3,190 | 89 | 9.7 / 15.1 | 55 |
| A lower target, and a harm for each lost replacement route | 7,190; 3,440 | 89 | 10.1 / 14.5 | 32 |

A hard limit is kept one host after the other, so the first hosts spend a path's slack and the last refuse flows. The search instead lowers one sum of harms: the 16th power of each host's utilization, the cube of the share of its slack that each path
waits, and the cover. It needs one compound move, since a relay saves windows only when all of its shortest periods grow together. With it, the slowest trip's mean slot waits were 2 ms shorter than under the hard 4,000.

The estimate refuses no flow. Its constants come from one kind of virtual machine, and a refused trip is certain harm.

**What the slack costs.** On 100 relays with the recording `contended-a` and proxies, 4, 5 and 4 of 6,459 trips were missed with no limit, with the search and with the hard 4,000. The median latencies were 11.2, 12.7 and 12.3 ms.
A recording's stalls do not grow with the load, so this shows only the cost.

## Slack that the hosts did not need

On 100 real hosts with 1.7 ms declared, the routes of 8 hops had 10 ms of periods, and the last alarm of the burst took 32 ms on quiet hosts. A real burst takes about its *largest* budget, and the cheapest plan gives one leased hop
almost all the slack. The burst's time below is an estimate: that budget, plus 1.3 ms and 0.85 periods a hop, on the faster route.

| 100 relays with the load of 400 | Periods of 8 hops, ms | Burst: last; 99%; median, ms | Cover |
|---|---|---|---|
| Before | 8.3 | 36.7; 36.7; 21.1 | 5.3 / 6.4 |
| A trip's weight grows with the square of its hops beyond 3 | 8.0 | 36.7; 36.7; 21.1 | 5.2 / 6.5 |
| The same, and no budget over 25% of the bound | 8.1 | 22.0; 21.1; 17.3 | 7.1 / 6.9 |
| **Beyond 2 hops, and 30%** | 8.0 | 24.0; 22.3; 18.0 | 6.3 / 6.1 |

On 400 relays, limits of 32% and 25% cost 2% and 4% of the cover between sites.

## The wrong lead: bytes

In the first 400-host run, every host above 57 MB/s delayed all its packets, and none below 36 did. I added a price on an interface's bytes. The cause was in fact the pacer's share of its core, which grows with the bytes that it seals;
a plain sender carries 120 MB/s. The estimate now follows the pacer's window, and that price is gone. The search for bytes found real waste, however:

| Seed 61, each step on top of the last | MB/s of the busiest host | Cover |
|---|---|---|
| Before, with no added fiber latency | 86 | 10.5 / 14.7 |
| A home's peak only on the links that its flows can choose, and prices after every sweep | 57 | 10.1 / 12.5 |
| Routes chosen again under the prices, in ten sweeps | 54 | 10.2 / 12.0 |
| No such margin between a site's gateways | 50 | 10.0 / 11.6 |
| Margins only in windows that setups' budgets reach, in eight sweeps | 49 | 9.6 / 10.6 |

A gateway that was also a server's home had kept that server's whole peak on each of its 13 links. The last step uses the rate that alarms need in their first 10 ms, which a setup with a budget of 17 ms finds free.
In a simulated crash on seed 62, 0.10.0 and the default plan refused no setup for capacity, and the plan for small hosts refused 4 of 6,400.

About 42 MB/s is the limit for that gateway. It passes 530 kB of alarms in and out, in 22 ms for both hops together.

## The estimate

| Source | Measured | Used |
|---|---|---|
| A C sender on two-core hosts, as the hypervisor charges it | 0.75 cores, and 0.085 for 1,000 slots a second each way | 0.85 cores with the event loop; 45 µs for each end of a slot |
| A regression over the 100-host run | Tunnel and kernel: 0.31 cores, 51 µs for each end of a slot, nothing for a byte. Residual 0.05 cores | The same; 8 µs a further cell and 1 ns a byte are from the sender |
| Round trips against the pacer's share | 2.1 ms at 0.60, 3 at 0.70, 4.6 at 0.76, 9 at 0.81 | At most 0.65 |

In that run, two-core hosts that were estimated near 1.65 had 1.25 busy cores, which the hypervisor charges as about 1.7. Without the term for the pacer, the busiest one's share was 0.92 in place of 0.56.

`doctor` had extrapolated from the cost of further slots alone, which a tunnel hides by batching, and gave 11,000 to 21,000 slots a second. It now starts from the whole load, and on a virtual machine takes at least the costs above.

## Cover

| Change, on the generated lines | Seed 61 | Seed 62 |
|---|---|---|
| 0.10.0 | 8.48 / 16.9 | 9.89 / 16.9 |
| The margins above | 9.23 / 15.4 | 8.99 / 12.8 |
| A failure does not take its own former capacity for free | 9.15 / 14.9 | 8.98 / 12.7 |
| A first norm of 4, routes in three sweeps and detours in four | 8.23 / 13.5 | 8.98 / 12.7 |
| Weight 0.1 inside sites | | 8.82 / 14.4 |

Seed 61 first got worse because one slow line was overloaded by replacement routes, which then took 1 ms budgets on all their other hops. Further detours cure that. Weight 0.05 in place of 0.15 saved 5% on seed 63, for a third more within sites.
On three held-out seeds, the cover is 91 to 92% of 0.10.0's, and 72 to 74% of 0.9.0's.

**What stands in the way of 65%.** Of 0.10.0's cover on seed 62, working routes were 67%, blocking 2%, replacement routes 9%, margins 10%, and headers and control 11%. So even no margin at all would not reach the target.
Working routes take about three times their lower bound, because an alarm is one record: it has no burst of its own to space, and pays for the others' on every hop.

| Not built | Estimate, on paper | Why not |
|---|---|---|
| A spacer shared by the alarms of one ingress and one leased path | −24% | It needs groups in circuits, the ledger, repairs and the proof. The last hop fans out and gains nothing, so the busiest hosts keep their bytes, and a real burst would take its whole slack |
| Capping the 10% that setups leave to trips | −6% | It weakens a promise |
| No `F` on the last hop, where no nominal start follows | −1% | It is the only double counting that I found. `J`, `P`, `F` and `U` can each be reached on every hop at once |

## Time

| Change | Effect |
|---|---|
| A trial of advice skips the search for a seamless switch | A try in a running network took 42 s on four busy cores. Before, it was stopped after 200 s on three |
| A round for the trips restores its baseline after 16 bookings | On rings, four of six solves had booked the trips about 50 times, in 4 to 5 s, and ended in the baseline |
| Demand beyond three messages after the burst is a line | About 10% of the CPU time |
| Replacement routes whose failure sets no link's rate are not fitted again | Nothing below 90% of the rate, and 8% below 97%: most failures add little to the working routes |

**Plans got no faster.** The further route and detour sweeps took what these saved: in the quietest of three alternating runs, a mesh took 10.6 s before and after, and rings 24.7 and 23.7 s. The profile is flat: fitting paths takes a quarter, and
nothing else over 6%. Rings keep three of eight cores busy, since each solve of the trips is serial, and so are the commits of a booking.

## Open: periods below 1 ms on small hosts

With 1.7 ms declared, two of three held-out meshes have trips that fit only with shorter periods: 21 and 1. The plan admits them, and the busiest pacer's estimated share is then 1.56 and 0.71, in place of 0.61 and 0.68.
The summary names such hosts. Shortening the links of the senders with the fewest links first gave 1.31 and 0.76, and was left out. The trips' own solve knows no hosts, and later ones keep its short periods.
