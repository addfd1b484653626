# The leader under flapping links

## Problem

On 400 hosts, release 0.14.0 took 322 ms for the median setup and 1,521 at p99, and refused 4,862 of 44,000 for overload. Its leader used 1.5 of 8 cores, so earlier entries assumed that setups wait for the network.

## The stages of a setup

[A patch](setup-trace.patch) logs each stage of every 32nd setup, the way of every 512th datagram, and each second's channels and activities. Its script `print_stages.py` summarizes them. These are 1,103 setups of that run, in ms.

| Stage | p50 | p90 | p99 |
|---|---|---|---|
| Client to relay and back | 8 | 31 | 108 |
| The relay's queue, which waits only in a failover | 1 | 8 | 684 |
| Relay to leader and back | 70 | 128 | 184 |
| **Wait for the search** | **92** | **484** | **709** |
| Wait for the next log entry | 3 | 9 | 14 |
| Commit | 84 | 134 | 218 |
| Wait for the homes after it | 1 | 39 | 136 |
| The grant's way through the relay, with keys | 1 | 5 | 10 |
| The sender's session | 7 | 60 | 164 |
| Whole setup | 317 | 810 | 1,592 |

**Wrong guess: that the leader is idle.** Its service and its search jobs each run one at a time, and the service starts each job. The service was busy for 35 to 90% of a second even in calm, and jobs for 25 to 80%.
The cause is the link state, which no earlier benchmark had: about five links left service in each second, nearly all for high latency, and returned.

The other leads were small. A datagram spent 0.5 ms on average in each queue of the planner's relay. The window between planners was full in few seconds, and no open of the sample lacked keys.
The frames refused 2 setups. The round trips were long because one control center's gateways had saturated tunnels.

## Method

The patch adds the example `flapping` to `flatwire-planner-bench`. It runs real planners on that run's network, with its certificates and 26 s of its link states, and offers 24,000 setups in 12 s.
Its links have their declared latency and no stalls, and it has no proxies and no failover. So it shows the leader's queues, and not the time of a setup on real hosts.

## Changes

| | Cause | Change |
|---|---|---|
| 1 | Each change of the link state started a check of all 20,000 flows, which took 120 ms | A scan checks only the flows whose routes or homes a change concerns |
| 2 | The return of any link outdated every cached route that was found during its outage | Only a link that could shorten a route does |
| 3 | Cached routes across a flapping link were never used, even if no detour exists. Each open then searched twice, and explained the detour's refusal | They are used if their search knew of the flapping. The second search explains nothing |
| 4 | Each return made thousands of failed repairs due, and they took a third of each job | Beside opens, they stop after 8 failures in a row |
| 5 | The service prepared 128 of those for each job, and took most back: a tenth of its time | It prepares twice as many as the last job searched |
| 6 | A detour was outdated by the return of a link that a search avoids for its flapping | It lasts while the link flaps |
| 7 | Routes left the frames time for circuits that follow them there, which shortened their budgets | Circuits of the same bound count only if they are trips. **Reverted**, since [proxies admitted fewer flows](bugs/23.91-short-windows-of-online-flows.md); the rows "1 to 7" include it |
| 8 | On 400 hosts, 131 packets that were lost at once cut the window of log replication from 512 to 34, and it limited commits for 4 s | Losses leave that window at its floor. Only a unit test shows this |

On a virtual machine with 32 cores, each planner had eight. The runs alternated, and these are all of them. Two runs of 0.14.0 lost their percentiles in [a panic at the exit](bugs/23.30-panic-of-a-stopping-leader.md), and their refusals are from the trace.

