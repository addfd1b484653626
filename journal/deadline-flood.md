# The deadline-limited flood of trips

**Problem.** With routed [spare copies](spare-copies.md), 8-hop trips on contended hosts miss about as often as the floor's two routes. Three cross-copied planes miss 10 to 100 times less.
The target is twice that floor at 35.5 ms, with the same client stalls.

**Result.** On the same recordings the flood never missed more than routed copies, and on the four most contended ones 2.8 to 7 times less. **It meets the target on only 4 of 11 recordings.**
The rest is overstated ages and stalls at the two ends, which no further path removes.

**None of this is in the product.** `deadline-flood.patch` applies to 8aa5428a, and `FLATWIRE_FLOOD` selects its variants. Its shared key is an **insecure stand-in**: a constant, without a replay
filter. It gives the right record sizes and deliveries, and must never ship.

## The prototype

A flooded copy has no path. It carries up to two egresses and a hop limit, which is the ingress's distance to the farther egress plus a detour. That takes 3 bytes.
A relay queues the first copy of a fragment on each link for which both tests hold:

- **Subgraph.** Its own distance from the ingress, plus the hops over that link to an egress without returning, is within the hop limit. The first copy's path does not matter, so a plan can compute each link's load.
- **Deadline.** The copy's age plus the least latency over that link is below the age limit. A queued copy expires by the same test.

Copies use today's copy stream, so they take no booked capacity. The egress and the receiver treat them as provisional, as today.

| Switch | Meaning |
|---|---|
| `flood=N` | Flood with a detour of N hops, in place of routing |
| `both_homes` | Each ingress seals a copy for each egress: four copies, not two |
| `merge` | The copies of the two ingresses for the same egresses are duplicates |
| `shared_key` | One copy serves both egresses. With `merge`, a link direction carries a trip at most once |
| `cancel` | A link drops a queued copy that its neighbor has sent meanwhile |
| `full_age` | The age limit is the bound, not the bound less 2 ms |
| `priority=N` | The flood's priority in a link's queue. With 2 it replaces only padding, and never precedes a control record |

Below, **one flood** is `flood=2,shared_key,merge,cancel,full_age,priority=1`. **Two floods** is `flood=2,both_homes,merge,cancel,full_age`, which needs no new key.

```sh
benchmarks/grids.py ladder grid --duration-s 45
FLATWIRE_FLOOD=flood=2,shared_key,merge,cancel,full_age,priority=1 flatwire lab simulate grid --min-period-us 1000 --host-traces recording --output-directory out
```

## What each step gains

Each entry is one deterministic run of 13,200 trips with seed 0. On the given recording, seed 1 gave 13.0% for routed copies and 3.5% for one flood.
No ladder run had a duplicate, stale or reordered delivery, or an age below the true one.

| Missed trips, % | Given | a1 | Copies received for each trip (given) |
|---|---|---|---|
| **Routed copies, as shipped** | **13.1** | **1.42** | 56 |
| Only `both_homes` | 12.7 | 1.25 | 105 |
| Only `full_age` | 12.9 | 1.42 | 60 |
| Only `no_excess`: a copy's age excess omits each hop's allowance | 13.1 | 1.42 | 56 |
| Only `flood=2` | 5.2 | 0.59 | 134 |
| `flood=2,cancel` | 5.1 | | 123 |
| `flood=2,both_homes` | 5.7 | | 226 |
| `flood=2,both_homes,merge,cancel` | 4.4 | 0.52 | 112 |
| **Two floods**, which adds `full_age` | **4.3** | **0.52** | 113 |
| One flood without `full_age` | 3.7 | 0.48 | 64 |
| **One flood** | **3.6** | **0.48** | 64 |
| Target | 1.9 | 0.36 | |

| One flood, with one change | Given, % | Copies |
|---|---|---|
| A detour of 0; 1 | 12.3; 3.6 | 25; 58 |
| `priority=2` | 3.6 | 64 |
| `routed`: also today's routed copies, with their detours | 4.0 | 116 |
| `no_excess`, which is unsound on a path longer than the booked one | 3.5 | 64 |
| `younger`: the egress also passes on a duplicate that is overstated by 0.25 ms less | 3.5 | 64 |
| `hop_us=1000`: the deadline test adds 1 ms for each remaining hop | 3.6 | 64 |
| `backlog_us=4000`: no copy for a link with 4 ms of copies queued | 3.6 | 64 |
| Links within a site send 268 bytes each 1 ms, not 508 each 2 ms: the same payload | 3.2 | 66 |
| They send 508 bytes each 1 ms: 31% more cell bytes in all. Routed copies then miss 11.9%. On a1: 0.45% | 2.8 | 65 |
| They send 1,400 bytes each 1 ms, with `younger` and `no_excess` | 2.7 | 66 |

