# Missed trips on contended hosts

**Problem.** Release 0.8.0 missed 48% of its 8-hop trips on 27 contended two-core hosts, with no fault. A trivial forwarder on the same hosts missed 0.04 to 1.6%
over two routes. Replaying the hosts' stalls as faults, on one 32-core machine or in the simulator, reproduced its false clock pauses but not its misses.

**Question for 28 hosts.** Where does the time go on real hosts, and who discards the trips? The ladder needs one host for each
of its 27 relays, because the stalls of separate hosts are the subject, and one for the clients.

**Answer.** The trips arrived in time, and the product threw them away. Their carried age exceeded the true one by 10 ms at the median, and the receiver demanded 2 ms more.

## The traced runs

`missed-trips.patch` applies to ecabba88, which has the logic of 0.8.0. It logs every cell, every record at every hop, every inferred pause, and each step of both
clients. Afterwards the clocks were related through each link's fastest cells, which is good to a few tenths of a millisecond. The scenario is `grids.py ladder` for 45 s, with
13,200 trips, links declared as 0.3 / 0.5 / 1.95 ms, and all clients on the 28th host. The hosts were virtual machines joined by user-space tunnels, whose speeds differ.
These are all runs of the first set of hosts, in order.

| Run | Missed at 40 ms | p50, ms | Note |
|---|---|---|---|
| Floor a1: two routes; with clients | 0.14%; 0.61% | 15.3; 19.6 | 4.9% of the slots over 1 ms late |
| Traced, with timer probes | **13.5%** (1,779) | 20.1 | |
| Floor a2 | 0.19%; 0.47% | 12.6; 15.6 | 3.9% |
| Traced, without timer probes | **15.1%** (1,990) | 22.4 | |
| Release 0.8.0 | **51.5%** (6,797) | 21.8 | |
| Floor a3 | 0.11%; 0.24% | 15.9; 18.7 | 4.4% |

Three cross-copied planes missed nothing without clients, and 0.05%, 0.009% and 0.002% with them. I do not know why the untraced run was so much worse. Its hosts stalled
30% more often, and the simulator shows that the misses grow much faster than the stalls.

| Who discarded the trip | First traced run | Second |
|---|---|---|
| Nobody: no copy reached an egress in 40 ms | 70 | 48 |
| The egress, although a copy was in time | 726 | 766 |
| It left an egress in time and was read late | 12 | 1 |
| The receiver: every copy carried 40 ms or more | 290 | 320 |
| The receiver: the best copy carried 38 to 40 ms, and was provisional | 471 | 582 |
| The receiver: a copy carried under 38 ms. It waited for a lost predecessor, or was dropped for its home's uncertain clock | 210 | 273 |

The missed trips had reached an egress after 26 ms at the median.

| First traced run, booked records | True age, p50 / p99 | Overstated by, p50 / p99 |
|---|---|---|
| At the ingress | 1.5 / 22 | 1.0 / 4.2 |
| After 1 hop | 3.5 / 34 | 1.3 / 10 |
| After 2 | 6.4 / 40 | 2.7 / 36 |
| After 4 | 12.7 / 62 | 4.9 / 38 |
| After 6 | 17.8 / 76 | 6.0 / 51 |
| After 8 | 24.9 / 86 | 9.6 / 57 |

The egress's event loop took a record 0.4 / 5.0 ms after its read, the way to the receiver took 1.1 / 6.6 ms, and the receiver's clock offset added 1.15 ms.

## What each cause costs alone

I split each booked record's overstatement into its parts, and counted the trips for which neither route's sum stays under 40 ms. That leaves out spare copies and
the wait for predecessors, so the totals differ from the runs'. Each entry has the first and the second traced run.

| Cause | Mean, ms | Missed with only this cause, % | With all others, % |
|---|---|---|---|
| None: true ages | | 2.9; 2.7 | 30.2; 47.6 with all |
| **False pauses.** 1,681 and 2,003 in 45 s, which add up to 5.7 and 6.6 s. Each is added to every record in flight | 6.1; 7.0 | 8.8; 12.5 | 19.5; 25.8 |
| **The round trip after a pause.** Every link into that relay is then charged the declared round trip, 3.0 to 3.5 ms, for 10 s or more | 4.8; 5.0 | 6.9; 7.4 | 18.5; 28.6 |
| Eight undisturbed links, with 0.2 to 0.3 ms each | 2.2; 2.3 | 4.0; 4.2 | 24.9; 38.0 |
| The two clients' clock offsets | 2.4; 2.5 | 4.1; 4.5 | 24.4; 37.0 |
| The margin of a provisional copy, which 94% and 100% of the deliveries were | 2.0 | 3.8; 3.9 | 25.4; 39.3 |

