# 10.6: the solver gave up alarms for a few trips

**Found by** a model's study of release 0.8.0, whose patched solver kept a plan with 5 more trips and 92% fewer alarms than one that it had found.

**Cause.** After a refused trip, the solver planned the trips alone, and let all slots grow from there by one common factor. If that lost a single trip, the small plan won.

**First fix (0.9.0).** A last stage pinned the admitted trips, and restricted a lost trip's slowest links in up to ten further solves. It still refused alarms on a tight trip's own links.

**Fix.** The trips are planned first, and the one solve of all flows restricts only the links of a trip that it loses ([planning once](../planning-once.md)). A trip that does
not fit by itself restricts nothing. If a restriction refuses flows, the next round lifts it and gives that trip's links shorter periods.

Alarms admitted on the three fast links of a chain, of 40 each. Three tight trips cross a slow link and the first two fast ones, and every plan has all trips.

| Deadline of the tight trips | 0.8.0 | 0.9.0 | Only cuts of slots | With shorter periods | With the baseline's budgets (chosen) |
|---|---|---|---|---|---|
| 18.25 ms | 30, 30, 13 | 34, 34, 40 | 8, 16, 40 | 8, 16, 40 | 40, 40, 40 |
| 19.75 ms | | 40, 40, 40 | 15, 15, 40 | 40, 40, 40 | 40, 40, 40 |
| 21.25 ms | 28, 28, 13 | 31, 31, 40 | 35, 35, 40 | 40, 40, 40 | 40, 40, 40 |

I took the last row's losses for slots that were too large. A trace showed the three trips being lost in rotation at any slot size: each greedy refit took a budget on the
slow link that left the third none. A lost trip now keeps its baseline's budgets on full links, and shortens only those on links that have grown.

**Test.** `tight_trips_cost_no_alarm_that_fits_beside_them`, now at seven deadlines and on all three links.

**Limit.** The search is a heuristic, so it does not prove that a refused alarm fits in no plan. A forecast of 3,000 flows or more gets one further round, with periods down to 0.5 ms.
