# The deadline-limited flood of trips and alarms

**Problem.** With routed [spare copies](spare-copies.md), 8-hop trips on contended hosts miss about as often as the floor's two routes. Three cross-copied planes miss 10 to 100 times less.
The target is twice that floor at 35.5 ms, with the same client stalls. About 1% of double failures also cost trips although a path remained ([K26](bugs/K26-double-failures.md)).

**Decision.** Each ingress seals one copy of a trip for both homes. Relays flood it in the padding, and it also keeps one routed path for failures that cut the flood. Alarms are flooded below trips.
[The wire format](../crates/core/flatwire-proto/src/wire_format.md#spare-copies) has the rules. A [prototype](#the-prototype) chose the subgraph.

## Results

```sh
benchmarks/grids.py ladder grid --duration-s 45
flatwire lab simulate grid --min-period-us 1000 --host-traces recording --output-directory out
```

Each entry is one deterministic run of 13,200 trips on the same commit, with the flood on or off. I tuned on the given recording, and looked at c1 and c2. The floors include clients, at 35.5 ms.

| Recording | Floor, two routes | Routed copies alone | With the flood | Target | Median, ms: routed / flood / three-plane floor |
|---|---|---|---|---|---|
| Given | 1,515 | 1,548 | 258 (seed 1: 262) | 250 | 27.3 / 24.5 / 22.2 |
| `contended-a` | 206 | 244 | **101** | 157 | 22.3 / 19.9 / 17.4 |
| `contended-b` | 6.2 | 16 | 10 | 3.1 | 17.0 / 16.2 / 14.1 |
| c1 | 38 | 30 | **27** | 47 | 14.3 / 14.1 / 12.3 |
| c2 | 0 | 0 | **0** | 0 | 14.7 / 14.5 / 12.4 |
| c3; c4; c5 | 0.6; 0.1; 0.4 | 0 | **0** | 0 | 15.5 / 15.2 / 13.2; 15.5 / 15.2 / 13.0; 15.3 / 15.1 / 13.4 |
| c6 | 3.0 | 2 | **0** | 0 | 15.5 / 15.0 / 13.2 |

The target is missed on two of nine, and the median is 1.7 to 2.5 ms above the floor's. The two `contended` recordings are short excerpts, which a run repeats. c2 to c6 are too calm to tell the designs apart.

## One copy for two homes

| Option | Bytes of a 96-byte trip's record | Outcome |
|---|---|---|
| A copy for each home | 2 × 143 | The prototype missed 4.3% against 3.6%, and failed double-failure trials |
| A key that the ingress sends to both homes | 143 | Not built. It needs its own distribution, acknowledgement and replacement after any of three restarts, and each home can forge for the other |
| A one-time key that the first home derives and the second unwraps | 162 | Not built. The second home can change the payload for the first |
| **A one-time key, wrapped for each** | 178 | No new state. It works as soon as the pairwise keys do |

The mask of each wrapped key is a MAC of the ciphertext, so it is also that home's authentication. Two tags and a key take 48 bytes in any such scheme. The price is queueing on thin links:
the first version missed 4.1% on the given recording, where the prototype with its constant key missed 3.7%. The construction has tests, but no independent review.

## The flood does not replace the path

I first built the flood alone, with a routed copy only while a flow is down. It passed 24 trials, but a fixed subgraph cannot go around a ring: the graph model of [spare copies](spare-copies.md) has it cut in
0.4 to 0.6% of the cases. So the two share one record. The ingress's copy carries a path, and each relay that it reaches floods it, also on a detour. That costs no second seal.

The path's detours then compete with the flood. The flood already passes short stalls, so a link now counts as blocked 4 ms later. These runs preceded the tighter [ages](message-ages.md).

| Given recording, 13,200 trips | Missed | Copies received for each trip |
|---|---|---|
| Routed copies alone | 1,706 | 60 |
| Flood and path, with detours after 1 ms as before | 627 | 113 |
| After 3 ms | 588 | 90 |
| **After 5 ms** | **567** | 81 |
| After 9 ms; after 31 ms | 563; 557 | 75; 72 |
| The flood without a path | 525 | 64 |

| Tried | Result |
|---|---|
| A detour of 1 hop; of 3 | 907 and 539 missed, against 536. The prototype's 1 sufficed because its limit counted from the farther egress |
| Short paths first in a link's queue | 540 against 536 |
| The flood before control records | 538 against 536 |
| No flooded copy on a link that has the routed one queued (kept) | 382 against 385, with 2% fewer copies |
| Links within a site at 268 bytes each 1 ms, not 508 each 2 ms; at 384; at 508; at 1,000 each 2 ms | 524; 463; 463; 534, against 567. The plan now gives them room for copies |

## The limit

The plan cannot limit the flood, since it does not know the online flows, so each link admits its own share. The limits hold for any load.

| Resource | Limit |
|---|---|
| Booked and control records | A flooded copy replaces only padding. A test compares their arrival times with and without an overloaded flood |
| A link's queue | 12 ms of its payload. Without that, an overloaded link would send only copies that are about to expire |
| The pacer's window | A cell brings at most 8 copies. Each is queued on at most 4 links for each egress, found by a table lookup |
| The tables | Two searches for each port, on the event loop, at each network version: 0.17 ms a port at 400 relays and 0.35 ms at 1,000 |
| The two ends | A trip costs one seal at each ingress, as before. Alarms have a token bucket at each end |

| `copy_cost`, on an idle EPYC core | Receive | Fill | Egress |
|---|---|---|---|
| A routed trip | 0.25 µs | 0.07 µs | 0.19 µs |
| A trip that a relay floods on 4 links | 0.76 µs | 0.36 µs | 0.68 µs for its 4 copies |

So a full cell of copies adds up to 6 µs to a read, and about 0.7 µs to each link's fill. On real processes (18 relays, seed 7303, a storm with a crash, 3 alternating runs) the relays took 4.77 to 4.79 cores without the flood, and 4.80 to 4.87 with it.
The worst link's p99 schedule error in the storm was 0.20 to 0.23 ms in both. One run with the flood had 9 of 16,801 cells over 1 ms late, which I did not trace; the other five had none. No run missed a trip, and each missed the same 86 alarms. I did not repeat the leak test.

In simulated storms with `--crash-leader` on 100 relays (seeds 7302 and 7304), the flood changed no class's misses, and raised no p99 latency, of messages or setups. Relays received 7 times as many copies.

## Double failures

The flood alone did not help. In 576 trials on 24 new grids of 100 relays, routed copies failed 6, and the flood with its path also 6. All missed trips of the latter were sent within 108 ms of the failures.

**Wrong guess:** that the copies ran into dead ends. I traced two trials. In both, two relays of adjacent sites had failed, and the copies of all trips on their two planes changed to the third over one link of 240 or 305 bytes a millisecond.
Its queue grew to 33 ms, and then every copy was late. Half of them belonged to flows that still had a route, many trips were queued twice, and parallel links had room.

| Rule for a link with a backlog | Missed trips in four of those failures |
|---|---|
| None | 3, 8, 0, 2 |
| A fragment's second copy goes last | 0, 4, 3, 1 |
| A copy behind 6 ms also takes another path | 0, 2, 0, 9 |
| **Both** (kept, with 8 ms) | 0, 1, 0, 1 |

The first rule replaces the fixed priorities of a trip's first and second copy. `FLATWIRE_ADJACENT_SITES=1` draws only such pairs, with every flow at its peak rate.

| 256 trials of that kind, on 8 new grids of 100 relays | Failed trials | Missed trips |
|---|---|---|
| Neither the flood nor those rules | 18 | 452 |
| The flood | 21 | 254 |
| **The flood and both rules** | **3** | **6** |

After the plan gave the links within a site room for copies, the same seeds failed 1 trial with 6 trips. Without the priority of flows that are down, that trial cost 14. The remaining misses were sent 99 to 122 ms after the failures, when the link state changes; I did not trace them.

On 7 new grids of 400 relays (seeds 23000 to 23060), with any pair of failures, 1 of 224 trials cost trips: four that were sent within 6 ms of the crashes. I did not trace them.

The ladder with crashes of `s2-r0` and `s6-r1` misses and rejects none of 13,200 trips. [An earlier change](missed-trips.md#two-crashes) had already made an ingress without a route accept them.

## Alarms

I added 12 alarm flows to the ladder, at half the trips' rate.

| | Given recording: alarms missed of 6,600 | Trips missed of 13,200 | c1: alarms |
|---|---|---|---|
| Two booked routes | 1,265 | 352 | 12 |
| Flooded and routed, in the trips' flood rank | 248 | 376 | 7 |
| **Only flooded, in a lower rank** | **272** | **349** | not run |

That is still 4% on the given recording, against a target of 0.1%. The three-plane floor misses 0.33% there at 40 ms. The limits at the two ends mean that a burst of thousands of alarms is mostly not flooded.

## The relay's own latency

The 1.4 ms that the prototype left untraced is mostly the time from a pacer's read to its send, which the floor does not have. The simulator draws it from 0 to 250 µs on each of about nine hops.
These runs preceded the plan's room for copies.

| Without | Given: median, ms | Missed | c2: median, ms |
|---|---|---|---|
| Nothing | 25.09 | 332 | 14.57 |
| The time from read to send | 23.88 | 216 | 13.55 |
| The event loop's delay and stalls | 24.59 | 300 | 14.27 |
| The 2 ms periods within a site (384 bytes each 1 ms) | 24.55 | 261 | 14.49 |
| All three | 22.75 | 164 | 13.17 |
| The three-plane floor | 22.2 | 125 at 35.5 ms | 12.4 |

Each 10 µs of a pacer's guard and gaps thus costs about 0.09 ms over 8 hops, and 3% more misses on the given recording. They [hide the load](pacer-masking.md), so I did not shorten them, and did not measure the real pacer's value against the model's.
Stalls at the two ends remain too: on c1 the three-plane floor with its clients misses 24 trips, and the flood only lowers 30 misses to 27.

## The prototype

Commit 54897482 has it as `journal/deadline-flood.patch`, in which `FLATWIRE_FLOOD` selects the variants. Its shared key is an insecure constant. The rest of this page describes it, on the ages of release 0.9.0.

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

### What each step gains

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

### All recordings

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

### Who discards the rest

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
  (`FLATWIRE_IDEAL_EVENT_LOOP=1`), one flood misses 3.0% and on a1 0.40%. Without both it misses 2.5%. The other 1.4 ms is [traced above](#the-relays-own-latency).

### Storms and double failures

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

### What failed

- **More copies.** Four separate floods miss more than two, and routed copies beside the flood more than the flood alone. I attribute that to queueing: a link within a site sends three copies each 2 ms, and trips come in bursts.
  Two floods, and one flood with `routed`, also failed double-failure trials that routed copies pass.
- **Copies to both homes** gain little until the two ingresses' copies merge.
- **The copy's age excess.** I expected a lost trip to cost its successor. Without the hops' allowances, routed copies missed exactly as many trips, and one flood 3 fewer of 470.
- **A stricter deadline test and a backlog limit** changed nothing. The hop limit, not the deadline, is what limits the flood.
- **The precedence of trips' copies over control records** slows setups and repairs once those copies are flooded. It gained nothing in 32 trials. Routed copies [needed it](spare-copies.md#detours), in hundreds of trials.

## A compromised relay and the flood

A transit relay holds no key, so it merges the copies of two ingresses by their headers. A compromised relay that sees one header can therefore send the flow's next ones ahead of time, and
the relays around it then flood no true copy. In 0.9.0 it could already suppress every spare copy of such a flow, by false booked records at the egress, so no further message is at risk.
But the flood shows the header to more relays: those of its subgraph, not of two paths. Booked routes and every promise are unaffected. No repair was built:

| Option | Why not |
|---|---|
| Merge only equal seals | The two ingresses' copies no longer merge. In the prototype that was 226 copies a trip against 112, and 5.7% missed against 4.4% |
| Flood again when one ingress shows two seals of a fragment | The false copy names the other ingress |
| A signature that transit relays check | About 50 µs for each copy and relay, in a window that has 0.76 |
| Flood the first copy from each neighbor | The relay behind a neighbor passes the false copy on first, so only the attacker's own neighbors gain |
