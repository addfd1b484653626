# Flows per leased megabit

Cover is paid for around the clock, so the question is how many protected 40 ms flows a given cover admits. The targets were 6
times FIFO, 3 times WFQ and 85% of a yardstick. The results are 2.84, 2.77 and 86.9%. Release 0.2.0 had 2.78, 2.71 and 85.0%,
and 0.1.0 had 2.73, 2.65 and 83.5%.

Ratios of 3.09, 2.92 and 82% were published first, with 5,160 flows. The same search code later admitted 5,866, so those figures
probably came from a build whose generator still had two planes. The baselines' counts rose more than flatwire's.

## Each lever by itself

`flatwire bench capacity --variations` in release 0.1.0: the mean of five held-out grids under two cover models, of 13,000 flows offered.

| Lever | Without | With | Gain | Decision |
|---|---|---|---|---|
| Packing (under WFQ) | 2,214 | 3,326 | 50% | built |
| EDF with equal budgets in place of WFQ | 3,326 | 3,371 | 1% | built |
| Budgets fitted to the ledger | 3,371 | 5,324 | 58% | built |
| Load-aware routes | 5,324 | 5,868 | 10% (23% on uneven links, 3% on sized) | built |
| 8 bytes less in each record | 5,868 | 6,069 | 3.4% | modeled only |
| 0.5 ms less allowance a hop | 5,868 | 6,084 | 3.7% | modeled only; the allowances absorb host jitter |
| Moving every flow, in eight rounds | 5,868 | 5,942 | 1.3% | the planner moves flows only to undo a refusal |
| Shared reservations | 5,868 | 6,000 | 2.2% | left out |

The last two are optimistic: no hold time is charged, and a shared reservation changes at no cost. Sharing would also need a
spacer across flows whose rate changes while records are in flight, which is too much risk for 2%.

## How steep should a link's price be?

Each hop gets its least feasible budget, and the rest goes where it lowers a price most. Tuning used seeds 1 and 2 of an earlier,
two-plane generator at 20 Mbit/s, so these counts do not compare with those above. `u` is the utilization of a window.

| Price | Flows |
|---|---|
| about `exp(4u)`, `exp(8u)`, `exp(16u)` | 5,592, 5,715, 5,813 |
| `(u + 0.05)` to the power 2, 4, 8 | 5,667, 5,775, 5,847 |
| `(u + 0.3)^16` | 5,890 |

Steeper was always better, and the gains were flattening. A power also tells the future bottleneck from its neighbors while all
are nearly empty. The code uses `(u + 0.2)^16`. Slots of at least 200, 400, 800 and 1,300 bytes gave 5,695, 5,775, 5,855 and 5,741:
small cells lose to headers, long periods to waiting.

## Cheaper short windows everywhere: tried and rejected

A link holds the most flows when their budgets are spread over all windows, whereas the price favors equal budgets. So the price
of a window `x` below 40 ms was multiplied by `(x / 40 ms)^a` in `compute_profile`. Flows are means over seeds 1 and 2; cover is
the total that one plan for 18,000 flows chose without failure headroom.

| Variation | Flows | Cover |
|---|---|---|
| `a` = 0 (kept) | 4,995 | 41 Gbit/s |
| `a` = 1, 2, 3, 5 | 5,049, 5,087, 5,109, 5,116 | |
| `a` = 3, budget steps four times finer | 5,107 | |
| `a` = 3, power 8 in place of 16 | 5,128 | |
| the same, with the search by price from 40% load and prices weighted four times | 5,136 | |
| `a` = 2, power 8, search by price from 40%, 300 bytes added to each window's load | 5,080 | 78 Gbit/s |
| `a` = 3, power 16, search by price from 40%, 500 bytes added | 5,060 | 78 Gbit/s |

The best gain, 2.8%, came with about 1% fewer trips. Flows then fill the short windows of lightly loaded links, which long trips
need, and planning enlarges those links: with failure headroom, `a` = 3 and power 8 took 114 Gbit/s instead of 85. That gain
might have met the yardstick target, but a user would lease more cover for the same flows.

## Cheaper short windows where cover is scarce: built

