# What a hop costs on small hosts

**Problem.** In the storm of release 0.14.0 on 400 hosts, a hop of the backbone took 2.9 ms against the floor's 1.3. The echoes of one control center's gateways, which every 8-hop route and half of all alarms cross, took 15 to 60 ms.

**Result.** The busiest relay of a plan now receives 10 to 30% fewer bytes, and the relays of 8-hop routes send 2 to 6% fewer slots and 5 to 9% fewer bytes. By the probe below, that is worth about 0.2 ms a hop at that gateway, which is within its noise, and under 0.1 ms elsewhere.
**The target of 1.25 times the floor is not met by this.** No single part of a hop is large, and the pacer is unchanged.

**Questions for 40 hosts, and then for 26.** Which part of a relay's window, and which of its packets, delay the cells of an 8-hop route? From which rate does a gateway's interface saturate, and does the new plan stay below it?
One machine has neither the tunnels nor their scheduling.

## The counts

The plan of seed 12400, with 1.5 ms declared, as release 0.14.0 made it:

| | |
|---|---|
| Periods on 8-hop routes | 1 ms on every link, and 0.5 ms on one. None is needlessly long |
| A relay on those routes | 5,500 slots, 6,500 cells and 30 MB a second each way, against the floor's 4,000 cells and 5.6 MB |
| Slots of several cells | 91 of 1,664 directions. Each exceeds one jumbo cell |
| Arrival to the next send call, real pacer in virtual time | 0.70 to 0.81 ms on average, of which 0.5 is the wait for the slot |
| Trip routes under 8 hops that pass a third site's control center | 519, of which 112 have a path without one that is no longer, even ignoring disjointness |

| The busiest gateway, MB/s | In | Out |
|---|---|---|
| From the leased lines to the site: mostly 4,000 alarms, divided by the largest budget of 12 ms | 64 | 44 |
| The other way: setups, control circuits and the 1 ms budgets of long trips | 17 | 25 |
| Of all that, working routes | 73 | 60 |
| Its attachments, in addition | 29 | 50 |

So margins and headers are a seventh, and only larger budgets or other routes can save much.
Over the links of that run, the odds of an echo over 5 ms grew by 4.3% ± 0.3 for each MB/s of either host, at equal stolen time. Slots showed no effect there, but the plan gives the most to hosts without other work.

## The probe

[The patch](hop-cost.patch) has the probe and all its figures. It imitates the windows, ticks and standbys of the nine relays of one route, with all their links and planned schedules. Further hosts stand for their other neighbors.
Variants take turns every second. Each entry is the median time in µs from a sender's cut-off to the next relay's kernel, averaged over the route's 16 directions; the wait for the slot adds 500.

| Variant, 10 blocks each | Plan for 400 relays, eight hosts with four cores | Plan for 100, three such hosts |
|---|---|---|
| **The plan, with no period under 1 ms** | **1,344** | **1,186** |
| With its two periods of 0.5 ms; the plan for 100 has none, so this shows the noise | 1,403 | 1,206 |
| The links with the shortest period are sent first | 1,284 | 1,149 |
| Longer periods are spread evenly over the windows | 1,384 | 1,212 |
| The same, and slots of several cells are split among shorter periods | 1,446 | 1,251 |
| Periods under 4 ms are doubled off the route: 1,700 and 600 fewer slots a second | 1,254 | 1,131 |
| Half the bytes | 1,159 | 1,173 |
| No gaps between the calls | 1,313 | 1,140 |
| No spinning at all | 1,223 | 1,052 |
| No tick | 1,273 | 1,077 |
| No standby | 1,363 | 1,188 |
| A thread of nice 0, or of −20, is runnable on the pacer's core in each window | 1,368; 1,389 | 1,159; 1,163 |
| The pacer on core 0 | 1,421 | 1,150 |
| Only the route's links | 1,045 | 981 |
| The same without spinning, tick and standby: the floor | 894 | 798 |

A paired difference has an error of about 30 µs in the second column and up to 150 in the first. A second series on these hosts did not run, because I started it too late.

The third series had 17 blocks each, on hosts that lost 0.4 cores to other tenants. Its paired differences have errors of 100 to 300 µs, so only the longer periods are significant.

