# Choosing schedules

This page describes the planner of releases 0.1.0 to 0.3.0. [Solving standing flows together](standing-plan.md) replaced it.

Schedules must admit a forecast under the *online* planner, whose budgets depend on the order of requests. An optimal offline
assignment would prove nothing about that. So a closed-form estimate is followed by replays through the planner's own search, in
which links grow wherever a flow or a repair does not fit. The sections are in the order of the work: "Less cover" revises
release 0.1.0, and "Fewer slots" revises 0.2.0.

## The estimate

A link that clears a burst `B` within `b` needs the rate `B / b`, and the sum along a path is least for `b` proportional to `√B`.
The first version gave 94 Gbit/s of leased cover on a 400-relay grid, with 949 Mbit/s on a link of 22 flows. Raising the budgets of
links that exceeded their capacity starved the other links, which then exceeded theirs. A floor of 1 ms on budgets, half the
iterations and better balanced route pairs, changed together, gave 26 Gbit/s.

| Factor on the estimate | Cover without failure headroom | Links that had to grow |
|---|---|---|
| 1.4 | 25.8 Gbit/s | 0 |
| 1.1 | 20.3 | 0 |
| 0.8 | 14.9 | 1 |
| 0.5 | 13.3 after one round, still growing | 222 |

The factor is 1. Links sized tighter would grow again for reordering and for failures, and each round costs seconds. Failure headroom
is the expensive part: it took that grid from 20 to 34 Gbit/s. It does not fully converge, because new flows move onto links that grew
for repairs. Sizing it analytically is untried and is the likeliest way to cheaper schedules.

## Order

The demo refused 1 or 2 of 45 trips that the plan had admitted: real opens overlap, so their order differs. In 144 shuffled replays
of 18- and 24-relay grids:

| Fullest link allowed | Refusals | Cover at 24 relays |
|---|---|---|
| 100% | 5 | 779 Mbit/s |
| 80% | 1 | 797 |
| 65% | 0 | 814 |

The limit is 70%, between the last two; that value itself was not replayed.

## Speed

A plan for 34,000 flows took 32 to 40 s on 32 cores, and 19 to 24 s after these changes (on a grid that had meanwhile gained a third
plane, and measured only together). One relay with over 5,000 flows made a serial tail of 5 s in every round, and there were six rounds.

- A repair tightens the survivor before it tries a constrained search, which mostly failed at its work limit.
- When growth breaks a few bounds, only those flows are placed again.
- The search for upgrades continues from the plan's schedules.
- A booking computes its staircase once.

A second pass started from an 18,000-flow grid that took 114 s of CPU on a loaded machine, and ended at 39 s. Most of it was six
replays of all relay failures.

| Change | Effect on that grid |
|---|---|
| A repair makes no second search by price | a later replay of failures takes 10 s of CPU instead of 16; cover 85.2 Gbit/s instead of 85.1 |
| The search for upgrades fails only the relays whose gap is due to capacity | 2 s instead of 15 |
| Failures are not replayed for schedules that refuse a flow and may be replaced | one replay less |
| Reference paths respect the deadline (next section) | no second choice of periods: 69 s become 39, and cover falls to 68 Gbit/s |

On an idle machine, two newly generated grids went from 5.2–6.2 s to 3.8–5.0 s, with 4% more and 1% less cover. Under a cap of
4,000 cells a second, three quarters of a 400-relay forecast are refused, and one replay of the setups takes 30 s of CPU. It was
repeated whenever growth broke one bound, at least eight times in all. A saturated replay is no longer repeated.

## Trips with almost no slack

A plan refused 12 trips for their deadline and admitted every other flow. Periods come from reference paths, and these ignored
the deadline: a pair with an overlong second route was dropped, so the links of the feasible pair kept long periods. Passing the
deadline to the search doubled the refusals, because the reference network had the smallest cells, which need several periods
for one record. With 512-byte cells the search found a 12-hop route with 0.26 ms a hop, too little once slots grow. It now tries
deadlines shorter by 1/8, 1/16 and 1/32 first, finds 11 hops with 0.48 ms each, and the plan admits all 1,000 trips. Shorter
periods are also tried whenever they would meet a refused trip's deadline, even if the previous step gained nothing.

