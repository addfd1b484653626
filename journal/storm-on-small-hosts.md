# The storm on small hosts

**Problem.** The brief's own test is a storm on 400 small machines, with rate-limited links and an observer. Release 0.5.0 missed 12% of the trips in it, with neither limits nor captures.

## Questions for a cluster

One machine cannot answer these, because its processes share one scheduler and have no network between them.

1. How do such hosts stall today? Changes to ages and copies must be judged on recordings that they were not tuned to. Six recordings of 45 s, on the 28 hosts of the ladder.
2. Do the flood, the tighter ages and the standby sender cut the missed trips on real hosts, with and without proxies? The ladder, alternately with release 0.9.0 and between two runs of the floor.
3. Does the whole script work, and does the storm meet its targets on 27 hosts? Only then on 100.

## What the script needed

| Need | Choice | Alternative |
|---|---|---|
| Rate limits | One HTB class for each link on the host's interface, selected by the destination port | The lab's emulator, which takes CPU time from the relay (below) |
| Far-end captures | A packet socket in `lab host` that keeps 64 bytes, and a reduction on that host | `tcpdump`, which the hosts lack |
| Client hosts | One for each site, so a relay has one attachment | By the index of the first home, which gave dual-homed sites several |
| Cold start | An agreed launch time | Each host's own launch, which measures how far apart the commands started |

My first observer captured behind an emulator on the receiver's host, and saw 13 cells of the wrong size: loopback does not segment a batch. It now captures where a cell enters the host.

## The ladder

The hosts were quiet that day. Each run has 13,200 trips over 8 hops; they ran once each, in this order.

| Run | Missed | p50 / p99 / maximum, ms | Most late slots of a relay |
|---|---|---|---|
| Floor, two routes with clients | 0.36% | 13.7 | 1.0% on average |
| Release 0.9.0, with timer probes | 0 | 16.8 / 23.7 / 32.8 | |
| ff75d55a, no proxies | 0 | 14.7 / 18.1 / 22.6 | 0.19% |
| ff75d55a, proxies and a padded tick | 0 | 16.9 / 21.1 / 31.3 | 5.8%; the five worst all have an attachment |
| Floor, 17 minutes after the first | 0 | 13.8 | 0.3% on average |

## The storm on 27 hosts

Seed 7127, with rate limits and 24 observed directions. Each row is one run, on the same hosts. The last five have 7,017 trips, 631 of them over 8 hops, and no timer probe.

| Run | Missed trips | 8-hop p50, ms | Missed alarms with a home | Setup p50 / p99, ms | Cells over the latency limit |
|---|---|---|---|---|---|
| Limit of 1 ms, so 12 links are emulated; 500 µs tick; timer probes | 4,588 of 23,130 | 30.9 | 1,281 of 11,472 | 7,676 / 14,788 | |
| The same without probes, with the 1 ms tick. Void: the hosts started 15 s late | 785 | 30.7 | 368 | 1,069 / 2,704 | |
| Limit of 1.95 ms, no emulator; the tick padded to 0.52 cores | 67 | 26.3 | 9 of 3,857 | 278 / 826 | 42% |
| The tick padded to 0.27 cores | 17 | 22.9 | 20 | 164 / 564 | 31% |
| Proxies, no padding | 2 | 20.7 | 1 | 127 / 341 | 21% |
| No proxies | 0 | 18.8 | 1 | 116 / 332 | |
| Proxies, no padding, 3,000 slots a second in place of 4,000, and the three busiest relays on four cores | 0 | 15.9 | 0 | 78 / 243 | |

**The hosts' CPU time decides.** A relay with five or more links had 0.15 to 0.5 of its two cores idle: 0.52 for the padded tick, 0.42 for the pacer, 0.45 for the tunnel, and the kernel's share.
Those hosts lost 0.1 to 0.3 cores to their hypervisor, and 5 to 13% of their slots were late. The simulator had missed none of the same grid's trips on a recording, because a recording's stalls do not grow with the relay's own CPU time.

- **Wrong guess:** that the reference grid's 1 ms was the safe limit to declare. It made the lab emulate the rest of each longer fiber, at real-time priority and with 8,000 to 16,000 wake-ups a second. Several links also left service for high latency.
  With 1.95 ms no fiber is added to the hosts' own delay, whose median of about 1 ms a hop is that of the grid's long trips.
- **The plan's 4,000 slots ignore the attachments,** which add 1,000 packets each way for the clients and as many for a planner.
- `doctor --peer` on two idle hosts gave 11,000 and 17,000 slots a second, and 140 and 36 MB/s. That is three to five times what carried trips here, since it sees neither the tick nor the hypervisor's limit.