Spreading pays when schedules are fixed and costs when they can be chosen, so the price now depends on whether the schedules take
over 75% of the leased capacity. Means of seeds 1 to 3; `a` is the exponent above.

| Variation | Flows | Trips among them |
|---|---|---|
| Unchanged | 5,168 | 729 |
| `a` = 2 | 5,261 | 726 |
| **`a` = 2, power 8 (chosen)** | **5,282** | **730** |
| `a` = 4 below 30 ms, power 8 | 5,317 | 709 |
| `a` = 2 only on each link that its schedule fills | 5,186 | 722 |
| the same with power 8, scaled to equal the old price at full load | 5,218 | 724 |

The best total was rejected because it trades trips for alarms. A choice per link was the first design and lost most of the gain:
the undiscounted links inside sites became relatively dear. Multiplying the scarce links' prices by 25,600 restored it, but would
make an idle slow link look worse than a congested fast one. So the choice is made for the whole network. Applied to a planned
grid, the chosen price raised the cover from 18.6 to 24.7 Gbit/s, which is why it is conditional. Held-out grids gained 1.9% (seeds
101 to 105) and 2.0% (201 to 205). The baselines are unchanged; their counts moved by up to 0.9% with ties among the candidate routes.

Each of these was tried by itself on seeds 1 and 2, against 5,005 flows, and none was kept.

| Variation | Flows | Why not |
|---|---|---|
| `a` = 4 once a link is 30, 50 or 70% full | 5,088, 5,068, 5,034 | at 50%, 6% more planned cover |
| Exact division of the slack by dynamic programming | 5,045 | slower, and only 0.3% on top of `a` = 2 |
| No unallocated 1/32 of the bound; 1/64 | 5,108; 5,052 | more repairs would take two steps; built later |
| Search by price from 30% load; prices weighted 4 times; a quarter | 5,008; 4,994; 4,987 | no gain |
| Periods by the square root of the link rate; any multiple of 0.25 ms | 4,976 to 5,011 | no gain |

The fixed allowances cannot shrink while relays of release 0.1.0 add them to nominal starts themselves, and the budget grid is
part of the wire format.

## Where the milliseconds and the bytes go

Three times WFQ needed 11% more flows than release 0.2.0 admitted, so the next step was an account. All figures in this section
are means of seeds 1 to 3 under both cover models, with slots of at least 800 bytes. An admitted route between two sites has 1.9
leased hops and 1.8 others.

| Part of the 40 ms | ms |
|---|---|
| Budgets of leased hops | 21.9 |
| Guard, send jitter and clock filter, 1.66 a hop | 6.1 |
| Ingress and egress | 3.0 |
| Age uncertainty `U`, half of it a second charge for one cell's serialization | 2.8 |
| Serialization | 1.9 |
| Propagation | 1.7 |
| Unallocated: 1/32 of the bound, and 0.1 of grid rounding | 1.4 |
| Budgets inside sites, and spacing | 1.2 |

A mean record is 108 message bytes, 35 of envelope and about 9 of header and path. Cell and packet headers take about a tenth of a
link, control 1/16 of the rest, and the reserve for trips a tenth of that. The wait for a slot is not counted twice: the budget
includes it, and only 0.2 ms a route is lost to budgets that are no multiple of the period.

| Lever, by itself, against 5,230 flows | Flows | WFQ | Decision |
|---|---|---|---|
| No unallocated 1/32 | +2.6% | has none | **built** for new flows other than trips on scarce cover: +2.1% |
| No serialization in `U` | +3.0% | no gain | rejected, see below |
| No filter margin in `U` | +3.0% | +1.3% | the same |
| Each path pays its own `U`, not the pair's larger | +0.8% | does so | the same |
| Those four together | +8.8% | +1.9% | |
| No blocking term at all | +1.4% | | needs preemption within a record |
| The best period for each link | +1.2% | | 0.2% above the better of two slot sizes |
| Line shaping | +1.8% | cannot use it | rejected, see below |
| Search by price at any load | +0.3% | | a second search for every flow |
| The same, then alternatives that avoid each hop, compared by their fitted price | −0.5% | | uneven +1.2%, sized −1.6% |
| The planner's moves after every refusal | +0.8% | | 20 times the search time |