| Route through the busiest gateway | All links, p50 | The gateway's links: p50; mean; p99 |
|---|---|---|
| Old plan, and attachments of 50 MB/s out and 29 in | 2,180 | 1,849; 2,586; 11,260 |
| **With the interface's price and budgets** | 2,114 | 1,588; 2,702; 13,312 |
| Old plan, 29 and 12 MB/s | 2,038 | 1,870; 2,533; 9,752 |
| **With the price and budgets** | 2,350 | 1,676; 2,408; 9,376 |
| That plan with 4 MB/s | 2,483 | 1,608; 2,223; 7,408 |
| And doubled periods off the route: 1,560 fewer slots | 1,987 | 1,347; 1,562; 5,747 |
| Or half the bytes off the route; on the route | 2,260; 2,245 | 1,419; 1,581; 4,755 and 1,604; 2,096; 6,428 |
| Or the shortest periods first | 2,162 | 1,670; 2,071; 7,766 |
| Or the tick at 0.75 ms; at 0.95 ms; none | 2,088; 2,168; 2,236 | 1,627; 1,741; 1,424 at p50 |

**The probe did not reproduce the echoes of 60 ms.** Its attachments are one datagram each way, and it has no shaper. The limit of about 90 MB/s therefore rests on the storm alone, whose gateways sent 120 and 95.

**Wrong guesses.**

- *That the tunnel's wait behind the pacer is the main cost.* Without any spinning that wait halves, and a hop gains only the 0.12 ms that the cells no longer spend in the guard and the gaps. Making the pacer's core look loaded changed neither the wait nor the delay.
- *That even windows are better than full ones.* The tunnel batches a full window, so spreading gained nothing on the route, and about 50 or 15 µs on the other links. Splitting slots lost.

Sending the shortest periods first would gain about 45 µs a hop. It gives up part of the secret order, and no long leak test could be run, so it is not adopted.

## Changes to the plan

All of them apply only to plans for small hosts. The burst is a simulation of the links alone, with 1.3 ms each. Every row admitted all flows.

| Seed 12400 | Busiest relay in / out, MB/s | Relay of an 8-hop route: MB/s; slots | Burst p50 / last, ms | Cover, Gbit/s |
|---|---|---|---|---|
| Release 0.14.0 | 83 / 71 | 30.0; 5,547 | 8.5 / 16.5 | 10.6 / 11.2 |
| Only a price of (rate / 30 MB/s)³ | 72 / 61 | 29.2; 5,747 | 8.5 / 16.8 | 10.7 / 11.1 |
| Only budgets up to 18 ms above 45 MB/s | 71 / 59 | 28.7; 5,584 | 9.1 / 18.6 | 10.5 / 11.5 |
| Both | 59 / 52 | 27.5; 5,756 | 9.4 / 19.1 | 10.6 / 11.5 |
| Those budgets from 20 MB/s on | 59 / 52 | 27.0; 5,708 | 9.8 / 19.2 | 10.6 / 11.7 |
| Budgets up to 21.6 ms from 40 MB/s on | 57 / 51 | 27.0; 5,715 | 9.8 / 19.2 | 10.6 / 11.7 |
| Both, with a price of (rate / 22 MB/s)⁴ | 54 / 48 | 27.4; 5,958 | 9.6 / 19.7 | 11.1 / 11.8 |
| Both, with trips' budgets as before, and one cell across planes | 59 / 52 | 27.4; 5,713 | 9.4 / 19.1 | 10.6 / 11.4 |
| And the passing trips' delay, at 0.3; 1; 2.5 ms of period a core | 59 to 60 / 52 to 53 | 27.4 to 27.8; 5,432, 4,986, 4,672 | 9.4 to 9.8 / 18.7 | 10.7 / 11.6 |
| **At 1 ms, except on links across planes** | 59 / 52 | 27.5; 5,324 | 9.6 / 19.4 | 10.7 / 11.6 |