| Copies for each trip on the given recording | Link between sites, mean | Link within a site, mean | Busiest such link's payload | Busiest relay |
|---|---|---|---|---|
| Routed | 0.77 | 0.36 | 12% | 3.0 |
| `flood=2` | 1.10 | 1.50 | 35% | 6.4 |
| Two floods | 1.03 | 1.18 | 30% | 5.4 |
| One flood | 0.53 | 0.71 | 17% | 3.1 |

A link here is one direction, and half of the trips go each way. On quiet hosts routed copies fall to 26 for each trip, while one flood stays at 63.

## All recordings

I chose the variants on the given recording and a1, and then ran the others once. Entries are missed trips of 13,200. The floors include clients, at 35.5 ms.

| Recording | Slots over 1 ms late | Floor, two routes | Routed | Two floods | One flood | Target | Median, ms: routed / one flood / three-plane floor |
|---|---|---|---|---|---|---|---|
| Given | 8.5% | 1,515 | 1,730 | 569 | 470 | 250 | 26.8 / 24.6 / 22.2 |
| a1 | 4.9% | 212 | 188 | 68 | 63 | 47 | 21.6 / 19.1 / 16.5 |
| a2 | 3.9% | 127 | 17 | 6 | **6** | 6.3 | 17.3 / 16.1 / 13.8 |
| a3 | 4.4% | 84 | 42 | 6 | 6 | 3.2 | 20.2 / 18.2 / 16.0 |
| b1 | 2.0% | 4.8 | 6 | 6 | 6 | 5.0 | 15.8 / 15.2 / 12.9 |
| b2 | 1.2% | 0.3 | 1 | 1 | 1 | 0.1 | 14.8 / 14.7 / 12.9 |
| b3 | 2.5% | 13 | 18 | 15 | **15** | 18 | 17.1 / 16.6 / 14.4 |
| b4 | 3.1% | 43 | 16 | 12 | 11 | 6.9 | 16.8 / 16.2 / 13.7 |
| b5 | 1.6% | 0.6 | 0 | 0 | **0** | 0 | 15.3 / 15.0 / 12.9 |
| b6 | 2.7% | 5.3 | 1 | 0 | **0** | 0 | 16.6 / 16.3 / 14.0 |
| b7 | 1.6% | 13 | 25 | 25 | 25 | 24 | 15.6 / 15.4 / 13.3 |

The small counts are weak evidence: the misses of a2, a3, b1 and b2 are one episode each, and those of b3, b4 and b7 four or five. On the seven calmer b recordings the flood gains little, 67 against 58.

## Who discards the rest

| | Transit | Egress | Client path | Receiver |
|---|---|---|---|---|
| Given, routed | 342 | 447 | 151 | 790 |
| Given, one flood | 43 | 73 | 72 | 282 |
| a1, routed | 21 | 20 | 29 | 118 |
| a1, one flood | 4 | 5 | 9 | 45 |
| The other nine, one flood | 7 | 9 | 25 | 29 |

- **Overstated ages.** Three quarters of the misses on the given recording and a1 were discarded although in time. Deliveries are overstated by 5.1 and 4.2 ms at the median, with or without the flood.
  With 1 ms periods within a site, the receiver read every trip that it discarded after 33 ms or more, and only 42 of those 274 followed a missed predecessor.
- **The two ends.** Of the other nine recordings' 70 misses, 41 took over 10 ms from the egress to the receiver, and 23 over 10 ms to the ingress. Some did both.
- **The relay's own time.** The median is 2.4 ms above the floor's on the given recording. The 2 ms periods within a site cost 0.5 ms. So does the egress's event loop: without its delay and stalls
  (`FLATWIRE_IDEAL_EVENT_LOOP=1`), one flood misses 3.0% and on a1 0.40%. Without both it misses 2.5%. I did not trace the other 1.4 ms.

## Storms and double failures

