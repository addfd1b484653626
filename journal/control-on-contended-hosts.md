# The control plane on contended hosts

## Problem

Release 0.11.0 had four elections in a cold start of 400 hosts, needed 1.4 s to replace a leader whose relay had crashed, and missed a fault test's 200 ms with 236 (X16).
Three runs on 100 hosts, of which up to a fifth lost over half of their time, had a median setup of 136, 167 and 406 ms. The last two refused 2,324 and 27,305 of 84,000 setups for overload.

## The stages of a setup

Medians in ms, simulated on 100 relays with proxies, 2,000 setups a second and disk writes of 3 ms. Each column is one run.

| Stage | Hosts without stalls | `contended-a` | The same, after a gateway's crash |
|---|---|---|---|
| Client to leader | 8 | 14 | 18 |
| Wait for the next log entry | 4 | 4 | 4 |
| Commit | 17 | 31 | 84 |
| Wait for the egresses after it | 0 | 0 | 0 |
| Reply, and the sender's session | 8 | 21 | 33 |
| Whole setup | 38 | 73 | 145 |

So the protocol needs two round trips over six hops or more, and no third one is left to remove. On real hosts the fastest hundredth took 56 to 75 ms in good seconds. The rest is stalls and queues.
Each of about eight hosts can delay a setup, and no route avoids them: the client's, up to four homes, the leader's, its relay's and a follower's.

## Causes and changes

| Cause | Evidence | Change | Gain alone |
|---|---|---|---|
| A probe of the leader waits for the round trip plus four deviations, which follows the latest stall | 140 of the 236 ms of X16, at a round trip of 10 ms | The follower also asks the leader's relay. If that has no socket, it has dropped the probe | X16: 95 ms. Over 100 other seeds, the median fell from 139 to 92 ms, and **4 exceed 200 ms**, from 15 |
| A proxy queues up to 4 MB of a planner's datagrams in order | In the cold start, each new leader was unreachable for 1 to 2 s once it sent registrations. 400 initial windows are 1.4 MB, or 530 ms of that run's frames. In the slow failover the probe alone took 428 ms | The proxy and the socket hold about 100 kB. The planner holds the rest, and sends heartbeats first | Inferred from logs. The simulator lacks the frames' capacity, so only unit tests show it alone |
| openraft sends one heartbeat at a time. Above a round trip of 225 ms the lease stays expired, and the leader restarted Raft with a longer interval | Two such restarts in that cold start, and three by leaders on 100 hosts | Heartbeats are pipelined, and the restart is deleted | A test with 120 ms more latency keeps its leader and term |
| Opens that wait up to 3 s for a stalled relay, or 2 s for a link, counted as a backlog for all | Seconds in which half to nearly all opens were refused, while the others took 280 ms | An open is refused only if the commits, or one of its own homes, take half of the limit | Shown by a test only |
| A link with 15 ms of delay leaves service, and control traffic takes a detour. Links across planes carry 0.4 to 0.7 MB/s, and the leader sends 2.5 | Commits of 1 s in the simulation below | The planners' traffic keeps a link whose round trip is at most 50 ms too long | See below |
| A stalling host's links wait up to 1.6 s before they return | 30 to 50% of all time out of service | At most 100 ms after a slot that was 20 ms late | See below |

With the first four, a run on 100 hosts with the same seed had one election in a cold start of 1.7 s, setups of 131 / 441 ms, and no refusal for overload. Trips were protected again within 463 ms of the crash.
Its hosts lost 9% of their time, less than before, and the relays had other changes too. So it is no paired comparison.

## Links that flap

The simulated stalls never cause high latency, since they delay no arrival. So a script gave all links of 11 of 100 relays a latency of 4 ms plus an exponential 15, drawn every 100 ms, in episodes of about 0.85 s
with as long between them. It uses `set_latency_ms` faults and `contended-a`. That reproduced the real runs' medians and refusals. Each figure is one run of 6,400 setups.

| p50 / p99 in ms; refused for overload | Draw 1 | Draw 2 | Draw 3, not used for tuning |
|---|---|---|---|
| The first four changes | 154 / 1,473; 5 | 430 / 2,860; **3,029** | 213 / 1,410; 0 |
| The planners keep slow links (chosen) | 138 / 1,424; 0 | 232 / 1,587; 0 | 144 / 1,239; 0 |
| Every hold-down at most 100 ms (chosen for stalls only) | 137 / 1,273; 0 | | |
| Control routes avoid links that flapped lately ([patch](flap-avoidance.patch)) | 187 / 4,019; **1,236** | | |
| New flows avoid them (the same patch) | 153 / 1,483; 2 | | |
| No alternative routes between planners (the same patch) | 152 / 1,476; 0 | | |
| 2.1 MB/s on the links across planes | 173 / 1,474; 0 | | |

The shorter hold-down also brought the median time to protect a trip from 593 to 413 ms, for 7% more reroutes. Avoidance by new flows saved a fifth of the repeated opens, and nothing that a client sees.
The remaining p99 is opens whose own home is out of service. The case of known issue K14, periodic stalls of a home, now passes.

**Withdrawn: a longer timeout for high latency** while either end sends late slots ([patch](stall-tolerant-links.patch)). Links left service ten times a second, for a median of 160 ms, and 2 s would have spared nine in ten.
But the echoes show that every cell really was late, by 10 to 30 ms at the median, and the fault table promises 500 ms.

## Wrong guesses

- **That control routes should avoid flapping links,** as the previous entry proposed. The detours are too narrow. The opposite helped.
- **That X16 needed the rollback check during the probe.** After an exit that check costs nothing. It costs 75 ms after a relay's crash, which the simulator replaces in 380 ms in all; I left that.
- **That openraft discards late replies,** as a comment said. It awaits them.
- **That no read relies on the lease.** A model reviewer found that operator reads did, so an earlier heartbeat's reply could confirm a deposed leader. They now send heartbeats of their own.

The new timing also exposed an older fault. After a rollback, two planners that lacked an entry granted each other pre-votes, and kept the term ahead of the only complete one for 3 s. A planner that has failed the rollback check now gets no pre-vote for 12 intervals.

## Closed flows that stayed booked

A simulation of 1,000 relays ended with 934 closed flows still booked, after a crash had filled some links. A hold on a full link lasts many seconds, and its timer kept that value after other releases had shortened it.
Release 0.11.0 has the same code. The hold is now computed again every second. A test shows that fault and its fix; that it explains the 934 is inferred.

## The leader's CPU time

It is not improved. At 2,000 setups a second the profile is flat: B-trees 15%, admission 15%, the allocator 13%, tokio 8%, the kernel 7% and the transport 7%, with no function above 5%.
The same work costs half as much at 10,000 a second, so the cause is cold caches after wake-ups. No local change gains over 3%. Another allocator would also change the relay's timing, and one thread would block heartbeats.

No quiet host was free to time this release beside 0.11.0. On four shared cores the leader took 0.60 to 0.66 ms, where 0.11.0 had taken 0.54 to 0.58. There, one simulated leader crash on 400 relays (seed 62, 2.5 cores)
had a p99 of **160 ms**, against a target of 150. Release 0.11.0 had 153 on its own schedules.
