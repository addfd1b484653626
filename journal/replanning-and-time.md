# Replanning, planning time and the last of the cover

**Problem.** Release 0.11.0 planned rings in over 20 s on three of eight cores, and `plan --previous` took minutes at 400 relays. Its cover between sites was 72 to 74% of 0.8.0's, against a target of 65%.
This follows [plans for the hosts](plans-for-hosts.md). Tuning used seeds 5, 61 to 64 and 8101 to 8107; [Performance](../docs/performance.md#cover-and-planning-time) has seeds from 9101 on. Each plan is deterministic.

## Replanning

The test adds 20 trips and 300 alarms to seed 61. A solution took 9 s on four cores, but its larger slots broke the bounds of running routes. The search for a seamless one then began up to 18 tries, and the first took 89 s.

**The cause is a cascade.** Budgets are whole periods, so among 36,000 routes some have only microseconds left. A circuit that loses its bound is booked twice, which enlarges further slots.

| Design | Circuits replaced | Directions that break a bound | Result |
|---|---|---|---|
| 0.11.0 | 2,853 | 139 | Stopped after 100 s. Fixing those directions at their old size lost 2,418 circuits |
| The first plan leaves slack for slots that are a tenth larger (+0.2% of cover) | 798 | 33 | Still not seamless |
| And slots are capped at what the running routes tolerate | 0 | 0 | All but 3 trips, in two solves |
| And a shorter period where a cap refuses a flow | 0 | 0 | All flows, in 16 s |

Those three trips cross the backbone without slack, so the last step gives 26 directions periods under 1 ms and takes 18% more cover. As before, a seamless switch ranks above both; `--min-period-us 1000` forbids it.
Forecasts below 3,000 flows keep the old search, which is quick there. Where lines refuse flows anyway, replanning still runs its thorough solves, and takes as long as several new plans.

## Time

The profile is flat: no source line has over 3%. So the gains are in idle cores and in work that nothing reads. The first five rows leave a plan bit for bit the same.

| Change | Alone, on four shared cores |
|---|---|
| Tasks of 2 legs, not 6; fits differ tenfold in time | A mesh's sweeps: 5.4 s to 3.7 s |
| The solve runs on a thread of the pool | Not measured alone |
| A round's setups are replayed only if its circuits tie with the best round's | One replay of two, about 2 s on rings |
| Distances on arrays; no division for a message of one record; no table for a path's first hop | About 1 to 2% of the CPU time each, by the profile |
| The solve on the previous schedules is done once, not for each try | 4 s a try |
| 48 batches in place of 256, **left out** | 3% more cover |
| Half the precision of a fit, **left out** | 10% less time for 5% more cover |
| Later rounds skip legs on links below 60%, **left out** ([patch](settled-legs.patch)) | 3.3 s less CPU time, but rings admit up to 112 fewer flows |

On scarce lines a plan is chaotic. A larger margin inside sites made rings 8105 miss one trip that a later round had gained by luck, and with it a third round worth 700 flows. That also saved several seconds, which I first took
for a gain of the speed work. Both new margins, for growth and for setups, are therefore off in a default plan that refuses trips, which is then the same as 0.11.0's.

**What remains on rings:** six solves of the trips, each serial and 2 to 4 s long, gain one trip in a thousand. Commits to the ledger are serial too, about 2.5 s.

## Cover: the target stays missed

| Seed 61, Mbit/s between sites | Working routes | Replacement routes and reserve | Setup margins | Control share and rounding | Headers | Total |
|---|---|---|---|---|---|---|
| 0.11.0 | 5,666 | 1,048 | 425 | 317 | 635 | 8,091 |
| 64 units of slack, not 40 | 5,631 | 1,039 | 436 | 315 | 633 | 8,054 |
| 18 route searches, not 6 | 5,654 | 1,203 | 425 | 318 | 644 | 8,244 |
| 2 route searches | 5,912 | 1,258 | 399 | 321 | 668 | 8,558 |
| Weight 0.04 inside sites, for 39% more there | 5,598 | 1,358 | 408 | 316 | 650 | 8,330 |

Twice the spacings, twice the levels, 1,024 batches, nine sweeps, refitting more failures, other weights for gateways and a higher worth of short periods each moved the total by at most 0.6%. The target needs 11%.
On the busiest sampled links, every window up to 17 ms is 91 to 100% full, so the budgets are already staggered as well as they can be. The generator sizes lines to the default plan, which favors it by an unknown amount.

Only a spacer that one ingress's alarms share would reach the target (−24% on paper). It changes the ingress, stored circuits, the ledger, repairs and the proof, and makes a real burst take its whole slack, which small hosts need for their stalls. It was not built.

## Setups through a relay crash

The 4 refusals of 6,400 were from a build before 0.11.0. With the release, the simulated crash on seed 62 refused none of 4,000 for capacity. One crash says little, so I replayed that forecast offline for each of the 24 busiest relays:
planned or searched repairs, old routes held for their bounds, and 2,000 later setups.

| Refusals in 48,000 setups | `--size-hosts` | The same at 1.7 ms | Default plan |
|---|---|---|---|
| Margins of 0.11.0 | 2 | 6 | 4 |
| 1.3 times a home's peak | 2 | 3 | 6 |
| 2 standard deviations everywhere, not 1.3 (+2.4% between sites) | | 1 | |
| 3 standard deviations inside sites (+5 to 9% there) | 3 | 0 | 1 |

Nearly all were on a link from a gateway to a home relay, so a plan for small hosts now keeps 3 on the links between a gateway and a relay that is none. The counts are too small to rank the rows, and **none is always zero**.
A likely cause is that the repairs of alarms, which have no planned replacement routes, may take any margin.

**This did not repair it.** With that margin, which takes 6% more cover inside sites, simulated crashes refused 1 of 4,000 setups for capacity on seed 62, and 2 of 6,400 on the new seed 9111, both of those on leased lines.
The bursts of `benchmarks/bursts.py` on seed 9112 missed nothing, and the ladder's plan is the same as 0.11.0's.

## Periods on small hosts

With 1.7 ms declared, seed 8102 has six trips over ten hops, whose periods may sum to about 4.5 ms. Some host must then send every 250 µs, which no pacer on these hosts keeps.
Choosing each such period by its harm to the hosts took them off the control centers' gateways. For the trips alone, the highest estimated pacer share fell from 1.44 to 1.31, and 14 hosts may stall in place of 18. Only a lower declared latency cures such a grid.

| Mean sum of a trip route's periods at 1.7 ms, ms | 7 hops | 8 hops | Highest pacer share on seed 8101 |
|---|---|---|---|
| Kept; four seeds | 9.0 to 9.7 | 8.02 to 8.53 | 0.70 |
| Eight times the weight from 7 hops on | 7.2 to 7.7 | 7.99 to 8.02 | 0.79 |
| The fourth power of the hops, not the square; seed 8101 | 7.2 | 8.01 | 0.79 |

Routes of 8 hops, which miss the most, are already within 0.1 ms of one period of 1 ms a hop on three of the four seeds. A share of 0.79 adds over 2 ms to every round trip of that host, so both were left out.
