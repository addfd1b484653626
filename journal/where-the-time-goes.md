# Where the time goes

**Problem.** The storm on 100 hosts missed a tenth of its trips, and nothing recorded where the time went. The storm on 400 hosts has not run since release 0.5.0.

## Questions for a cluster

One machine cannot answer these: 400 relays need about 500 cores, and the suspected cause is each host's own CPU quota.

1. At full size, which phase is furthest from the hosts' limit, and do its hosts compute, send, lose time to the hypervisor or wait?
2. Which hosts are last, and which of them cost the missed trips and alarms?

The rule of climbing from 27 to 100 to 400 hosts only when a step passes would forbid this run, since the step of 100 failed. The request to measure the main job at full size before
choosing what to speed up takes precedence for this one run. It has the whole load and over 100,000 trips, but only 20 leak blocks. A rehearsal on 13 hosts tests the script first.

## Method

`lab host` samples once a second the scheduler's run and queue time of every thread, the host's idle and stolen time, and every counter of its relay. `benchmarks/time_table.py` prints the tables.
The kernel charges a packet's work to the thread that is running, so the pacer's work includes its send calls. The tunnel is the processes and kernel threads that carry a host's traffic.

- **Hosts.** 360 relays on two cores and 40 on four; a load host for each of 63 sites, three with eight cores and the others with four; three planner hosts with eight.
  Of 500 hosts, a probe of 5 s left out the 34 that were stolen from most, and gave the best to the busiest relays.
- **Links.** Declared with 1.7 ms (least 0.3, floor 0.5), and limited to 1 Gbit/s by the kernel. That admits every flow; 1.95 ms refuses trips. The kernel has no netem, so no fiber is added to the hosts' own delay.
  That is about 1.2 ms a hop, where the grid's fibers average 0.23 ms and the longest has 1.9.
- **The limit** is counted from the *floor*: a forwarder without work of its own, which sends every millisecond, on 14 ladders of the same hosts just before the run. Its 8 hops and two client hops took 13 ms (11.3 to 16.5), so a hop is 1.3 ms.

## Release 0.10.0 on 400 hosts

Seed 11400, 50 s, with counters for the spinning time added, and frames of 8,800 bytes for the planners' proxies. One run. It missed **7,059 of 234,054 trips**, 6,232 of them among the 24,423 over 8 hops, and 11,794 of 123,043 alarms.
The floor had 1.9% late slots, and 0.03% of its messages took over 40 ms.

| Phase, ms from its start | Limit | 50% | 90% | Last | Unfinished | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start, 403 hosts | About 400: 160 until the fastest relay had read the network, then handshakes and an election | 1,700 | 2,278 | 23,684 | 0 | More work: the links of one overloaded host, sub36-r0, kept leaving service for high latency. Without its site, 3,778 |
| Opening 18,000 circuits | 13,600, over which the lab spreads the requests | 6,811 | 12,243 | 13,969 | 0 | The lab's pacing |
| Burst of 12,000 alarms | 7: on average 3.2 hops and two client hops | 25.6 | 35.4 | 40.2 | **6,400** | Waiting for frames: a control center's relay gets 1,000 alarms, and its attachment carries 2.7 kB a millisecond |
| Leader failover, 189 setups | About 70: three round trips of 13 ms between planners, and one setup | 4,681 | 5,447 | 6,191 | 0 | Waiting: the election took 3.6 s, behind the backlog of setups |
| Protection of 225 trip flows after the relay's crash | About 140: 100 of silence, and one setup | 434 | 553 | 4,274 | 111 | Waiting for the leader. A flow that has the crashed relay as a home cannot finish |

The limits of the cold start, failover and protection are estimates from those terms; the others follow from the floor.

| Single requests, ms | Limit | p50 | p99 | Failed |
|---|---|---|---|---|
| Trip, 3.7 hops on average | 7 | 14.0 | 33.2 | 3.0% |
| Trip over 8 hops | 13 | 28.0 | 35.2 | 26% |
| Alarm | 7 | 16.6 | 33.8 | 9.6% |
| Opening a circuit | 2.6 | 9.7 | 212 | 0 |
| Setup | About 30: round trips to the leader, to a follower and to the home relays | 3,319 | 14,717 | 64% |

| Cores of a host in the storm, mean / maximum | 360 relays, 2 cores | 40 relays, 4 cores | 60 load hosts, 4 cores | 3 planners, 8 cores |
|---|---|---|---|---|
| Computing: pacer | 0.12 / 0.27 | 0.25 / 0.40 | | |
| Computing: event loop, proxies or planner | 0.09 / 0.26 | 0.14 / 0.25 | 0.55 / 0.92 | 0.66 / 1.30 |
| Spinning: pacer | 0.21 / 0.49 | 0.66 / 0.76 | | |
| Spinning: event loop | 0.12 / 0.40 | 0.16 / 0.43 | | |
| The lab and its load driver | 0.03 | 0.04 | 0.13 / 0.50 | 0.02 |
| Sending: tunnel and kernel | 0.40 / 0.90 | 0.84 / 1.04 | 0.80 / 1.10 | 0.25 / 0.33 |
| Waiting for the disk | 0.00 / 0.02 | 0.00 | 0.00 | 0.00 / 0.01 |
| Stolen | 0.15 / 1.17 | 0.34 / 1.14 | 0.27 / 1.39 | 0.48 / 1.21 |
| Idle, waiting for the next slot or request | 0.83 | 1.52 | 2.35 | 6.57 |

The traffic is constant, so these shares hardly differ between phases. Only in the cold start does the event loop compute more, 0.23 cores on a small host.
The tunnel waited for a core for 0.21 s in each second on the median small host, and for 0.45 s at the 90th percentile, behind the real-time threads.

### What it showed

**Wrong guess: that the CPU quota decides.** It did on 100 hosts. Here the median small host lost 0.06 cores, and most hosts were idle for 40% of the time. The messages mostly waited.