| Changes | p50 / p99, ms | Refused for overload | Refused otherwise | Scan, ms a second | Searches for opens, a second |
|---|---|---|---|---|---|
| None: 0.14.0 | Lost; lost; 125 / 973 | 597 and 100 a second; 0 | 106 in the last | 477; 408; 394 | 832; 1,130; 1,168 |
| 1 and 2 | 73 / 209 | 0 | 190 | 91 | 573 |
| 1 to 4 | 59 / 135 | 0 | 191 | 76 | 514 |
| 1 to 7 | 60 / 139; 54 / 121; 54 / 173 | 0 | 138; 157; 147 | 86; 87; 83 | 405; 396; 399 |
| The same at 3,000 setups a second | 59 / 248 | 0 | 658 of 36,000 | 78 | 639 |
| The same at 4,000 | 94 / 1,041 | **3,665** of 48,000 | 742 | 82 | 773 |
| The same at 2,000, and a control center's gateway crashes | 70 / 525 | 0 | **6,304** | 81 | 6,800 |

The changes were tuned on this network and these link states. During the work, all planners and relays shared four cores of a busy machine:

| Changes | p50 / p99, ms | Refused for overload | Refused otherwise | Opens whose cached routes were outdated, a second |
|---|---|---|---|---|
| None; the same under `perf` | 213 / 814; 366 / 929 | 4,614; 7,518 | 31; 9 | |
| 1 and 2, under `perf` | Lost | 184 | | |
| 1 to 4; the same under `perf` | 69 / 297; 81 / 299 | 0 | 151; 138 | |
| 1 to 5 | 123 / 616 | **633** | 88 | 365 |
| 1 to 6 | 75 / 297 | 0 | 181 | 141 |
| The same without certificates | 72 / 282 | 0 | **9** | 133 |
| 1 to 7 | 69 / 264 | 0 | 105 | 133 |

So changes 5 and 6 save work, and no gain in latency was shown for them.

## On 100 hosts

**One pair of real runs was worse with all changes:** a p99 of 3.2 s and 6,939 refusals for overload, where 0.14.0 had 0.7 s and none. In the first, the second leader's relay lost 2 to 2.6 of its 4 cores, and two planners' hosts 1 to 3; in the
other that relay lost 0.1. The pair was not repeated. These comparisons show no regression on that size, and no gain, since its leader has a quarter of the flows to scan:

| p50 / p99, ms; none refused for overload | 0.14.0 | With the changes |
|---|---|---|
| The benchmark on that network and the first run's link states, on four shared cores, alternating | 46 / 131; 46 / 121; 61 / 157 | 49 / 100; 49 / 147; 53 / 134 |
| Simulated with `contended-b`, 10 relays that stall for 20 ms, searches of 150 µs and both crashes; two seeds | 117 / 389; 151 / 522 | 114 / 380; 150 / 548 |

Both real runs refused 7 to 8% of the last storm's setups for capacity, most on the lines to one large site, and 1 to 2% for the frames.

## What remains

- **A leader whose own relay stalls delays every setup,** and keeps leading while its heartbeats pass.
- **The leader's limit is between 3,000 and 4,000 setups a second** under these link states. At 4,000 the locks of all three replicas are held for 0.98 s in each second, and jobs run for 0.72. The profile is flat again.
  After a failover, the backlog drains at the difference between that limit and the offered rate.
- **The time for the frames costs links' capacity,** and the plan does not provide for it. It causes nearly all refusals for capacity before a crash, about 0.6% of the setups here; the run on 400 hosts had 600 before its relay's crash and 860 after.
  Both ends take the same window, although only the control center's needs it. Unequal windows need a field in the grant. A margin below twice the bursts' time would trade these refusals for those of the frames, and I did not try it.
- **Small grids refuse setups for the frames.** On 30 relays, each control center's relay had one frame a tick and the bursts of about 330 online flows, and 19% of 2,000 setups a second were refused. By count those bursts need over 50 ms of that frame,
  so the refusals are right. The frames follow the circuits, and the signed network has no forecast of online flows.
- **An open that needs a crashed relay** is searched every 100 ms for 2 s, because some link has always changed lately. That makes the 6,800 searches above. A backoff would delay the grants after a stall.
- **The round trips.** Without the wait for the search, the median on 400 hosts would have been about 220 ms. The protocol has two round trips, to the leader and to a follower, and both crossed the saturated gateways.