- **The old price had a limit that dozens of hosts reached,** so it could not tell the busiest from the others. [An earlier entry](plans-for-hosts.md#the-wrong-lead-bytes) removed a price on the interface, when attachments were small.
- **The larger budgets cost the burst 1 to 3 ms on the links.** The control center's frames need 17 ms for it anyway, at the same time. Trips keep their 12 ms.
- **The delay of passing trips** is 0.06 to 0.19 ms for 1,000 slots a second in the probe, or 1 to 3 ms of period for a core. Without the exception, the mean period across the backbone's planes grew from 2.8 to 3.3 ms, which slows the spare copies.
- **One cell across planes.** The ladder's 54 such directions had two cells every 4 ms, and now have one every 2 ms. Simulated on two recordings, without the cost of a slot, that had 446 misses in place of 620, and 99 in place of 108.

| Not tuned to: old, then new | Busiest relay in, MB/s | 8-hop relay: MB/s; slots | A trip's periods, ms | Cover | CPU time, s |
|---|---|---|---|---|---|
| Seed 771 | 67, 60 | 32.3, 30.8; 5,669, 5,444 | 5.74, 5.77 | 13.4 / 14.0, 13.6 / 14.1 | 38, 40 |
| Seed 772 | 68, 52 | 31.8, 28.9; 6,089, 5,721 | 5.82, 6.16 | 9.7 / 10.5, 9.7 / 11.1 | 29, 33 |
| Seed 773, 1.7 ms declared | 84, 66 | 36.2, 32.9; 5,257, 5,150 | 5.97, 6.06 | 13.0 / 13.0, 12.7 / 13.5 | 34, 44 |
| 100 relays, seed 15100 | 33, 29 | 12.9, 13.1; 3,673, 3,463 | 5.83, 6.01 | 2.3 / 2.9, 2.3 / 2.8 | |

The CPU times are single runs on a busy machine, and the new ones are of a development build, in which the old plan of seed 12400 took 37 s in place of 27.
The last row's schedules were also simulated on `contended-a`, which shows only their cost: 113 and 118 of 45,400 trips were missed, the median latency was 12.9 and 13.1 ms, and 112 and 32 setups were refused for capacity.

### Other grids, and what they lose

These have 400 relays, the generated lines, and cells of 1,400 bytes except in the first row. A plan without `--size-hosts` of that first grid is unchanged, file for file.

| Old, then new | Busiest relay in, MB/s | Hosts named as likely to stall | Refused flows |
|---|---|---|---|
| Jumbo cells, seed 781 | 94, 69 | 1, 0 | 0, 0 |
| Mesh, 788 | 81, 60 | 9, **24** | 0, 0 |
| Radial, 782 | 67, 60 | 6, 7 | 6,619, 6,488 |
| Slow sites, 783 | 93, 75 | 6, **53** | 984, 1,011 |
| 784 | 76, 56 | 27, **43** | 375, 366 |
| 785 | 77, 61 | 6, 12 | 480, 482 |
| 786 | 124, 79 | 119, **221** | 471, 477 |
| Rings, 787 | 166, 93 | 181, 104 | 12,030, **12,799** |

- **With small cells, load moves to the two-core hosts,** whose links give their slack to the gateways'. On seed 788 the tenth busiest of them went from 1.71 to 1.85 cores, and the busiest large host from 3.40 to 3.09.
  Neither a limit of 16 on the CPU's price nor periods chosen without the interface's price changed that: both named 23 hosts.
- **Where lines refuse flows, the result depends on how many periods of 0.5 ms the last round takes.** Seed 783 took 52 for 8 further alarms. The rings refused 12,596 without the passing trips' delay, 12,952 with the price
  dropped after the first refusal, and 15,098 without any price on the interface. So I take their loss of 6% for the search's spread, without having shown that.

## What stands in the way

On quiet hosts a hop of the probe takes 1.7 to 1.85 ms against its floor's 1.3 to 1.4. Of that gap, the relay's other links are half to two thirds, the masking a third and the tick a quarter, with some overlap. The gateway's remaining 59 MB/s are near what its bookings need.

The pacers above a whole core at 1.7 ms are on one trip's second route of ten hops, which needs periods of 0.5 and 0.25 ms on every link. At 1.5 ms it needs 0.5 ms on seven of them, and gets it on eight. Only refusing that trip would avoid them, so they remain.