1. **A busy pacer starves the tunnel.** Echo exchanges outside the overlay are slow on every link of the nine gateways of the control centers, also without stolen time and with two idle cores. Each route of 8 hops crosses three of them.

   | The pacer thread's share of its core, on four cores | 0.60 | 0.70 | 0.76 | 0.81 to 0.84 | 0.87 to 0.89 |
   |---|---|---|---|---|---|
   | Median round trip, ms | 2.1 | 2.4 to 3.6 | 4.6 | 7 to 11 | 12 to 18 |
   | The tunnel's wait for a core, s in each second | 0.2 | 0.2 to 0.3 | 0.5 | 0.5 to 0.6 | 0.6 to 0.7 |

   I infer that a send wakes the tunnel on the pacer's own core, where it gets only the gaps.
   **Wrong guess: the bytes.** Those gateways carry 57 to 94 MB/s each way, and the round trips followed that too. But a plain sender with four peers kept 1.4 to 2.7 ms from 5 to 120 MB/s, on two, four and eight cores alike.

2. **The alarm burst does not fit the attachments.** Admission does not know the frame size. Of the 1,297 alarms of the largest substation, which has three relays, 13 arrived.
3. **A hop costs 3.0 ms** at the median and 2.1 ms at best, with periods of 1 ms. Ages are overstated by 2.8 ms over one hop and 4.5 ms over eight, so nothing is delivered after 37 ms.
4. **Setups collapse** at 2,000 a second, although the leader uses 1.1 of its 8 cores: 24,722 were refused for a full queue, and 2,543 timed out.
5. **Some hosts have busy neighbors.** They lose about as much time as they ask for, whatever their load. The probe finds few of them: the ninth of the small hosts that it ranked best lost 0.07 cores on average and up to 0.68, and the worst ninth 0.23.

The rehearsal on 32 hosts took its hosts as they came. It missed 3,284 of 11,560 trips, and its floor had 7.3% late slots. One load host lost 2.5 cores there, and was the most stolen host on a route of 73% of those trips.

## After the first changes, on 100 hosts

Commit b943a306 has the shorter window and tick, further frames for bursts, plans for the hosts and a larger control window. Seed 11100, 40 s, with 16 load hosts. The five runs had the same 130 hosts, in this order.
Their three floors had 0%, 2.9% and 46% of the messages over 40 ms, so the hosts had busier neighbors than before.

| Run | Missed trips | Those with an endpoint's host over 30% stolen | Missed with both hosts under 15% | 8 hops, p50, ms | Missed alarms | Setups p50 / p99, ms | Cold start, s |
|---|---|---|---|---|---|---|---|
| Declared 1.7 ms | 7,779 of 47,802 | 7,752 | 15 of 20,999 | 21.4 | 27% | 150 / 3,353 | 5.6 |
| Declared 1.2 ms | 7,299 | 7,148 | 22 of 15,011 | 24.1 | 27% | 131 / 2,263 | 2.2 |
| 1.2 ms, four times the flows and setups. Partly void: my script started one host 29 s late | 16,428 of 191,050 | 15,231 | 355 of 84,342 | 25.5 | 11% | 277 / 1,956 | 22.8 |
| 1.7 ms, with the clients of half of the load hosts confined to half of their cores | 1,152 | 1,127 | 4 of 30,653 | 21.7 | 7.1% | 110 / 330 | 1.5 |
| The same for the other half | 2,719 | 2,378 | 203 of 22,188 | 21.9 | 23% | 118 / 2,200 | 2.4 |

The backbone's round trip fell to 2.6 ms, and to 3.3 ms at four times the load. In the fourth run, 97% of the alarm burst arrived, the failover took 235 ms, and protection returned within 353 ms of the crash.

**The endpoints' hosts now decide.** Such a host is on both routes and on every spare copy's path. In 11 to 19% of their seconds, the four-core load hosts lost over 30% to their hypervisor, and the eight-core ones in 30 to 49%.
One lost 2.8 of its four cores while it ran 1.2. These episodes last from seconds to minutes, and also hit hosts that the probe had ranked best. Relays' hosts had them as often, and cost few trips.

- **Confining the clients** was meant to save hand-overs between virtual cores that must first be scheduled. Of 16 hosts, each measured both ways, 9 had more echoes over 10 ms when confined. No gain.
- **A lower declared latency** lets the plan choose longer periods and 15% fewer bytes. That made the trips over 8 hops 3 ms slower, and left more flows down. The later runs keep 1.7 ms.
- In four runs, one of the 24 observed directions had another rate than its schedule in calm or in storm. Its cells arrived up to 100 to 560 ms late.

## The simulator at 1,000 relays

Both runs replay `contended-a` with proxies and the planners' CPU time, on seed 11912. [Performance](results-0.11.0.md#simulation) has the command.

| Commit | Declared latency | Wall time | Missed trips | Of those, on refused flows | Setups, p99 | Protection, maximum |
|---|---|---|---|---|---|---|
| 1e4a3529 | 1.7 ms | 349 s | 8,366 of 191,785 | 8,001 | 1,162 ms | 2,038 ms |
| 8823c1b7 | 1.3 ms | 248 s | 461 of 189,211 | 40 | 424 ms | 482 ms |

The first had a flow scale of 2.23, whose 100,350 circuits exceed the limit of a network file; the simulator ran them anyway. The second has 2.2. I did not trace its misses.

## The whole run on 400 hosts

