# Setup latency on a large grid

## Problem

Release 0.4.0 granted a flow in 45 ms on 10 relays, but in 95 ms at the median and 579 ms at p99 on 400 simulated ones. The target is a
p99 of 100 ms at 2,000 setups a second, through a leader crash.

## Method

The leader logged the virtual time of each stage of each setup. The grid is `lab generate --relays 400 --duration-s 10 --seed 911
--crash-leader` with `--host-timing limit`, and its calm start cut to 0.3 s, which gave release 0.4.0 a p99 of 445 ms. The storm lasts 4 s, so
**the slowest hundredth is the setups of 40 ms**. The leader crashes after 0.2 s, and the busiest relay after 2 s. Each figure is one run.

The planners lie on a line, three hops apart. The middle one led, so its crash leaves the worst pair: six hops and 6.5 ms of fiber, which
slots and late sends turn into a round trip of 29 ms.

| Release 0.4.0, p50 / p90 in ms | Middle leader | Outer leader, middle planner down | Outer leader | During the repairs |
|---|---|---|---|---|
| Request to the leader | 9 / 10 | 10 / 16 | 10 / 16 | 8 / 49 |
| Commit of `Book` | 18 / 19 | 32 / 35 | 17 / 19 | 17 / 38 |
| Round trip to the egresses | 19 / 27 | 24 / 40 | 22 / 38 | 20 / 153 |
| Commit of `Activate` | 17 / 19 | 31 / 34 | 16 / 18 | 16 / 19 |
| Round trip to the source's other home | 17 / 19 | 19 / 32 | 18 / 31 | 16 / 55 |
| Result to the client | 9 / 10 | 10 / 17 | 9 / 16 | 8 / 28 |
| Total | 90 / 99 | 125 / 166 | 92 / 131 | 90 / 364 |

I had expected queueing in the control share. Without repairs there is none: control traffic already takes idle cell space ahead of spare
copies, and every stage costs its distance. Smaller messages would gain nothing, and neither would more cover.

## Steps

| Step | Leader crash only, p50 / p99 | Both crashes |
|---|---|---|
| Release 0.4.0 | 111 / 351 | 95 / 445 |
| `Book` and `Activate` in one entry, and no wait for the other home | 66 / 301 | 60 / 344 |
| The leader serves after Raft's own first entry; replication starts with a window of 192 packets | 64 / 240 | |
| Setups get a share of each link beside restoration | | 60 / 254 |
| Followers share their probes; entries are 8 ms apart, [for CPU time](#cpu-time) | 67 / 229 | |

- **One commit.** An earlier note held that `Activate` must follow the installation, since a new leader could not otherwise abort a stuck flow.
  That is true, and the price is small: such an open stays pending while its egress is in service and silent. The leader that booked a flow
  still aborts it and frees its capacity at once, because it alone could have enabled an ingress. No stored type changed.
- **The other home.** The sender's session already waited for both homes, so the leader's wait was a second one.
- **The first entry.** The tenure's empty batch had to wait for openraft's lease, which the answer to Raft's own first entry provides: two round trips
  where one does. The first commit after that took 62 ms, not 32, because the election's backlog met a window of 12 packets.
- **The share.** About 3,000 reroutes had strict precedence, and kept setups waiting for 300 ms. Trips regained their protection after 200 ms at
  the median with the share, and after 196 without.
- **Probes.** A follower probed the leader on its hint, and again when the other follower asked. The campaign now starts 44 ms after the crash, not 61.

## The floor

A model gave each setup its shortest paths, and no time for detection, queues or computation. A new leader needs the hint, a round trip of votes and a commit.

| p50 / p99, ms | No crash | Leader crash |
|---|---|---|
| This protocol, fiber only | 18 / 25 | 23 / 43 |
| This protocol, with half a slot period and 0.5 ms of lateness a hop | 41 / 56 | 53 / **100** |
| The same, with the installation during the commit, and bookings in the new leader's first entry | 29 / 44 | 39 / 68 |

On seeds 2721 to 2723 the bold figure is 102, 94 and 97. So this protocol leaves at most 6 ms to detect the crash, where one probe's round trip takes 13,
but fiber does not exclude the target. The measured 229 ms add:

| Term | ms | Why it stays |
|---|---|---|
| Probes | 37 | Without them one wrong hint deposes a live leader. |
| A [request epoch](retried-requests.md#the-next-process) for each client that has none | 35 to 60 | A process pays once, at an election or at its first close. In this storm no flow closes before the crash. With the crash after 2 s, p99 is **158 ms**. |
| Planner ticks, entry spacing, and routes that are not the fastest | The rest | |

On a fresh grid (seed 2713, both crashes, each release with its own plan), release 0.4.0 gave 87 / 315 ms and these changes 58 / 218.

## Options that were not built

| Option | Assessment |
|---|---|
| Install at the egresses during the commit | Saves 16 to 29 ms. An egress would hold flows that never commit, and announce them to receivers. The next leader assigns their identifiers again, unless it first commits a gap, so the setups after an election, which are the p99, would gain nothing. |
| The egress reports to the ingress, not to the leader | Saves as much. The leader could no longer refuse an open whose egress is silent, and each setup would add three messages between relays. |
| A grant carries the request epoch | Removes the largest remaining term, but only for a process that has never closed a flow. It changes the client API. |
| Move the leadership to the most central planner | Without a crash it lowers p90 from 85 to 64 ms. The move is a second election, and the central leader is the one whose crash costs most. |
| Five planners | One crash then leaves a nearer majority. Not measured. |

## CPU time

At 500 setups a second the leader took most of a core on small hosts. Its profile is flat: the time goes to wake-ups and the cold caches after them.
Traced on an overloaded host, it made 27,000 system calls a second, two thirds of them `sched_yield` in the search threads, which spin after each job.

| Change | Effect |
|---|---|
| A job of up to 8 searches runs on the service's runtime | `sched_yield` fell from 18,000 to 160 calls a second |
| One entry for a grant, and confirmations wait for another entry | A flow's life needs 2 entries in a storm, not 5 |
| At most 125 entries a second, after a burst of 8 | Every entry costs each planner a sync with 7 writes |
| One runtime thread instead of four | 13 to 28% less on the leader (overloaded host). Not kept: a network version or a cold start's registrations would block the heartbeats. |

The [present figures](results-0.11.0.md#admission) are one run on an idle machine. Release 0.4.0 was not timed beside it, so the total gain is unknown.

Deferring the confirmations exposed an older fault. One that committed while a reroute of its flow was in the log deleted that reroute's settling time, so
the repair's second step waited for the whole hold time.

## A change of circuits

Traffic follows the change, and not the table ([figures](results-0.11.0.md#changing-circuits)). CPU time does not: the signature covers the whole
table, so each node encodes and verifies all of it, and each planner checks every flow against the new links. A signature over a hash tree would
need a new file format.
