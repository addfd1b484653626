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

After these runs the padding was [sized from the relay's bookings](tick-budget.md). The 27 hosts were not repeated with it, for lack of time, so the next step was taken although this one had passed only without padding.

## The storm on 100 hosts

Seed 7200 with 60 leak blocks, default settings, 3,000 slots a second and ten relays on four cores. The build had the pacer's waits restored. **It missed 10,702 of 111,145 trips**, and 6,220 of the 11,325 over 8 hops;
[performance](results-0.11.0.md#the-storm-on-separate-hosts) has the other figures. The floor, a minute later on 27 of the hosts, had 0.08% late slots, a median of 10.7 ms with clients, and no miss. So the stalls are of the product's own making.

| Host | Cores | Packets received a second | Busy, in cores | Stolen | Late slots |
|---|---|---|---|---|---|
| cc07-r0, 9 links | 2 | 11,200 | Pacer 0.57, tick 0.53, tunnel 0.49 | 0.38 | 20% |
| sub02-r1, 9 links | 4 | 9,200 | Pacer 0.59, spinner 0.18, standby 0.12, tick 0.20, tunnel 0.50 | 1.85 | 13% |
| cc07-r1, 10 links | 4 | 9,500 | Pacer 0.64, spinner 0.21, standby 0.11, tick 0.36, tunnel 0.63 | 1.40 | 14% |
| The median relay, 5 links | 2 | | | | 0.2% |

The misses were spread over the whole run, at 97 to 3,168 in each 10 s. Of all classes' rejections, 4,409 were too old at the ingress, 3,215 found their flow not open, and 121 had no connected home.
I did not trace single trips, the three alarm flows that the audit reports as dropped, or the protection that took 40 s to return. The journals were not kept.

Leads, none tested:

1. **The plan puts too much on the gateways.** With 1.95 ms a hop and a limit of 3,000 slots, 23 hosts exceed 4,000; a limit of 4,000 gave 7 on another seed. The second solver also gives the links among a site's gateways 1 ms periods, for the flood.
   A limit of 1.5 ms gave 4 such hosts, and emulates one link. Count the attachments' packets in a host's limit, and make the limit binding for all but a tenth.
2. **Four cores did not help.** Such a relay takes a whole core with a spinner, and two of those hosts had the most stolen time of all. Try them without the spinner.
3. **Every spinning microsecond costs trips,** but shorter waits [leaked](standby.md). Masking that sleeps, or fewer and larger slots, would serve both.
4. **Two load hosts stalled too,** with 0.7 and 1.1 cores stolen. Their frame writers took 0.1 of a core for each attachment.
5. Replace the few hosts that are slow before any load, which earlier runs did.