The storms are `lab generate --crash-leader` on hosts that do not stall. No variant missed a trip, or changed the alarms' misses or p99. The double failures are 32 trials of
`double_failures_that_leave_an_admissible_path_cost_no_trip`, on 40 relays at the peak rate.

| 100 relays, seed 62, 5 s | Copies for each trip | Setup p99, ms | Restoration of control flows, p50, ms | Missed control messages of 2,357 | Failed double-failure trials |
|---|---|---|---|---|---|
| Routed | 9 | 279 | 411 | 62 | 0 |
| `flood=2` | 162 | 347 | 608 | 70 | |
| Two floods | 112 | 339 | 517 | 66 | **2** |
| One flood | 71 | 311 | 507 | 66 | 0 |
| With `backlog_us=4000` | 71 | 311 | 507 | 66 | |
| With `routed` | 45, with a detour of 1 | 279 | 429 | 62 | **1**, with a detour of 2 |
| With `min_hops=5`: shorter flows keep routed copies | 39 | 302 | 449 | 65 | 0 |
| **With `priority=2`** | 71 | 271 | 397 | 61 | 0 |

On 400 relays (seed 63, 4 s), one flood at priority 2 took 106 copies for each trip, or 75 with `min_hops=5`, against 9. The other classes' misses differed by at most one message, and their
p99, the setups and the restorations by at most 1 ms.

On 24 relays (seed 61, 10 s), four variants had the same misses in every class, with 7 to 43 copies for each trip. With the given recording that grid missed 253 of 2,590 trips with routed copies, 228 with
`flood=2`, 195 with `flood=1` and `routed`, and 193 with one flood. That comparison is poor: its links declare far less latency than the recording has, so in all four runs flows went down and the audit failed P2 and P4 too.

CPU time was not measured. At the [0.23 µs](spare-copies.md#cpu-time) of a routed copy, 106 copies take 24 µs over all relays. A first copy also tests each port.

## What failed

- **More copies.** Four separate floods miss more than two, and routed copies beside the flood more than the flood alone. I attribute that to queueing: a link within a site sends three copies each 2 ms, and trips come in bursts.
  Two floods, and one flood with `routed`, also failed double-failure trials that routed copies pass.
- **Copies to both homes** gain little until the two ingresses' copies merge.
- **The copy's age excess.** I expected a lost trip to cost its successor. Without the hops' allowances, routed copies missed exactly as many trips, and one flood 3 fewer of 470.
- **A stricter deadline test and a backlog limit** changed nothing. The hop limit, not the deadline, is what limits the flood.
- **The precedence of trips' copies over control records** slows setups and repairs once those copies are flooded. It gained nothing in 32 trials. Routed copies [needed it](spare-copies.md#detours), in hundreds of trials.

## Recommended design

**One flood with a detour of 2, at priority 2, in place of the routed copies of a trip.** It needs about as many copies as routing does on contended hosts, and up to eleven times as many in a storm on quiet ones.
Do not ship two floods as an interim step. Routed copies stay for the other classes, and for flows whose flood the plan cannot afford. The target also needs [tighter ages](message-ages.md).

What remains to build:

1. **A key that both homes share.** An ingress could send one key to both homes over its existing sessions, with its own nonces and replay filter. It must be replaced when any of the three restarts, and each home can then forge
   a copy for the other. Until both have the key, and for a message that names one home, a copy has one egress.
2. **The hop limit from the plan.** The prototype uses a constant detour, so nothing yet limits a flood to the padding and the CPU. Sum each link's and relay's copies at the storm's rate, and lower the detour of the flows with the most slack first.
   `min_hops=5` is a crude form of that. It has a flaw: its routed copy reaches one egress, while the ingress counts both.
3. **The pacer's limits.** The distance tables take two searches for each port, inside `set_network`; compute them outside the pacer. Limit the ports that one copy tests, and the copies that one slot cancels.
   The flood key adds a seventh cache line to each stored record. Then measure the window's time and repeat the leak test.
4. **Periods of 1 ms on the links that only floods use,** if the hosts can afford the slots. The plan does not know that these links carry trips.
5. **Tests.** The patch adds none. Without switches, the tests of `flatwire-proto` and `flatwire-edge` pass. Run some hundreds of double failures at 100 and 400 relays, the sweep and K26. A fixed subgraph cannot take the detours of 6 or 7 extra hops that routed copies have needed,
   and at priority 2 repairs can take all padding. The recordings other than the given one ran only at priority 1. Nothing ran on real processes.