The step of 100 hosts had failed again. This run was taken anyway, because the table is due after each big change, and only it has the full burst and 2,000 setups a second.
Commit 1382d620, seed 11401, 300 leak blocks and then 30 s; the probe lasted 10 s. One run, of which [Performance](results-0.11.0.md#the-storm-on-separate-hosts) has the targets.
The floor took 13.7 ms before and 15.1 ms after, with 0.16% and 0.02% over 40 ms. The limits are those of the first table. Its hosts and seed were others, so the two tables are no paired comparison.

It missed **13,182 of 1,704,643 trips** (0.77%, from 3.0%), and 4,239 of 829,005 alarms (0.51%, from 9.6%).

| Phase, ms from its start | Limit | 50% | 90% | Last | Unfinished | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start, 403 hosts | About 400 | 2,370 | 3,133 | 5,231 | 0 | Waiting for a leader: there were four in the first 4 s. The last ten hosts were one control center's |
| Opening 18,000 circuits | 13,600 | 6,809 | 12,249 | 13,607 | 0 | The lab's pacing |
| Burst of 12,000 alarms, each from its own offer | 7 | 17.9 | 24.2 | 35.3 | 131 | Slower machines: 100 of the missed were from one site, whose gateway lost 1.1 of its 2 cores. The late ones were from the largest sites |
| Leader failover, 196 setups | About 70 | 344 | 400 | 412 | 0 | Waiting: the election ended after 180 ms, and the queued setups followed |
| Protection of 240 trip flows after the relay's crash | About 140 | 1,728 | 1,867 | 2,759 | 76 | A fault: the relay was the new leader's, and the next one led after 1.4 s. A flow that has the crashed relay as a home cannot finish |

| Single requests, ms | Limit | p50 | p99 | Failed |
|---|---|---|---|---|
| Trip | 7 | 12.9 | 28.9 | 0.77% |
| Trip over 8 hops | 14 | 23.6 | 32.3 | 3.0% |
| Alarm | 7 | 12.3 | 25.4 | 0.51% |
| Opening a circuit | 2.6 | 8.2 | 34 | 0 |
| Setup | About 30 | 153 | 1,554; 305 in the leak blocks | 1.6% |

| Cores of a host in the storm, mean / maximum | 360 relays, 2 cores | 40 relays, 4 cores | 60 load hosts, 4 cores | 3 planners, 8 cores |
|---|---|---|---|---|
| Computing: pacer | 0.11 / 0.26 | 0.27 / 0.40 | | |
| Computing: event loop, proxies or planner | 0.12 / 0.27 | 0.15 / 0.23 | 0.55 / 1.00 | 0.69 / 1.07 |
| Spinning: pacer | 0.10 / 0.22 | 0.26 / 0.41 | | |
| Spinning: event loop | 0.07 / 0.17 | 0.06 / 0.22 | | |
| The lab and its load driver | 0.02 | 0.04 | 0.13 / 0.33 | 0.02 |
| Sending: tunnel and kernel | 0.41 / 0.64 | 0.93 / 1.12 | 0.83 / 1.22 | 0.25 / 0.31 |
| Waiting for the disk | 0.00 / 0.01 | 0.00 | 0.00 | 0.01 |
| Stolen | 0.14 / 1.11 | 0.27 / 1.31 | 0.31 / 2.03 | 0.42 / 1.07 |
| Idle, waiting for the next slot or request | 0.98 | 2.01 | 2.29 | 6.63 |

All relays together took 172 cores, from 250. The busiest gateways' round trip fell from 12 to 18 ms to about 4.

| Stolen share of the worse endpoint's host in that second | Missed trips | Those over 8 hops | Missed alarms |
|---|---|---|---|
| Up to 5% | 196 of 659,816 | 37 of 47,216 | 1,332 of 383,286 |
| 5 to 15% | 497 of 642,110 | 313 of 79,737 | 1,545 of 332,179 |
| 15 to 30% | 1,088 of 275,225 | 848 of 35,606 | 455 of 83,560 |
| Over 30% | 11,401 of 127,492 | 4,044 of 13,788 | 907 of 29,980 |

One load host was an end of 7,295 missed trips; several times it answered no echo for over a second. An alarm's device has one home relay, so alarms also follow the stalls of relays' hosts.

### Faults of this run

- **The planners' proxies had frames of 2,800 bytes.** I had raised them for the first run only, and missed a warning before this one. That is 2.7 MB/s, about what 2,000 setups a second need.
  It may explain the 4,108 refusals for overload, which began while the restarted planner caught up and peaked after the relay's crash. That is not tested. The lab now uses larger frames.
- **The burst was spread.** A host sets its start time once, and after 315 s the sites' offers ranged from 12 ms early to 14 ms late, 80% of them within 8 ms. That is an easier burst than the scenario's 1 ms.
  So the table gives each alarm's own latency; from the first offers, the script prints 28.8, 35.5 and 49.4 ms. In the first run, 90% were offered within 2.5 ms.
- The build delayed repairs after a link's outage by 500 ms, and could replace a leader without a majority's probe. The release has neither.

**The audit's two findings.** P2: one circuit was attached while a link of its site kept leaving service, and was reported as `degraded` with two paths that share relays. P4: one alarm flow's last message was rejected as too old after 39.6 ms,
which is under the bound and so counts as a dropped flow. An overstated age explains that; a lost grant would give another reason. Both were [reproduced later](bugs/X1-audit-findings.md).

**The burst's second** is no block of the leak test. The attachments sent 506 of their 550 further frames around it. No observed direction's cell count in that second was off by more than 0.3%, against 2.1% in the 20 s before.

**Not traced.** In three of the runs on 100 hosts, some flows went `down` just as the load drivers stopped. Their teardown may stall the others on a busy host.

## What stands in the way

The median trip is now within twice the limit. The tails and the control plane are not.

1. **Shared hosts.** Five per cent of all host-seconds lose over 30% to other tenants. No protection covers an endpoint's own host, so 1 in 10,000 needs client hosts with dedicated cores, which were not available.
2. **Too little slack over 8 hops.** Even between quiet endpoints, 3 in 10,000 trips are missed. A hop takes 2.2 ms against the floor's 1.3, the client hops about 5.4 ms against 2.6, and ages are overstated by 5.1 ms. That leaves 11 ms of the 40 for stalls.
3. **Setups take five times the limit,** 153 ms, with the leader's cores mostly idle. Repeat them with the larger frames before looking further.
4. **Elections.** The cold start had four, and losing the leader's relay took 1.4 s where losing its process took 0.18.
5. **The lab** should follow the reference clock during a long run, so that the burst stays within 1 ms.

## Questions for release 0.12.0

1. With the planners' larger frames, what remains of the setups' 153 ms on 100 hosts?
2. Does the layout provoke the stalls of the load hosts? Each one alternates, in random order, between its usual state, cores that never halt, fewer cores, and further disk writes.
3. Are the stalls of different hosts correlated, and does a probe predict them?

### Release 0.11.0 on 100 hosts

Seed 12100, on 136 and then 154 hosts. Other tenants took 17 to 24% of all core time, against 7% in the run above. The floor before the first run had 0%, 0% and 0.16% over 40 ms on three ladders.

| Run | Missed trips | Those with an endpoint's host over 30% stolen | Missed alarms | Setups p50 / p99, ms | Cold start, s |
|---|---|---|---|---|---|
| 40 s, 500 setups a second, 13 load hosts with four cores and 3 with eight | 7,994 of 43,000 | 7,135 | 22% | 136 / 2,050 | 3.5 |
| 90 s, 2,000 setups a second, with the treatments below | 14,269 of 111,151 | 9,776 | 17% | 167 / 2,607 | 9.9 |
| The same with eight cores on all load hosts, when 24% was stolen | 27,953 of 111,151 | 25,084 | 24% | 406 / 9,795 | 1.3 |

**Wrong guess: the planners' frames.** Setups took as long with the larger ones.

**The stalls are other tenants', and the layout changes little.** 39 hosts ran a constant probe while the other 115 alternated every 2 s between idling and five packets a millisecond. The probes lost the same time in both states.
The stolen time comes in episodes of 5 to 60 s, which groups of three to eight hosts share, with correlations of 0.8 to 0.96; those are presumably on one machine.

| Treatment of a load host, in random slots of 3 s | Its echoes over 20 ms, relative to none |
|---|---|
| A further 2 MB a second of synced writes | 1.05 |
| No core halts | 0.79 |
| The clients use three cores, which never halt | 0.55; 0.64 without the worst host |
| On eight cores: the clients use four; those also never halt | 0.81; 0.78 |

None gives the factor of 100 that the target needs, and spinning takes the cores from other tenants, so the lab does none of them.

| A probe with two threads that work 20% of each millisecond | 95 hosts with 2 cores | 32 with 4 | 26 with 8 |
|---|---|---|---|
| Share of time in stalls over 2 ms, % | 4.4 | 2.7 | 1.5 |
| Share of time beyond the first 8 ms of a stall, % | 0.096 | 0.060 | 0.015 |

So the next runs gave eight cores to the load hosts and to the larger tenth of the relays, and several hosts to a control center's clients. **No real run confirms that gain**: the third one above and the two below had other neighbors.

**A probe predicts one minute.** Its stolen time correlated with that of the next run's first seconds by 0.18 and 0.57, and with that of the whole run by 0.11 and 0.41. Between runs three minutes apart it was 0.15. Spare hosts are therefore not worth their cost in a run of 330 s.

### Faults of the lab that were fixed

| Fault | Fix |
|---|---|
| Drift spread the burst over 26 ms | Time 0 follows the reference clock by at most 0.5 ms a second, from the echo with the least error bound |
| The runtime's timer offered up to 2 ms late, differently on each host | A load host uses a `timerfd` |
| Flows went `down` when another host's driver stopped | Endpoints stay attached for 1 s after the recording |
| The two reference hosts, which answer 1,500 queries a second, were the busiest load hosts | They take the lightest sites |
| No relay declared its clients' least latency, which added 0.6 ms to every age | `lab bundle` declares it |
| The floor was measured only before and after, and with one load host a ladder | `echo_floor.py` derives a lower limit for each message from the echoes of that moment |

### Release 0.12.0 on 100 hosts

Commit 4d53854d, on 123 of 126 hosts, of which 9% was stolen. The first run has the seed and load of the last two above. They are no paired comparison.

| | Seed 12100, 90 s, 2,000 setups a second | Seed 12101, 30 s, four times the flows too |
|---|---|---|
| Missed trips | 1,841 of 111,151 | 2,551 of 129,000 |
| Those with an endpoint's host over 30% stolen; those that the echoes' floor missed too | 1,740; 801 | 2,359; 1,131 |
| Those over 8 hops; the floor before and after | 51 of 11,620; 0.33% and 0.12% | 22 of 13,480; 1.14% and 0.12% |
| 8 hops, p50, ms; the floor | 21.2; 17.0 and 15.3 | 21.6; 15.0 and 15.8 |
| Missed alarms with a surviving home | 2,762 of 55,975 | 7,500 of 72,499 |
| Setups p50 / p99, ms; refused for overload | 131 / 441; 0 | 199 / 1,108; 0 |
| Protection after the crash, at most, ms; after a link left service | 463; 13,614 | 1,165; 4,339 |
| Cold start, s; flows `down` at the end | 1.7; 0 | 3.9; 1,193 |
| Burst offered within, ms: 50%, 90% | 0.7, 2.8 | 0.7, 1.2 |

- Most load hosts offered the burst a median of 0.1 ms from its time. The late ones were stalled.
- The first run refused 1,757 setups because a proxy's constant frames had no room. Each direction now has at least half the frames of the other.
- In the second, a control center's gateway carried its crashed neighbor's share and lost 1.9 cores. Its links left service in the last 0.3 s of the recording, and two observed directions to that site had another rate than their schedules.
- **The relays with eight cores were no better off.** They got the hosts that the load hosts had left, and had three times the slow echoes of two-core hosts, where four cores had had about as many. The next run returns to four.

## Release 0.12.0 on 400 hosts

The step of 100 hosts had failed again; the run was taken because the release needs its own figures. Commit 10dbca2e, seed 12400, one run. Trips were protected again after up to 71 s, 112,065 of 324,000 setups were refused for overload, and the leak test gave p = 0.095.
The floor took 19.6 ms before the run and 16.9 after, with 5.0% and 0.31% over 40 ms.
It precedes the release's fixes of a stale hold timer and of the pacer's check under a step of the wall clock. A first request for 500 hosts failed, so the run had 9 spare hosts, and four cores on 50 of the 76 load hosts.
I lowered those 50 in `bundle.json` after the bundle was written, so the documented host list places a few sites differently. With 1.7 ms declared, the plan gave three pacers over a whole core, so links were declared with 1.5.

It missed **173,561 of 1,704,596 trips** (10.2%, from 0.77%). Other tenants took 14.4% of the core time, against 7%, and a third of the trips had an endpoint's host over 30% stolen, against 7.5%. The limits are those of the first table.

| Phase, ms from its start | Limit | 50% | 90% | Last | Unfinished | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start, 403 hosts | About 400 | 2,237 | 3,266 | 23,400 | 3 | Not traced. Two of the three are hosts that the plan had named as likely to stall |
| Opening 18,000 circuits | 13,600 | 7,045 | 12,994 | 21,835 | 977 were requested after time 0 | Not traced |
| Burst of 12,000 alarms | 7 | 22.7 | 31.2 | 39.6 | 718 | The late ones were from the largest sites |
| Leader failover, 218 setups | About 70 | 1,015 | 1,426 | 2,720 | 0 | Setups took 467 ms at the median even without a crash |
| Protection of 302 trip flows after the relay's crash | About 140 | 976 | 1,510 | 14,092 | 129 | A flow that has the crashed relay as a home cannot finish |

| Single requests, ms | Limit | p50 | p99 | Failed |
|---|---|---|---|---|
| Trip | 7 | 16.2 | 35.3 | 10.2% |
| Trip over 8 hops | 14 | 29.0 | 36.2 | 22% |
| Alarm | 7 | 17.5 | 35.3 | 10.1% |
| Opening a circuit | 2.6 | 36 | 987 | 0 |
| Setup | About 30 | 472 | 2,861 | 36% |

| Cores of a host in the last storm, mean / maximum | 360 relays, 2 cores | 40 relays, 4 cores | 50 load hosts, 4 cores | 26 load hosts, 8 cores | 3 planners, 8 cores |
|---|---|---|---|---|---|
| Computing: pacer | 0.12 / 0.26 | 0.29 / 0.41 | | | |
| Computing: event loop, proxies or planner | 0.14 / 0.41 | 0.19 / 0.34 | 0.54 / 1.00 | 0.74 / 1.20 | 0.73 / 1.10 |
| Spinning: pacer | 0.10 / 0.31 | 0.28 / 0.39 | | | |
| Spinning: event loop | 0.05 / 0.11 | 0.05 / 0.25 | | | |
| The lab and its load driver | 0.03 | 0.05 | 0.14 / 0.31 | 0.26 / 0.48 | 0.03 |
| Sending: tunnel and kernel | 0.41 / 0.67 | 0.86 / 1.13 | 0.77 / 1.04 | 0.98 / 1.29 | 0.33 / 0.47 |
| Waiting for the disk | 0.00 / 0.01 | 0.00 / 0.01 | 0.00 / 0.01 | 0.00 / 0.01 | 0.01 |
| Stolen | 0.27 / 1.15 | 0.62 / 2.15 | 0.41 / 2.16 | 0.97 / 6.44 | 0.46 / 0.72 |
| Idle | 0.84 | 1.62 | 2.20 | 5.18 | 6.27 |

The hosts' own work is that of the previous run. The stolen time doubled.

| Stolen share of the worse endpoint's host in that second | Missed trips | Previous run, % | Those over 8 hops | Missed alarms |
|---|---|---|---|---|
| Up to 5% | 624 of 213,900 (0.29%) | 0.03 | 522 of 6,754 | 1,351 of 95,698 |
| 5 to 15% | 5,270 of 480,646 (1.1%) | 0.08 | 4,819 of 39,773 | 3,193 of 236,501 |
| 15 to 30% | 14,376 of 458,272 (3.1%) | 0.40 | 12,924 of 69,504 | 4,933 of 229,525 |
| Over 30% | 153,291 of 551,778 (28%) | 8.9 | 18,982 of 51,263 | 74,280 of 267,381 |

- The clients of one site, sub03, were the most stolen host on a route of 71,830 missed trips and 36,597 missed alarms.
- The echoes' floor missed 77,529 of the same trips, and 2,905 that the relays delivered. **Over 8 hops it missed only 5,259, against the relays' 37,247**: a median of 29 ms leaves 8 for stalls. The echoes share the tunnels with the relays' traffic.
- **Every row is worse than before, also at equal stolen time on the endpoints' hosts.** The relays' hosts lost twice as much, which may explain that. A regression is not excluded.
- Setups were refused for overload in storms throughout the run, while no planner used more than 1.1 cores.
- The audit found 67 of the 710 `down` flows unexplained (P4); the five that it lists went down after the scenario's end, where no fault from outside is recorded. P2 held. Four outcomes came late, and 10 trips were rejected for their rate.
- The burst was offered as specified: 90% within 1.4 ms, after 315 s. The merged clocks' error bound was 24 ms, for the two worst hosts.

### Six ladders

They ran on 204 of the same hosts directly afterwards, and missed 44; 1,011; 1,204; 13,082; 11,493; 7,982 of 52,200 trips each. In the fourth, 908 trips were offered before their circuit was attached.
Floors of 20 s before and after say little about the 175 s between them: that ladder's had 0.007% and 0.005%, and its echoes at least 7.3%.

### Did 0.12.0 regress?

Did 0.12.0 regress, for example through the constant frames of up to 22 MB a second on an attachment? Only a paired run can tell: 0.11.0 and 0.12.0 in turn, three times each, on the same 100 hosts and seed, with 2,000 setups a second.

**The paired run** compared 0.11.0 with 10dbca2e. It had the same 119 hosts in fixed roles, seed 12102, 30 s, twice the flows, 2,000 setups/s, 1.5 ms; order old, new, new, old, old, new, new, old. Each release ran with its own lab and plan; the old lab overstates ages by about 2 ms more, which favors 0.12.0.

| Adjacent pairs, in order | 0.11.0 | 0.12.0 |
|---|---|---|
| Stolen in the storm, % | 14.4; 13.6; 18.1; 19.3 | 11.3; 18.0; 14.4; 18.9 |
| Missed trips, % | 33.8; 12.2; 20.9; 15.9 (mean 20.7) | 15.8; 18.2; 27.5; 34.6 (24.0) |
| Trips missed or over 33 ms with both endpoints under 15% stolen, % | 0.01; 4.5; 1.0; 7.3 | 1.7; 6.6; 4.3; 10.3 |
| Missed alarms, % | 51; 13; 31; 22 (29) | 48; 20; 61; 48 (44) |
| Setups p50, ms | 240; 279; 410; 1,210 | 592; 659; 1,944; 1,572 |
| Setups p99, ms | 4,525; 2,128; 3,285; 4,840 | 2,578; 2,761; 6,839; 3,293 |
| Refused for overload | 0; 13,383; 12,190; 17,881 | 0; 15,686; 16,247; 14,492 |
| Cold start, s | 1.6; 14.6; 11.1; 11.3 | 2.2; 6.5; 16.1; 11.8 |
| Busy cores of a control center's load host | 2.76; 2.57; 2.89; 2.73 | 3.02; 2.98; 3.05; 2.78 |

0.11.0 fails about as badly on these hosts, so contention explains most of the step from 0.77% to 10%. 0.12.0 is worse in all four pairs for the setups' median and for trips between quieter endpoints, and in three of four for trips and alarms. Four pairs prove nothing (4 of 4 has p = 0.125), but a regression under heavy contention is likely. The cause was not isolated; the constant frames (up to 17 MB/s here) and the new lab's further wake-ups are candidates.

## Questions for release 0.15.0

Releases 0.13.0 and 0.14.0 rewrote the attachment's scheduler and the control plane's limits, and neither has run the storm on separate hosts.

1. Does the script still work, and do the setups fit behind proxies? A rehearsal on 39 hosts answers that.
2. At full size, with 20 leak blocks: which phase is furthest from its limit now, and which hosts send more packets than their bookings need?
3. On 100 hosts, in turn with 0.12.0: what do this release's changes gain?
4. At full size, with 300 leak blocks: does the release meet its targets?

## Release 0.14.0 on 400 hosts

The rehearsal on 30 relays missed 14 of 10,412 trips. It showed that a control center's frames refuse setups: 4,914 of 26,000.

The run at full size has 77acf34d with the trace of setups, seed 12400, 20 leak blocks and then 30 s, on 479 of 486 hosts. One run. The trace writes more in a storm, so its leak test (p = 0.27) proves nothing.
The hosts were quieter than for 0.12.0: the floor took 14.9 ms before and 14.2 after, with 0.01% over 40 ms. The limits are those of the first table.

It missed **2,176 of 234,052 trips** (0.93%) and **9,527 of 123,216 alarms** (7.7%).

| Phase, ms from its start | Limit | 50% | 90% | Last | Unfinished | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start, 403 hosts | About 400 | 1,820 | 2,156 | 3,865 | 0 | Waiting for [one overloaded link](recovery-on-contended-hosts.md) |
| Opening 18,000 circuits | 13,600 | 6,802 | 12,350 | 18,064 | 28 were requested after time 0 | More work: one load host's relay was cc04-r0, whose tunnel was saturated |
| Burst of 12,000 alarms | 7 | 21.7 | 32.4 | 41.1 | **3,616** | All but 21 went to cc04. A slower machine: 1,753 to a load host that lost 4.5 of 8 cores. More work: the rest crossed cc04's gateways |
| Leader failover, 215 setups | About 70 | 1,021 | 1,256 | 1,360 | 0 | Waiting for the next leader, and behind its backlog |
| Protection of 201 trip flows after the relay's crash | About 140 | 1,167 | 1,198 | 11,987 | 110 | A flow that has the crashed relay as a home cannot finish |

| Single requests, ms | Limit | p50 | p99 | Failed | Over the floor's misses at the same instant |
|---|---|---|---|---|---|
| Trip | 7 | 13.9 | 33.1 | 0.93% | 4.5 |
| Trip over 8 hops | 14.5 | 27.6 | 35.5 | 3.9% | 6.3 |
| Alarm | 7 | 15.9 | 35.2 | 7.7% | 10.8 |
| Opening a circuit | 2.6 | 9.3 | 117 | 0 | |
| Setup | About 30 | 322 | 1,521 | 4,862 for overload, 1,463 for capacity, 1,811 for the crash and others | |

| Cores of a host in the last storm, mean / maximum | 360 relays, 2 cores | 40 relays, 4 cores | 50 load hosts, 4 cores | 26 load hosts, 8 cores | 3 planners, 8 cores |
|---|---|---|---|---|---|
| Computing: pacer | 0.12 / 0.28 | 0.29 / 0.50 | | | |
| Computing: event loop, proxies or planner | 0.13 / 0.34 | 0.19 / 0.39 | 0.54 / 0.90 | 0.79 / 1.15 | 0.82 / 1.21 |
| Spinning: pacer | 0.10 / 0.31 | 0.27 / 0.39 | | | |
| Spinning: event loop | 0.06 / 0.16 | 0.06 / 0.21 | | | |
| The lab and its load driver | 0.02 | 0.04 | 0.14 / 0.28 | 0.27 / 0.50 | 0.02 |
| Sending: tunnel and kernel | 0.43 / 0.71 | 0.90 / 1.30 | 0.80 / 1.04 | 1.08 / 1.32 | 0.29 / 0.39 |
| Waiting for the disk | 0.01 / 0.07 | 0.01 / 0.02 | 0.00 | 0.00 | 0.01 |
| Stolen | 0.17 / 1.25 | 0.48 / 2.01 | 0.30 / 1.84 | 0.88 / 4.20 | 0.24 / 0.35 |
| Idle | 0.90 | 1.73 | 2.27 | 5.11 | 6.52 |
| Thousand IP packets sent a second, with the tunnel's own | 10.6 / 21.7 | 26.2 / 40.0 | 20.4 / 31.2 | 27.1 / 39.3 | 3.5 / 4.2 |

| Stolen share of the worse endpoint's host in that second | Missed trips | Those over 8 hops | Missed alarms |
|---|---|---|---|
| Up to 5% | 46 of 59,321 | None offered | 312 of 24,179 |
| 5 to 15% | 185 of 93,954 | 79 of 5,721 | 2,316 of 58,282 |
| 15 to 30% | 744 of 70,259 | 654 of 15,118 | 317 of 23,157 |
| Over 30% | 1,201 of 10,518 | 156 of 2,006 | 6,582 of 17,598 |

### What it showed

1. **The busiest gateways saturate their tunnels.** Every route of 8 hops and half of all alarms cross cc04. Its first gateway sent 10,400 cells a second, and had three attachments of 79 MB/s together.
   Its slow echoes with one load host, four in five of all, took 60 ms at the median, while it lost under a tenth of its time to other tenants.
2. **The median trip** takes 7.8 ms over one hop, where the floor needs 3.9, and 2.3 ms more for each further hop, or 2.9 on the backbone. So the two client hops take 5.5 ms.
3. **Wrong guess: that setups only wait.** About five links a second left service and returned, and each change restarted the leader's scan of all flows. Its one thread for decisions was 35 to 90% busy even in calm.
4. Half of all alarms go to four load hosts, so one stalled host decides their share: 6,422 of the 9,527 went to it.

## Release 0.15.0 on 400 hosts

Commit d09d5829, seed 12400, 300 leak blocks and then 30 s, on 479 of 486 hosts. It is the only run of this release at full size. It precedes the fixes of [23.90](bugs/23.90-cached-routes-across-a-flapping-link.md) and [23.91](bugs/23.91-short-windows-of-online-flows.md), which change the leader's route cache and the time that routes leave for frames.
The load is that of 0.12.0's run. The script now declares each path's measured least latency, whose mean was 0.304 ms in place of 0.3.

**These were the quietest hosts of any run:** 2.3% of the core time was stolen in the last storm, against 9% for 0.14.0 and 14% for 0.12.0. The floor took 11.7 ms before and 11.2 after, with 0.02% over 40 ms. So the plain counts show no gain of the release.

It missed **3,686 of 1,704,596 trips** (0.22%) and 1,863 of 829,105 alarms (0.22%). The limits are those of the first table, except where the floor gives them.

| Phase, ms from its start | Limit | 50% | 90% | Last | Unfinished | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start, 403 hosts | About 400 | 1,643 | 1,849 | 2,563 | 0 | Not traced |
| Opening 18,000 circuits | 13,600 | 6,813 | 12,249 | 13,610 | 0 | The lab's pacing |
| Burst of 12,000 alarms | 6 | 17.4 | 24.7 | 32.1 | 35 | More work: the late ones were from the largest sites. A slower machine: all 35 were from a site one of whose relays sent a quarter of its slots late |
| Leader failover, 217 setups | About 70 | 346 | 384 | 391 | 0 | Waiting for the next leader |
| Protection of 249 trip flows after the relay's crash | About 140 | 348 | 412 | 861 | 118 | A flow that has the crashed relay as a home cannot finish |

| Single requests, ms | Limit | p50 | p99 | Failed | Over the floor's misses: 0.12.0; 0.14.0; now |
|---|---|---|---|---|---|
| Trip | 6 | 10.9 | 22.2 | 0.22% | 2.2; 4.5; 2.1 |
| Trip over 8 hops | 11.5 | 18.5 | 26.1 | 0.39% | 7; 6.3; 3.1 |
| Alarm | 6 | 11.2 | 21.8 | 0.22% | Not measured; 10.8; 2.9 |
| Opening a circuit | 2.3 | 7.2 | 41 | 0 | |
| Setup | About 30 | 90 | 174 | None for overload, 392 for capacity, 1,851 for the crash and others | |

| Cores of a host in the last storm, mean / maximum | 360 relays, 2 cores | 40 relays, 4 cores | 50 load hosts, 4 cores | 26 load hosts, 8 cores | 3 planners, 8 cores |
|---|---|---|---|---|---|
| Computing: pacer | 0.11 / 0.22 | 0.26 / 0.41 | | | |
| Computing: event loop, proxies or planner | 0.11 / 0.29 | 0.16 / 0.33 | 0.46 / 0.99 | 0.68 / 1.00 | 0.72 / 1.58 |
| Spinning: pacer | 0.11 / 0.32 | 0.29 / 0.39 | | | |
| Spinning: event loop | 0.08 / 0.17 | 0.08 / 0.22 | | | |
| The lab and its load driver | 0.02 | 0.03 | 0.12 / 0.23 | 0.23 / 0.53 | 0.02 |
| Sending: tunnel and kernel | 0.41 / 0.70 | 0.94 / 1.17 | 0.82 / 1.17 | 1.10 / 1.44 | 0.27 / 0.34 |
| Waiting for the disk | 0.00 / 0.06 | 0.00 / 0.01 | 0.00 | 0.00 | 0.01 |
| Stolen | 0.04 / 1.23 | 0.13 / 0.62 | 0.09 / 0.47 | 0.27 / 1.76 | 0.14 / 0.37 |
| Idle | 1.05 | 2.01 | 2.57 | 5.86 | 6.79 |
| Thousand IP packets sent a second, with the tunnel's own | 10.8 / 22.8 | 27.3 / 37.7 | 20.7 / 31.9 | 27.8 / 39.9 | 3.4 / 4.1 |

**The hosts send as many packets as before.** The release saves bytes at the busiest relays, not packets.

| Stolen share of the worse endpoint's host in that second | Missed trips | Those over 8 hops | Missed alarms |
|---|---|---|---|
| Up to 5% | 559 of 1,150,390 | 240 of 128,397 | 821 of 547,648 |
| 5 to 15% | 82 of 424,797 | 0 of 31,123 | 322 of 206,677 |
| 15 to 30% | 26 of 88,018 | 1 of 5,157 | 131 of 54,865 |
| Over 30% | 3,019 of 41,391 | 418 of 2,617 | 589 of 19,915 |

- One load host was an end of 2,436 missed trips, in episodes in which it lost 3 to 5 of its 8 cores. A second one cost about 500 in three seconds.
- Of the rest, the largest group fell in a second in which backbone relays of two planes each lost 0.4 to 0.7 cores. Of the alarms, 655 crossed one stalling home relay.
- **The check of the declared latencies failed:** 15 of 832 links had a round trip up to 0.13 ms under twice their least latency, although all had been measured for 4 s. Three of 2.5 million ages were up to 0.01 ms under their latency, within the clocks' error of 2.7 ms.
  So a measurement of 4 s does not make 0.3 ms safe on these hosts. The manual's rule alone would declare less, 0.20 to 0.24 ms in an earlier run.

## Three releases in turn on 100 hosts

Seed 15100, 10 leak blocks and 25 s, twice the flows and 2,000 setups a second, with `--measure-s 0`. Each release ran with its own lab and plan, and 0.15.0 is d09d5829. Before each run, a probe assigned the roles anew among the same 119 hosts, with no spare ones.
Three to five hosts lost half of their time throughout, and which backbone or planner's relay got one differed between the runs. These are all the runs. Each has 80,018 trips, 43,025 alarms with a surviving home and 30,000 setups.

| | 0.12.0 | 0.14.0 | 0.15.0 |
|---|---|---|---|
| Position in the series | 1; 6; 8 | 3; 5; 7 | 2; 4; 9 |
| Stolen in the last storm, % | 4.3; 4.7; 7.4 | 6.0; 3.7; 4.8 | 7.3; 4.0; 6.6 |
| Missed trips | 1,059; 2,438; 8,325 | 4,599; 763; 5,891 | 794; 20; 6,638 |
| Those that the floor did not miss | 943; 1,920; 7,007 | 3,226; 763; 2,072 | 724; 12; 2,982 |
| Missed trips over the floor's | 1.7; 2.8; 2.4 | 0.9; 1.4; 1.4 | 1.4; 0.2; 1.8 |
| Missed over 8 hops, of 8,272 | 325; 150; 2,688 | 215; 2; 0 | 301; 0; 9 |
| 8 hops, p50, ms | 22.8; 20.5; 24.2 | 24.7; 21.9; 20.0 | 24.9; 18.7; 19.8 |
| The floor's p50 before the run | 11.0; 11.7; 11.8 | 13.2; 12.2; 11.3 | 12.8; 11.8; 12.3 |
| Missed alarms | 775; 1,232; 6,963 | 5,136; 802; 1,625 | 915; 979; 4,158 |
| Setups p50, ms | 158; 402; 241 | 158; 125; 493 | 321; 191; 114 |
| Setups p99, ms | 2,962; 2,078; 2,542 | 1,006; 835; 5,144 | **14,033**; 782; 739 |
| Refused for overload | 15,372; 7,746; 5,692 | 1,257; 0; 9,757 | 12,071; 0; 0 |
| Longest loss of a trip's protection, s | 34; 30; 15 | 22; 20; 15 | 27; 15; 18 |
| Flows `down` at the end | 977; 138; 957 | 1,177; 0; 793 | 873; 0; 428 |
| Those that the audit did not explain | 5; 0; 0 | 118; 0; 16 | 0; 0; 0 |
| Cold start, s | 1.7; 13.3; 11.0 | 2.8; 3.6; 1.3 | 8.4; 4.4; 8.3 |
| Runs with a host that was not ready | 3 | 2 | 1 |
| Of 24 observed directions, those off their schedule | 3; 2; 5 | 5; 2; 2 | 4; 0; 7 |

The floor can miss more than the relays here, since it keeps a flow's first routes and has no spare copies. The cold start counts only hosts that became ready.

An earlier pair on other hosts compared 6943e883 with 0.14.0: 615 against 1,312 missed trips, setups of 208 / 3,233 ms against 184 / 706, and 6,939 refusals for overload against none. In the first of them, the leader's relay lost over half of its time.

- **0.15.0 is probably better than 0.12.0,** by the ratio to the floor, the refusals and the medians of three runs. The ranges overlap in every row.
- **No gain over 0.14.0 is shown.** The leader's change needs the flows of 400 relays, and the plan's change busier gateways than this grid has.
- **A planner's relay that stalls still collapses the setups.** The worst p99 of all is that of 0.15.0, in a run in which one lost 2.2 of its 4 cores. With the earlier pair, a regression for that case is not excluded, although [simulations](recovery-on-contended-hosts.md) show the opposite.
- In one run each of 0.12.0 and 0.14.0, the audit found [`protected` flows whose routes were not disjoint](bugs/23.3-protected-with-shared-relays.md).

## What stands in the way in 0.15.0

[Performance](../docs/performance.md#the-storm-on-separate-hosts) lists the three causes, with their measurements. What is left to try:

| Lead | Expected gain | Why it is not built |
|---|---|---|
| A leader whose relay stalls hands over to another planner | The setups' collapses above | No time; it needs a rule that cannot alternate between two stalling relays |
| Fewer frames while an attachment's path lags | 609 missed trips in place of 1,685, [in one run](client-host-load.md) | The frames would no longer be constant |
| Each home sends another half of a burst first | 2 to 4 ms of a burst, estimated | It needs a further term in the admission test |
| The links with the shortest period are sent first | [45 µs a hop](hop-cost.md) | It gives up part of the secret order |