## Periods under a cell rate cap

The first rule lengthened all links without trips, up to 8 ms, before it touched one with a trip. A smooth cost, in which a trip counts
as 100 other flows, admitted 1,058 instead of 985 of 1,080 alarms at 4,000 cells a second. At 2,500 it admitted 52 more alarms and 114
fewer control flows. Both rules admitted every trip.

## Less cover

Unless another is named, figures are Gbit/s between sites on one 400-relay grid (seed 11), where release 0.1.0 planned 30.1.

The `√B` rule was wrong for a tree. A byte with the budget `b` takes the rate `1 / b` on a hub as on a leaf, so equal budgets are
cheapest, and only hops inside sites, which cost no lease, should get less. The estimate now sums EDF demand that way, over the
working paths plus the replacement paths of each relay failure.

| Step, each on top of the last | Cover |
|---|---|
| The new estimate, with the old periods | 30.6 |
| Periods that also suit replacement paths | 20.7 |
| Budgets rounded to periods in the estimate, cost-aware growth, shorter periods on busy leased links (2.2 by themselves) | 17.4 |
| Larger budgets inside sites, which cut their cover from 49 to 38; links filled to 80%; growth by a sixth | 18.6 |
| Links of tight trips filled to 60% | 20.4 |

The guess was that the estimate mattered most. It was the periods: an 8-hop trip's replacement has 10 hops and 0.8 ms for each, of
which a 0.5 ms period and its serialization leave almost nothing, so links grew to shorten the rest. Shorter periods also cut the
trips that no repair restores from 687 to 196. They double the slots a second. Held-out grids gained 15 to 31%, against 32% here.

| Tried and dropped | Result |
|---|---|
| Resize each link to its peak utilization after a replay | 21.1, 22.4, 23.4 in successive rounds, against 20.7 |
| Grow a link as soon as it passes a utilization, before any detour | 25.9 against 20.7 |
| Fail relays in sequence, so that later failures reuse growth | 16.9 against 17.4, on one thread |
| The same from 55% of the estimate | 18.8 |
| Reference repairs that avoid the failed route's links | the estimate falls 8%, the result 0.5% |
| A second estimate on the first one's schedules | no gain |
| Repairs search by price too | 2 to 5% less, for 40% more CPU |

Utilization is a poor signal, because the planner hands out short budgets wherever there is room. Without growth or failures, three
shapes of the estimate under two prices all refused over 2,000 flows at about 8.5 Gbit/s, and 50 to 700 at about 10. So the shape
matters little. The lower bound of about 2.3 is far below that, and how much of the gap a better planner could close is not known.

**A regression.** The 80% limit was tuned on 400 relays, where failure headroom leaves room for any order. Grids of two planes have
little. In 480 shuffled replays of 48 grids of 18 and 24 relays:

| Fill limit | Refused trips | Mean cover, Mbit/s |
|---|---|---|
| 80% | 28 | 593 |
| 80%, trips counted twice in the estimate | 23 | 603 |
| 70% | 4 | 663 |
| 65% on the links of tight trips | 3 | 708 |
| 60% on those links (chosen) | 0 | 772 |

A refused trip is a missed trip, so small grids give up their gain in cover.

## Every repair, on the final schedules

Release 0.1.0 sampled long runs of failing repairs, and checked no repair again after the last growth. A replay now stores its
repairs. The next books them again and searches only for those whose bound growth has broken, in a third of the time, so replays
can repeat until nothing grows. Replays of small grids use one thread: waking 32 for batches of 41 flows took 6.3 s of CPU, not 0.6.

Under a cap of 4,000 cells a second, planning takes a quarter of the time but admits 3% fewer flows on 3% less cover. The cause of
that loss was not traced.

## Fewer slots, and headroom that does not ratchet

Release 0.2.0 gave a link the period that its tightest path wanted on every hop, and a shorter one wherever slots were full, also
inside sites. On one virtual machine a pacer spends about 50 µs on a wake-up and 13 µs on each link's slot. The period is now a
trade: a path's leased cover is about `bytes × leased hops² / slack`, each period takes from that slack, and links are lengthened
in the order of their gain while the saved slots are worth more. Figures are means of two 400-relay grids (seeds 11 and 12).