No cause explains the misses alone. The true latency's distribution is steep between 25 and 40 ms, so the causes multiply.

**Wrong guesses.**
- That the relay adds 5 ms to the floor's median. A transit relay holds a record for 0.7 ms on average, where a slot wait alone takes 0.5. The floor had no clients, and their two
  paths are 3 to 4 ms. So the floor now has rows with clients.
- That the timer probes cause the stalls. The run without them was no better.
- That the simulator lacked the pacer's loop. It needs neither that nor the read limits, which held back records in only 401 of about 1.3 million reads.

## Repeating it on one machine

The earlier replay rounded delays down to 2 ms, and turned them into faults. That removed the small variations on which the clock filter acts. `--host-traces`
replays each millisecond's delay as recorded, after removing the hosts' drift of up to 45 ppm, and gives the clients a recorded host too.

| Logic of 0.8.0, ladder | Missed | Transit / egress / client path / receiver | Real hosts |
|---|---|---|---|
| The given recording | 49.2% | 449 / 3,007 / 106 / 2,932 | 48% |
| The same, with stalls of the event loop (as shipped) | 61.3% | 566 / 4,304 / 108 / 3,117 | |
| a1 (without them: 11.4%) | 11.2% | 31 / 281 / 22 / 1,140 | 13.5%, just after it |
| a2 (1.9%) | 1.7% | 2 / 43 / 6 / 175 | 13.5% before, 15.1% after |
| a3, without them | 5.7% | 2 / 220 / 5 / 521 | 51.5%, just before it |

The model fails in the same way, with the same overstatement (6 to 8 ms at the median of the deliveries), but it is no forecast of a particular run. The first row's match is luck: the hosts
change within a minute, and a relay loads its host more than the recorder does. The given recording has no client host, so host 13 stands in, which makes its floor with clients pessimistic.
A run takes 15 s.

`lab run --host-traces` was tried only on 3 sites and 9 relays, with a bound of 20 ms, on four cores. On a1 it missed 637 of 5,556 trips with a median of 9.6 ms, and
without a recording 5 with 7.2 ms. The simulator missed 200 with 8.2 ms.

The audit had searched all faults for each message and each fault. With an index, the 25 s scenario with 702,837 faults, which had not finished in 8 minutes, takes 19 s in all.

## Two crashes

With crashes of `s2-r0` and `s6-r1`, three trips were rejected 1.3 s later. Both routes of their flow had failed, and spare copies delivered every trip. The replacement needed the capacity of a failed
route, so the leader dropped that, and waited 140 ms for its hold time. An ingress sent copies only beside a route of its own, so it rejected the trips of those 140 ms.

Never dropping a trip's last route would leave the flow without a guarantee for good. Instead a home without a route now sends copies while the destination is down.
I simulated every pair of crashes in two planes that leaves each endpoint a home, with online flows and 876 trips each.

| Version | Pairs that cost a trip, of 237 | Trips |
|---|---|---|
| 0.8.0 | 106 | 468 |
| Copies if the destination has no route at all | 15 | 106 |
| Copies if this home has no route to it, and none is in service (chosen) | 6 | 60 |

The first attempt missed that the route of a crashed ingress is never dropped. The last 60 trips were all delivered in time. They are unconfirmed, because the crashes of one home at each end lose both receipts.
Circuits keep their routes, and never had the fault. Flows with protection `none` are left out, since the other home of their destination may not know them.

## After the new ages

**Question for 28 hosts, again.** Do the gains that the simulator shows hold on real hosts, where a relay loads its host, and on stalls that nobody has tuned to? Release 0.8.0 and the new
build alternate on one set of hosts, with the floor between them.

