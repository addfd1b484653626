# Spare copies

## Problem

Two booked routes lose a trip when each meets a failure or a long stall. In the simulator, every sampled failure of one element on each
route cost trips (8 of 8). Most of the cover is padding, so further copies cost no bandwidth. The questions were where to send them, and
how to keep them from harming booked records.

## Method

Both workloads are in `flatwire-sim`, `tests/simulated_faults/copies/`, and run in virtual time.

- **Stalls.** 9 sites of 3 relays, 12 flows of 8 hops, 22,799 trips, 1% cell loss. On 27 virtual machines with two cores, a sleeping
  real-time thread woke over 1 ms late 9.1 times a second: 71% for 1 to 2 ms, 26% for 2 to 4, and at most 20 ms. No cell was lost. Under
  those stalls two routes miss nothing (p99.99 15.8 ms; 12.8 with copies). So the test keeps their rate and multiplies their durations by 7;
  with 6, two routes missed 74 trips. The stalls are independent between hosts, and clients do not stall.
- **Double failures.** A generated grid of 40 relays with its planned schedules, and 100 trip flows at the storm's 10 trips a second.
  A trial fails one relay or link of each route of a random flow, at the same instant. It counts as failed if any flow that still has an
  admissible path misses a trip in the next 350 ms. Pairs that leave every flow a route are not sampled, so this is stricter than
  counting all pairs.

## Three strategies

Commit f0c230e holds all three, selected by `FLATWIRE_COPIES`. In each, an ingress seals one copy for the partner route's egress.

| | Booked only | Third route | Cross-copies | Flood (kept) |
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
four queue insertions for the first. Its CPU time on a real host was not measured.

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
and the failed trials were mostly those that left one thin link at a site. No queue discipline ended the misses, and at the storm's rate the same trials cost nothing. The test now
uses the storm's rate; `FLATWIRE_TRIP_INTERVAL_MS=0` restores the peak.
At the peak, the flood as kept still fails 4 of 24 trials, and misses 4 of 10,238 trips where the booked routes miss 255.

On a grid of 100 relays at the storm's rate, 2 of 48 trials cost a trip (`FLATWIRE_SEED=100 FLATWIRE_RELAY_COUNT=100 FLATWIRE_RUN_COUNT=6`).
They lost three single trips, 200 to 300 ms after the failure. The two that I traced were accepted on 8-hop flows that were `down` with no
repair, whose other trips arrived. That suggests a shortage of padding on the one remaining plane, which is not confirmed.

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
