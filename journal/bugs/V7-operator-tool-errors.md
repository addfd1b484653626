# V7: small errors of the operator's tools

**Found by** a model tester, on release 0.6.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The `detail` of a `forced_close` row began with an endpoint name such as `=E1+Q1` | The export escaped only the columns that hold one name | It escapes `detail` too | `detail_that_starts_with_a_name_is_escaped` |
| `audit history` passed a rejection that took 60 s | `LateOutcome` read only the outcomes of destinations | It reads rejections too | `late_rejection_is_a_late_outcome` |
| `drain` did not name an endpoint whose other home was dead | The list of cut-off endpoints read only the network file | It also reads the links that are out of service | `draining_cuts_off_an_endpoint_whose_other_home_is_down` |
| A version with a `max_flows` below the open flows was accepted, and `--force` closed none | Each flow was checked with a count of 0 | The ledger counts circuits first and then the oldest flows, and refuses or closes the rest. A quota that the version leaves unchanged is not applied again | `lowered_max_flows_is_refused_or_closes_the_newest_flows` |

**Cost.** Format 4 has the further command `StageNetworkWithQuotas`, since stored entries must keep their results. It parses a version once more.

## Two drained homes

With the routes d>f and e>g, draining d and g exits 1 although e>f fits. A protected flow keeps its route at a draining home, so no repair starts.

**Failed attempt.** A repair added e>f as a third route, since the crossed pair is not disjoint. On real processes three of four flows got it, and no message was lost.
The route stayed after `--undo`, held its capacity, and kept the later drain of e and f from adding d>g. A fix must tell such a route from the third route of O2, and release it.

**Fix.** The repair adds that route. A third route that no drain needs is released unless it joins the first homes, or the homes report [clients that need it](../client-homes.md). A later drain may replace it.

**Test.** `drained_homes_on_both_routes_add_a_route_between_the_active_homes`, which now also drains the other two homes and undoes both drains.

**Cost.** A third route between the first homes outlasts the drain.
