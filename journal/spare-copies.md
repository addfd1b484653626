# Spare copies

## Problem

Two booked routes lose a trip when each meets a failure or a long stall. In the simulator, every sampled failure of one element on each
route cost trips (8 of 8). Most of the cover is padding, so further copies cost no bandwidth. The questions were where to send them, and
how to keep them from harming booked records.

Release 0.4.0 flooded every copy. The sections up to "Limit: the padding runs out" describe that; "Detours" describes what replaced it.

## Method

Both workloads are in `flatwire-sim`, `tests/simulated_faults/copies/`, and run in virtual time.

- **Stalls.** 9 sites of 3 relays, 12 flows of 8 hops, 22,799 trips, 1% cell loss. On 27 virtual machines with two cores, a sleeping
  real-time thread woke over 1 ms late 9.1 times a second: 71% for 1 to 2 ms, 26% for 2 to 4, and at most 20 ms. No cell was lost. Under
  those stalls two routes miss nothing (p99.99 15.8 ms; 12.8 with copies). So the test keeps their rate and multiplies their durations by 7;
  with 6, two routes missed 74 trips. The stalls are independent between hosts, and clients do not stall.
- **Double failures.** A generated grid of 40 relays with its planned schedules, and 100 trip flows at their peak rate of 32 trips a second.
  The comparison of the three strategies used the storm's 10.
  A trial fails one relay or link of each route of a random flow, at the same instant. It counts as failed if any flow that still has an
  admissible path misses a trip in the next 350 ms. Pairs that leave every flow a route are not sampled, so this is stricter than
  counting all pairs.

## Three strategies

Commit f0c230e holds all three, selected by `FLATWIRE_COPIES`. In each, an ingress seals one copy for the partner route's egress.

| | Booked only | Third route | Cross-copies | Flood (0.4.0) |
|---|---|---|---|---|
| Relays that a copy may pass | | a shortest path that avoids the booked relays | those of both routes | any within a hop limit |
| Stalls: missed trips | 230 | 74 | 73 | **2** |
| p50 / p99, ms | 11.9 / 36.3 | 11.6 / 29.8 | 11.0 / 29.0 | 10.7 / 20.9 |
| Copies received for each trip, all relays | 0 | 18 | 57 | 124 |
| Control bytes, millions | 4.28 | 3.87 | 3.62 | 3.50 |
| Double failures: failed trials | 8 of 8 | 7 of 24 | 11 of 24 | **0 of 104** |
| Copies received for each trip | 0 | 8 | 22 | 78 |
| Control bytes, millions (seed 0) | 10.82 | 10.99 | 10.94 | 10.99 |

