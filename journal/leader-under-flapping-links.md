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
All planners and relays share four cores of a busy machine, so the leader gets less than on its own host.

## Changes

| Cause | Change |
|---|---|
| Each change of the link state started a check of all 20,000 flows, which took 120 ms | A scan checks only the flows whose routes or homes a change concerns |
| The return of any link outdated every cached route that was found during its outage | Only a link that could shorten a route does |
| Cached routes across a flapping link were never used, even if no detour exists. Each open then searched twice, and explained the detour's refusal | They are used if their search knew of the flapping. The second search explains nothing |
| Each return made thousands of failed repairs due, and they took a third of each job | Beside opens, they stop after 8 failures in a row |

| Build | p50 / p99, ms | Refused for overload | Scan, ms a second | Opens on cached routes, a second |
|---|---|---|---|---|
| 0.14.0 | 213 / 814 | 4,614 | 447 | 717 |
| The same, under `perf` | 366 / 929 | 7,518 | 473 | 599 |
| The first two changes, under `perf` | Lost in a panic at the exit | 184 | 114 | 1,337 |
| All four | 69 / 297 | 0 | 89 | 1,387 |

Each row is one run.
