# Simulator

## Problem

Hosts stall for milliseconds, so no test on real processes can assert a 40 ms bound. The faults that
matter are also narrow: the first trips lost at 400 relays fell in a window of 10 ms. Both need
virtual time and replay, at up to 1,000 relays. A 400-relay grid sends 6.5 million cells a second.

## Decisions

| Decision | Alternative | Reason |
|---|---|---|
| Seal and open every cell, padding included | Skip idle slots, or stub the cipher | The clock filter, loss detection and link state all run on padding. A profile of small grids was flat: the two AES-GCM kernels took 9% and no other function over 3%. A stub would gain little and test other code. |
| A relay reads its sockets only before a slot | One event for each cell arrival | The real pacer does the same. The 400-relay grid has 1.25 million slots a second, a fifth of its cells. |
| Shards that advance in lockstep by the least link latency between them | One global event queue; optimistic execution | A global queue has one thread. Rollback would need copies of tokio runtimes. Neither was built. |
| One paused tokio runtime for each planner, ticked every millisecond | One runtime for all | Dropping a runtime is a crash, and not ticking it is a pause. The cost is up to 1 ms on each planner message. |
| Client timers run between steps, on one thread, until the replay starts | A window of initial flows for each shard | The initial flows must open in file order, trips first. That window is the only state that shards share. |
| Double-booking is judged on an ideal EDF link that holds each record until its nominal start | Count late messages; recompute the ledger | Records usually arrive early, so an overbooked link rarely makes a message late. Recomputing the ledger would repeat any error of the admission code. |
| Bugs are planted between components | Switches in the production crates | No defect can ship. The limit is that a bug inside one component, such as a wrong queue key, cannot be planted here. |

## What it found

The first 120 random seeds found no product bug, and that was misleading. Each later find came from a
more hostile model or a larger grid, not from more seeds of the same kind.

| Found by | Symptom | Cause |
|---|---|---|
| Relay crashes that leave client connections open; 9 of 600 seeds | Trips lost for up to 2 s after an egress was back | An idle receiver pinged every 2 s, so it stayed on a dead connection. |
| The same; 4 of 600 | No `down` while the only ingress had no power | The sender waited for four 1 s timeouts. |
| A restart with no planner in reach; 2 of 600 | `protected`, and every accepted trip lost | The egress had links and keys but no flows. |
| 400 relays; 8 of 3,096,010 trips | Trips lost 200 ms after a crash, with one route intact | Repair replaced the surviving route too, and the ingress switched before the new route could deliver. |
| 400 relays | An idle sender saw `down` after 1.4 s, and only because it sent a message | Idle senders still pinged every 2 s. |
| Flows that send every 4 ms; 2 of 2,400 seeds | One trip failed with a route intact | A restarted egress told a dual-homed receiver not to wait for a message that was on its way to the other home. |
| The same; 2 of 2,400 | 20 ms of accepted trips lost after `protected` | The ingress still used the key of the egress's previous boot. |
| Up to 31 overlapping failures; 1 of 2,400 | A protected request was granted with one route | A repair removed the failed route between activation and the answer. This stays: once a flow is active, a client may hold its grant, so the planner cannot withdraw it. The answer comes with the state `degraded`. |
| The 4 ms flows; 1 of 10,000 | A link to a restarted neighbor stayed down until the traffic ended | The handshake waited for a cell with no guaranteed record, and every slot had one. |
| The final-state check; 3 of 10,000 | An idle flow stayed `degraded` after it moved back to a restarted egress | The ingress had discarded that egress's old key, and only a message made it request a new one. |
| The same; 1 of 10,000 | Protection took 10 s to return | No new route fitted until earlier capacity was released, and the hold was the link's 9 s busy period. This stays. |
| Up to 31 overlapping failures; 1 of 10,000 | A message was delivered 0.75 ms after its 1 s bound | It waited for its receiver in an egress whose clock was 5,000 ppm slow. That wait now counts with a margin of 1/64. |
| 400 relays with trip contracts of 512 messages a second | 12 trip flows refused, so 35,953 of 3,096,005 trips missed | Schedules were sized on reference paths that ignored the deadline, so links of long trips kept long periods. |
| Faults on full links; 1 of 10,000 | An unprotected flow lost 50 ms of accepted alarms after `protected` | Its egress had crashed, and the repair chose the other home. Only a route that still delivered was switched in stages, so the ingress did not wait for the new egress. Such a flow is now switched in stages too. |

The 4 ms flows were added because the small grids had missed the repair bug: their fastest flows sent
every 10 ms or more.

## Wrong guesses

- The auditor first required the two routes of a dual-homed endpoint to use both homes. The planner
  puts both on one home while the other is down, which meets the definition of `full`. The check now
  objects only if the unused home was working.
- A planted load-dependent delay of 0.5 ms was not detected. That was correct, since the schedule
  allows 1 ms. Smaller shifts are the leak test's job.
- "Trips are restored first" was asserted on 30 flows, where it failed by 0.2 ms. Those flows are
  repaired in one batch. The assertion is now strict and runs on 3,000 flows.
- The first sweep of 10,000 seeds failed 9 times and the second 10 times. Of those, 4 and 10 were errors
  of the checks. A fixed 15 s limit for releases ignored hold times of 10 s. A paused sender's token
  bucket stays shifted for longer than 1 s. And once routes that share a home counted as `degraded`,
  that could be a correct final state. The replacement for the last check is stricter: it runs the
  route search itself, and fails if any repair would fit.
- One of the 9 looked like a third false alarm about shared homes. Its link states showed a relay cut
  off for 4 s with no fault, which was the handshake bug above.

## Speed at 1,000 relays

A profile of release 0.2.0 gave 21% to opening cells and 5% to sealing them. The work is equal, so the rest is cache
misses on cells that another core wrote. 10% went to `malloc`: a slot's buffer stayed in the shard that received it, so a
shard that sends more slots than it receives allocated one each time.

A relay now reads through all arriving slots before it opens the first cell, and each slot that changes shards is exchanged
for a free buffer. `malloc` fell below 1%. Side by side, the two changes saved 6% of the user time at 150 relays, with an
identical history, and 5% at 400, where other commits also changed the run. They were not measured apart, nor timed at 1,000 relays.
Most of what remains is the cipher, and 8 threads are idle a quarter of the time.

## A workload that admission no longer takes

When admission began to charge a relay for each endpoint's connection, `lab generate --relays 1000` failed: the Zipf law
puts 770 endpoints on one relay, and the generator required every alarm to fit. We first limited the devices of a relay.
That was withdrawn in review, because it hid a regression by making the workload easier. The generator now passes over such
refusals, and the run reports them. Just before the limit, `4b2baca` admitted 106,748 of the 106,750 flows and missed no trip.

| Commit | Relays | p99.99, ms | Slowest restoration of a trip, ms | Sweep |
|---|---|---|---|---|
| `6f1a581` | 1,000 | 19.9 | 1,627 | |
| `09df1b0` | 400 | 19.5 | 324 | Seed 536 of 2,000 failed: a move put both routes into a conduit that had just been cut |
| `d541e91` | | | | 10,000 passed |
| `4b2baca` | 1,000 | 18.0 | 420 | 2,500 other seeds passed |