The build is d07cef07, which has the [new rule for pauses](clock-pauses.md) and no margin for provisional copies. These are all runs of the second set of hosts, in order; each has 13,200 trips.
The hosts stalled about half as often as the first set. `lab floor record` made these recordings, and the earlier program those of the first set.

| Run | Missed | p50, ms | Floor with clients: two routes; three planes | Without clients: two routes | Late slots or probe ticks | Simulator on that recording |
|---|---|---|---|---|---|---|
| Floor b1 | | 13.9 | 0.013%; 0.011% | 0.004% | 2.0% | 6 |
| **New** | **9** | 16.6 | | | 1.7% | |
| Floor b2 | | 13.1 | 0; 0 | 0 | 1.2% | 1 |
| 0.8.0 | 135 | 16.4 | | | 1.6% | |
| Floor b3 | | 15.1 | 0.040%; 0.028% | 0 | 2.5% | 18 |
| **New** | **31** | 16.6 | | | 1.6% | |
| Floor b4 | | 14.5 | 0.198%; 0.015% | 0.092% | 3.1% | 16 |
| 0.8.0 | 33 | 15.4 | | | 1.7% | |
| Floor b5 | | 13.3 | 0; 0 | 0 | 1.6% | 0 |
| **New** | **10** | 16.7 | | | 1.2% | |
| Floor b6 | | 14.7 | 0.013%; 0 | 0.007% | 2.7% | 1 |
| 0.8.0 | 255 | 17.6 | | | 2.2% | |
| Floor b7 | | 13.7 | 0.085%; 0.079% | 0 | 1.6% | 25 |

The new build missed 50 trips in all (0.13%), and 0.8.0 missed 423 (1.07%), but one pair of runs shows no gain. **The target is missed**: in the better floor beside each run, two routes without clients missed nothing.
The new build's ages were overstated by 3.6 to 3.8 ms at the median, 4.7 to 5.3 ms at p99, and never by less than 2.5 ms. The simulator's mean on these recordings is 10 misses,
against 17 on the hosts, and its medians are 14.8 to 17.1 ms. The new build has not run on real hosts as contended as the first set.

In the simulator, each step alone gives this. The first row has the stalls of the event loop, except for a3.

| Missed of 13,200 | Given recording | a1 | a2 | a3 | Overstated on a1, p50 / p99, ms |
|---|---|---|---|---|---|
| 0.8.0 | 8,095 | 1,474 | 226 | 748 | 7.6 / 15.7, without those stalls |
| A late cell is no pause (670bfb96) | 3,387 | 463 | 57 | 107 | 4.8 / 6.8 |
| No margin, a shorter wait for predecessors, more pings (bebcdfc3) | 1,730 | 188 | 17 | 42 | 4.2 / 5.4 |
| Of those, truly later than 40 ms at the egress or the receiver | 493 | 50 | 7 | 6 | |
| Floor with clients, two routes | 662 | 80 | 62 | 32 | |
| Floor with clients, three planes at 40 / 38 / 35.5 ms | 43 / 71 / 125 | 7 / 15 / 24 | 1 / 2 / 3 | 0 / 1 / 2 | |

The target, twice the last figure of each column, is missed by a factor of 3 to 13. A storm on 48 relays with a relay crash and a leader crash, replayed on a1, missed none of 7,748 trips and 4 owed alarms.

## What the next release must do

1. **Flood.** On the given recording 3.7% of the trips were truly late, or had their spare copies dropped on the way, where three planes lose 0.33%.
2. **Halve the overstatement.** It causes 59 to 86% of the remaining misses. On a1, the eight links add 2.6 ms and the two clients' offsets 1.6 ms. The links' least delays exceed the declared
   0.3 ms by only about 0.6 ms in all, so most of the rest is the filters' excess and their fixed allowances. A longer envelope, and a declared least latency for the clients' paths, are untried.
3. **Cut the true latency.** The median is 1.5 to 3.5 ms above the floor with clients. The masking delay and the tick of the two event loops are the known parts.
4. **Accept the client host.** Its stalls are common to all paths. On b7 they cost 0.079% over three planes, where the overlay's floor misses nothing. Only a second receiver on another host can remove them.

`recordings/contended-a` is 10 s of a1, on which a test runs. `recordings/contended-b` is 10 s of b4, to which nothing was tuned. Their times are rounded to 16 µs.
