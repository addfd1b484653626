# 20.30: degraded flows without a claim refused new flows on links that had room

**Found by** a model tester, before release 0.13.0. Release 0.12.0 does not have it.

| How it showed | Cause | Fix |
|---|---|---|
| An endpoint with 60 telemetry flows got a second home behind a thin line, which fitted 6 of their routes. Another site then got 10 trips instead of 23, for as long as the other 54 stayed `degraded` | While it searched opens, the leader booked the routes that those flows would get on idle links, on every link of those routes and on the relays at their ends | It books them only on the links where they did not fit in the flow's latest search |

The relays' processing time is no longer booked for them. A repair may use more of it than an open, so no open fits at a relay where the repair lacks time.

**Sibling sites.** None: only `run_searches` books such routes.

**Test.** `flows_without_claims_leave_new_flows_the_links_that_are_not_full`, in the planner's cluster tests.

**Cost.** New flows can fill another link of such a route. It then counts as full in the flow's next search.