Two more stall seeds gave 232 against 7, and 227 against 7. Control traffic falls under stalls, probably since fewer outcomes are negative.
The flood is the only one that meets both targets. Its 124 copies are about 5 for each relay of the ladder: a table lookup each, and up to
four queue insertions for the first. At the [measured cost](#cpu-time) of about 0.23 µs for each, the three strategies take at most 4, 13 and 29 µs of pacer time for a trip, over all relays.

## Tuning the flood

A graph model without queues gave the share of (flow, double failure) cases that no copy survives, and the transmissions for each trip.
The detour is the hop limit less the longest booked path.

| Fan-out | Detour | 100 relays | 400 relays |
|---|---|---|---|
| all links | 2 | 0.36%, 126 | 0.60%, 231 |
| 3 | 2 | 0.45%, 61 | 1.67%, 91 |
| 3 | 3 | 0.12%, 81 | 1.21%, 119 |
| 4 | 2 | 0.36%, 83 | 0.95%, 132 |
| **4** | **2, and a limit of at least 6** | 0.02%, 98 | 0.51%, 139 |
| 4 | 3 | 0.02%, 119 | 0.39%, 191 |

Short flows need the least limit. The ladder needs a detour of 3, because crossing to the partner's egress takes one hop: it missed 61, 13
and 3 trips with 1, 2 and 3. Hence one more hop for every 8. With a fan-out, the work for a copy no longer grows with a relay's port count.

| Tried and dropped | Result |
|---|---|
| Forwarding again when a copy returns with a higher hop limit | 15 against 16 misses, for 14% more copies together with an unlimited fan-out |
| Cancelling a queued copy that the neighbor has sent meanwhile | 9% fewer copies, the same misses, and a table for each link |
| Priority and 2 more hops for a copy that meets a link silent for 2.5 ms | 3 against 2 failed trials of 24 at peak rate |
| Newest copy first | 5 against 2 |

Ordering a queue by detour gained nothing measurable over ordering by expiry. It stays so that an overloaded flood narrows to the short paths.

## Limit: the padding runs out

The first version of the double-failure test had every flow send at its peak rate, 3.2 times the storm. I guessed that its failures
(4 of 24) came from the hop limit, but the graph model showed none at that size. The cause was queueing: links dropped thousands of copies,
and the failed trials were mostly those that left one thin link at a site. No queue discipline ended the misses, and at the storm's rate the same trials cost nothing. For 0.4.0 the test
was lowered to the storm's rate, which was wrong: the system needed the fix. It runs at the peak again.
At the peak, the flood still fails 4 of 24 trials, and misses 4 of 10,238 trips where the booked routes miss 255.

On a grid of 100 relays at the storm's rate, 2 of 48 trials cost a trip (`FLATWIRE_SEED=100 FLATWIRE_RELAY_COUNT=100 FLATWIRE_RUN_COUNT=6`).
They lost three single trips, 200 to 300 ms after the failure. The two that I traced were accepted on 8-hop flows that were `down` with no
repair, whose other trips arrived. That suggests a shortage of padding on the one remaining plane, which is not confirmed.

## Detours

The flood spends the padding on trips that need no copy, and a copy that has gone around a failure looks like one that merely wanders. So a
copy now takes one path, and does more only where a link is *blocked*: a cell is overdue by 1 ms, at either end. Each relay keeps what it
forwarded for about a round trip, which covers the copies that were in flight. Two ways around a blockage were built. All trials are at the peak rate.

| | Flood | Local flood (ca363c7) | Carried failures (kept) |
|---|---|---|---|
| Around a blockage | | 5 links a relay, 4 extra hops, until a relay is nearer | one new path, avoiding the links that the copy has met |
| Failed trials, 40 relays | 5 of 24 | 2 of 448 | 1 of 448 |
| 100 relays | 5 of 24 | 10 of 448 | 4 of 448 |
| 400 relays | | 13 of 224 | 3 of 168 |
| Copies received for each trip, 100 relays | 80 | 13 | 8 |
| Stalls: missed trips of 22,799 (two routes: 214 to 230) | 2 | 11 | 8; 13 |
| p50 / p99, ms | 10.7 / 20.9 | 11.4 / 23.7 | 11.4 / 23.3 |
| Copies received for each trip | 124 | 126 | 50 |
| Control bytes, millions (two routes: 4.28) | 3.50 | 4.34 | not recorded |

The trials of the last two columns used different new seeds (2000 and 3000 upward). Those of the last column precede the three changes under "Stalls" below, and a fourth
grid of 400 relays did not finish in the time allowed. The statuses that report an overdue cell add control bytes: 3.61 million without them, 4.33 with.

Tracing every copy of the failed trials gave these causes, in the order in which they appeared.

| Cause | Change |
|---|---|
| From 130 ms on, the repairs' control records took all padding on the one remaining link. | Copies of trips get three quarters of the unreserved space first. Precedence only for flows that are `down` was tried: trips of about 100 ms after the failure still lost, and it gained nothing beside this rule. |
| Both copies of every trip crossed one thin link. | First copies precede second copies. |
| Copies for a failed egress flooded its site, and displaced those for the other home. | Two blocked links to the egress end the search. |
| A gateway's 5 nearest links were all dead ends, or the way around took 6 or 7 extra hops. | Neither limit exists with a path search. Wider floods would have added to the other causes. |

The remaining failed trials were not traced. The three at 400 relays failed backbone relays under 8-hop flows, which suggests that the one remaining plane lacks the capacity;
"admissible" in the test assumes empty links.

### Stalls

Carried failures at first missed 19 to 55 trips under the stalls. I guessed cell loss, but retransmitting copies only gave 28 to 50. Two seeds for each variant:

| Variant | Missed trips | Copies for each trip |
|---|---|---|
| Drop a duplicate with the same remaining path | 52; 64 | 32 |
| **And also send on the blocked link** (kept) | 8; 13 | 50 |
| And restart a full list of avoided links | 6; 12 | 50 |
| And 10 searches at a slot time instead of 2 | 4; 10 | 55 |

Most stalls end before a detour does. Sending on the blocked link without dropping duplicates multiplied the copies (110 a trip, 41 misses).

With these changes, and with the 3 s wait of [Stalls of a home relay](#stalls-of-a-home-relay), 2 of 104 trials failed at 40 relays (grid 4010) and 2 of 192 at 100 (grids 4100 to 4120). Each pair was the
same two relays drawn twice. Runs of grid 4000 and of 400 relays did not finish in the time allowed.

A simulated storm on a new grid of 400 relays (seed 3911) missed 0 of 43,008 trips, at a p50 of 6.5 ms and a p99.99 of 20.8. Its 9 missed alarms were from devices whose only home had crashed.
Protection returned after 265 ms at p50, against 193 on seed 911; whether the grid or the precedence of copies over repairs causes that was not tested.

One simulation of each release on a grid of 24 relays that 0.3.0 generated (seed 3005) missed none of 2,580 trips:

| | 0.3.0 | 0.4.0 | With detours |
|---|---|---|---|
| Trip latency p50 / over 8 hops, ms | 5.8 / 15.7 | 5.3 / 13.1 | 5.4 / 13.1 |
| Cover in cell bytes, Mbit/s | 688 | 312 | 332 |

Copies do not change the cover; the difference from 0.4.0 is in the plan.

### CPU time

`cargo run --release -p flatwire-proto --example copy_cost`, three runs on an idle EPYC core, for a 96-byte trip, before the changes under "Stalls": a transit relay takes 160 to 177 ns to
receive a copy and 56 to 61 ns to send it, and the egress's pacer 162 to 173 ns. An empty slot costs 2 µs. In `--example alarm_burst` of `flatwire-edge`, a copy adds 50 to 160 ns to the 2.7 µs
of a send, and nothing measurable to a delivery.

A path search takes 38 µs at 400 relays and 125 µs at 1,000 (the same example, a random mesh, the median of 9 on an overloaded host). Two of them first ran in `fill_slot`,
inside a guard of about 28 µs, so cells left late exactly when copies met a blocked link. A guard that covers them would cost every window 250 µs. A whole search after the
send calls does not fit a busy pacer's sleep. The search is therefore resumable, in steps of at most 4 to 6 µs, and runs in the first quarter of each sleep.
A detour now leaves one slot later. The stall test then missed 15 of 22,799 trips, against 8 and 13 before, and 0 of 16 double failures at 40 relays cost a trip. The larger grids were not run again.

So even 124 copies took about 29 µs over all relays, which cannot explain a p50 that was 1.5 ms higher on real hosts; those runs had different hosts. What can cost
tens of microseconds is a wake-up of the egress's event loop. The pacer therefore drops a copy whose booked record it has passed on. It never drops the booked record
after a copy, since it cannot authenticate either.

## Stalls of a home relay

`stall_of_one_relay_costs_no_trip` stalls one relay at a time for 20 ms to 1.3 s. A stall costs nothing while the flow is protected, also when its links leave service.
But before standby routes, with `FLATWIRE_DURATION_S=60`, each of eight seeds from 2001 missed 50 to 607 of 70,799 trips, with and without copies. A stall of over 100 ms made the planner move both routes to the other home. If that one
stalled before a route had moved back, the first home was running but had no route, and rejected the trips.

| Option | Result |
|---|---|
| Let a trip flow wait 3 s for its home | Cut the misses of two seeds from 607 and 403 to 45 and 4, but delays the repair after a crash from 250 ms to 3 s |
| Move the route back sooner | Not built. The links' hold-down lasts 50 ms to 1.6 s, and the other home can stall within it |
| Let a home without a route send and accept copies | Not built. It needs a rule for accepting a message on copies alone, and promises nothing |
| **Keep the failed route as a standby route** (kept) | No miss on the eight seeds, with and without copies. The repair is as fast as before |

The edge already sent on every route of a leg, also on one that is out of service, so only the repair changed. I expected that the longer replacement
would often make the bound fail for three routes; on the ladder that cost no trip. The test's default run is now 16 s, in which the old repair missed 36 of 17,999 trips.

The cost is capacity: after the crash of a destination's home, the standby route stays booked until that home returns, is drained or is removed. It yields to its own
flow's repair, not to other flows. The effect on a full grid was not measured. Circuits have no standby route, since their planned replacements refer to route indices.

## The alarms that a storm misses

Generated field devices have one home, and the storm crashes a relay for good. Sorting each missed alarm by its endpoints' homes, in the simulator:

| Storm | Missed alarms | Sender's only home had crashed |
|---|---|---|
| Full rate, seed 811 | 1,232 rejected, 45 delivered but unconfirmed, 1 failed | all |
| 24 relays, seed 61 | 324 rejected (the real hosts: 332) | all |
| 400 relays, seed 911 | 14 failed | all |

The unconfirmed ones were sent up to 86 ms before the crash, within the 100 ms between two batches of receipts. After a power loss the connection stays open, so alarms fail instead of being rejected.
I expected a fault in the policer or the clock offset; there was none. The 8 further rejections on real hosts were not traced.

## Opening a copy at either home

A body that both egresses can open needs a key for three relays, or a wrapped key in each record. Neither is needed. If each ingress seals
its copy for the *other* route's egress, the two routes and two copies connect all four pairs of homes. That costs one seal, one open and
one more session for each ingress. The top bit of the nonce marks a copy, so the mark is authenticated, the envelope keeps its size, and lost
copies leave no gaps in the booked records' replay filter.

## A copy that looks older

The receiver fails a gap 2 ms before the waiting message's apparent expiry, which a copy could bring forward. A flag in the client protocol
would leave clients that ignore it unsafe, so the egress holds a copy until no predecessor is missing.

That rule alone livelocks. If a stream's interval is below its latency and one message is lost, each successor is stale by the time that its
predecessor has certainly expired. A test found it. A booked record ends the state at once, so it lasts only while no booked route works. The
rule is therefore waived while the link state shows every route down, when no delivery is owed.

Sending each receipt to both ingresses would double the trips' receipts. The ingress of a copy gets one only if the booked record is still
missing 50 ms after the acknowledgement.