The last four rows and the 2.1% were measured on the best periods, against about 5,290. The margin has a price: after the failure of a
gateway of a saturated grid, 21.5% of its flows are restored instead of 23.7%, and at a quarter of the load 51% instead of 53%.

**A smaller `U` looked free and is not.** An alarm sends at most one message in a bound, so no later message can make the receiver
give it up, and on its own path the serialization and the filter margin count either as delay or as overstated age, not as both.
But the first copy to arrive decides a message. If the other route has stalled, its copy can arrive just before the good one, look
older by `U`, and expire before the application takes it. Preventing that takes a second delivery from the egress and a client that
keeps an expired message open; older clients would stay exposed. The link check would have to tighten on policed lines. And every
replica checks all bounds when a network version is staged, so a changed formula needs a new log command, and a probe for older
planners, or they diverge. All four terms for all flows would give 6.8% more against WFQ, which is 2.9 times, and trips could not
have them. The first guess had been that this alone would reach the target.

**Line shaping** seemed the structural gain: what enters from one link cannot arrive faster than that link's rate, so flows on a chain
should pay for each other's bursts once. A prototype kept each link's demand by input, and limited it by the input's capacity plus
one slot. Twelve further pricing rules, down to almost free budgets on shaped hops, did no better than the first. With such budgets
the hub links filled to the same 22 ms of their rate. Other flows would also depend on a link never delivering a backlog quickly,
and a capacity upgrade could then be refused. The prototype was crude, so this is no upper limit.

On sized links, the windows below about 17 ms end full and the longer ones do not, since only routes with one leased hop can use
them. The rest of the gap to the LP bound is the choice of which flows to refuse, which an online planner should not make while they fit.

## Why FIFO is this strong

The model behind the target had FIFO at a third to a half of hop-weighted WFQ. Here it is at 97%. A link with the cap `d` holds
`C × d` one-cell bursts, and so does a WFQ link on which each flow reserves `1 / d`. Twelve of 13 offered flows are such alarms with
one deadline, so tuned caps and tuned weights are the same scheme. One assumption at a time, on seeds 1 and 2:

| Assumption | FIFO | WFQ |
|---|---|---|
| The benchmark | 1,669 | 1,775 |
| A cell must hold the largest message | 1,539 | 1,607 |
| WFQ divides the slack equally | | 1,257 |
| The 5,000 control and telemetry flows are offered too; only 40 ms flows count | 975 | 1,684 |
| Both the largest cells and the slower flows | 910 | 1,594 |
| Caps must let every route of up to 8 hops meet its deadline (best: one cap) | 560 | |

Slower flows take a FIFO queue's room in full and a WFQ link's hardly at all. With them FIFO falls to 58% of WFQ, near the model's
proportion. The model's code is not available, so that it offered such flows is an inference. The benchmark was left as it is:
neither baseline is wrong, and a workload chosen after the fact to hurt one would prove nothing.

The admitted sets keep their bounds. `simulation.rs` in the baselines crate sends greedy traffic through FIFO and virtual-clock
queues. On six 400-relay instances, with one typical tuning, the worst delay was 62% of the slack under FIFO and 79% under WFQ. Its
senders all start at once, which need not be the worst case. Those FIFO sets held no 8-hop trip at all.

## Why the targets are missed

- Six times this FIFO would be 12,888 flows, which exceeds the LP bound of 9,634.
- On uneven links a route mostly has one bottleneck, which gets nearly all the slack: 94% of the yardstick. On sized links every
  hop is a bottleneck, and the yardstick spends the same slack at each: 83%.
- On the earlier grids, a cover of 20 Mbit/s gave 86% of the yardstick, but only because the yardstick had run out of flows to admit. The default was
  halved after that was seen, which also raised the ratio to WFQ from 2.66.

## A move that cost a trip

Sweep seed 536 missed an owed trip. To make room, the planner moved a flow with `relay` protection so that both routes
crossed one conduit, which had been cut 10 ms earlier and was not yet known to be. The move kept the granted level, so one
reading was that the audit should excuse the miss. But the old routes would have delivered, and a flow should not become
more fragile for another's benefit. A move may now add no shared-risk group that all routes of a leg cross, which also
keeps an unprotected flow within its conduits. Moves were worth only about 1% of capacity; the loss was not measured.