| Periods | Cover, Gbit/s | Slots a second | Wake-ups a second |
|---|---|---|---|
| 0.2.0 | 20.6 | 2.67 million | 851,000 |
| 0.2.0 with `--min-period-us 500` | 21.3 | 2.01 million | 590,000 |
| A slot is worth 1,000 bits, with the new headroom | 18.5 | 1.89 million | 563,000 |
| 3,000 bits (2,000 was chosen) | 18.8 | 1.61 million | 508,000 |

The periods by themselves left the estimate where it was (17.0 against 17.1), so the saved cover is due to the headroom. Logging
the cover after each stage showed that the fill limit was a ratchet. Without failure headroom, seed 11 fitted into 9.4 Gbit/s. Growing
to 80% gave 12.7; the next replay filled the new room with shorter budgets, which gave 14.7 and then 15.9, where the rounds ran out.
The limit is replaced by replays in random orders, with some flows requested twice, in which a link grows only if a flow does not fit.

That alone refused trips in other orders, because alarms took the short windows that a long trip needs. The cause is in the planner's
price, so windows below 4 ms now count as up to 0.3 fuller. In 480 shuffled replays of 24 grids of 18 and 24 relays:

| Headroom | Refused trips | Mean cover, Mbit/s |
|---|---|---|
| Fill limits (240 replays) | 1 | 660 |
| Random orders | 11 | 600 |
| The same with a surcharge of 0.3 below 4 ms (chosen) | 0 | 610 |
| 0.6 below 6 ms | 0 | 590, but 3% more at 400 relays |
| The price's power of 8 in place of 16 | 0 | 610 |

The power of 8 with a surcharge of 0.4 was chosen first. It left so much room on one simulator seed that the planted lack of spacing
no longer overbooked a link there, and it took about as much cover, so the power stayed. Requesting half of all trips twice gave a
forecast of only trips over half more cover than its lower bound; only tight trips are now. On 48 further small grids, 480 replays refused none.

The held-out grids of seeds 1 and 2 went from 30.7 and 23.2 to 29.0 and 19.7 Gbit/s, with a third fewer slots. That includes 1% for
the larger margin of trips. Without failure headroom, seed 1 went from 20.2 to 14.5.

Starting from 80% of the estimate ended at the same cover (18.7 against 18.8), in 50% more time.

## The trips that no repair restores

The 353 to 539 unrestored trip flows had looked like a flaw of the sizing. Most are not: on seeds 11 and 12, all 196 and 386 of
them are refused on idle links with the shortest period too. Without the failed relay, the fixed delays of any second route exceed
40 ms. The `check_plan` example now counts them apart. On the held-out seeds 1 and 2, it leaves 192 of 548 and 18 of 370 that idle gigabit
links would restore. The time to serialize their larger slots is the suspected cause; it was not traced.

## A better lower bound

The bound for any routes was a tenth of the plan. A stronger one took the dual of the whole problem: weights on each link's
windows, the exact cheapest path and budgets for each flow by dynamic programming, and 40 multiplicative updates. It reached 2.68
Gbit/s against 2.10, for 4 s and 300 lines, and was dropped. It still had to ignore failures, most of the disjointness and the later
records of a burst. The summary now adds a simple bound for the plan's own routes and repairs instead.

## Capped plans

Under a cap of 4,000 cells a second, the two further replays with shorter periods ran on almost the same periods (6% shorter along
the paths). Skipping them, with the cheaper failing repairs of [route search](route-search.md#cheaper-refusals), took the CPU time from
71 to 42 s, and admitted 5,910 flows instead of 5,913.

Alternating with 0.2.0 on 12 cores, the capped plan of 34,000 flows took 7.5 to 8.6 s against 8.2 to 9.6. **Uncapped plans were slower**:
6.5 to 7.1 s against 4.5 for 18,000 flows, and 16 to 17 s against 7.3 to 8.2 for 34,000. Only the old build had link-time optimization.
How much of the loss is due to that, and how much to the added replays, was not measured.
