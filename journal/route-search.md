# Route search and repair

Two routes must be disjoint in relays, links and shared-risk groups, each must meet a deadline that depends on the ledger, and
either end may have two home relays.

## One conflict-based search

Suurballe's algorithm handles traps but neither groups nor per-path deadlines, so it would have needed a second search behind
it. Conflict-based search covers all of them: relays, links, groups and endpoint attachments are just resources. In the usual
case it is two A* runs. Cached candidate pairs were not built, since they go stale with outages and load.

On 1,000 random graphs of 9 relays, with two protection levels each, it agrees with enumeration on existence in all 2,000 cases.
When the test was written it missed the least feasible deadline in 29 of the 1,106 feasible ones, by under 1 ms: A* charges a
path its own age uncertainty, whereas the bound charges the larger of the pair. The test was relaxed to 1 ms, but this was a
defect: a rejected pair excluded only its bottleneck link, so a feasible request could be refused. The search now falls back on
excluding each link that adds to the delay, once the bottleneck branches have failed. All 1,106 are exact, and each is admitted
at the enumerated deadline. Searches that succeeded before do no more A* runs. Saturated grids gained nothing (4,992 flows
against 4,998).

| Variation, mean of four saturated 400-relay grids | Flows |
|---|---|
| Second search by price when a link is over 25% full | 5,715 |
| over 70% full (chosen; fewer searches) | 5,713 |
| never | 5,659 |
| No refinement of unbalanced pairs | 5,708 |

The first search already weighs a link by the least budget that it can still give, which is why prices add only 1%.

## Search cost

On 1,000 relays the `search_speed` example measured 187 to 263 µs a search and 12 to 13 µs a booking, before the changes below.
In profiles, 25 to 40% of the time went to reading link ledgers in A*. A link is now weighed only when it leaves the queue, and once
a search. On a loaded machine, that and the fallback branches together changed the CPU time by less than the noise. Counting
steps was more useful: on saturated grids, 0.5% of the searches reached the work limit and took 40% of all steps.

| Change | Gain | Cost |
|---|---|---|
| No split search for a flow of one record per bound | 131,000 failing searches become 69,000 | none measured |
| Work limit of 2,500 for other classes than trips, after a full link | 48 million steps at the limit become 21 million | 26,088 refusals of 34,000 instead of 26,041 |

## Cheaper refusals

On full links the planner fell behind 2,000 refusals a second. Timing each kind of search on a capped 400-relay grid showed that
alarms were cheap (0.07 ms), because their deadline confines A*. Telemetry took 1.6 ms: where full links enclose the target, every run
visits the whole grid. Both versions were run on the same ledgers, on a busy machine, so only their ratios mean much.

| Change | Effect |
|---|---|
| Link weights with the record's real size, stored runs, a work limit of 300 for the search by price, a leaner queue that weighs links when they are relaxed | together 25% less a refusal |
| A backward search from the targets, in step with A* after 20 steps | a failing search for telemetry takes a tenth; a refusal 24 to 47% less than at first |
| A test for a resource that every path needs, after 4 nodes | slower; it runs after 16, where its gain is within the noise |
| Link weights that allow for a whole burst | refused trips about 30% less, others unchanged |
| No search by price while splitting (dropped) | 14 flows lost instead of 3 |

The work limit makes the search a heuristic near saturation, so the versions differ on a few requests with split or long routes. Of 52,000
requests, 37,000 of them refused, the new search refused 5 that the old one placed, and placed 9 that it refused. About 40% of the steps
that remain in failing searches belong to those in which A* accepts a path and no spacing fits it.

A second profile counted A* steps on a saturated grid, since the machine was too busy for timings. A refusal is not much dearer than
a grant: 92 steps against 133 for an alarm, 458 against 175 for a control flow, 885 against 722 for telemetry. Failing repairs are:
2,592 steps for a trip, 2,486 for a control flow and 663 for telemetry, and they were repeated up to four times a second.

| Change, by itself | Steps saved | Cost | Kept |
|---|---|---|---|
| No split pair in a repair with a surviving route | 34% of a failing control repair, 55% for telemetry | 10 of 26,668 repairs | yes |
| No split search for one message per bound, whatever its size | 5% of a control refusal | none | yes |
| Work limit of 800 in place of 2,500 | at most 7% | 4 repairs | no |
| No search by price for deadlines over 500 ms | 64% of a telemetry grant, none of a refusal | 96 of 6,256 flows | no |
| The test for an unavoidable resource after 2 nodes | none | | no |

So the larger gain was to search less often; see [restoring protection](restoring-protection.md#the-hold-time).

## Splitting

Paths of a split route take messages in strict rotation. Weights were dropped: with equal turns a path's demand is the flow's
staircase divided by the path count, and a wide path can be listed twice.

## Two repair bugs

- **Protection that was none.** When both routes were down and only one replacement existed, the leg kept a dead route as its
  second. The replacement could overlap it, and once the dead route came back the flow counted as protected. The history audit
  caught this in a demo run on a stalling host. Such a leg now has one route.
- **Repairs that never happened.** A survivor has spent its bound, so it ruled out any partner with about four more hops, and
  nearly any partner on links whose latency varies. Writing the test for that rule showed it. The survivor now gets smaller
  budgets first, and the partner follows after the difference has elapsed.
