# M2: the repair and the state used different rules

**Found by** a model tester. The second case was a lead from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| Source and destination shared a home. After a stall, the leader kept two routes that both passed it, and the flow stayed `degraded` | The repair compared ingress with ingress and egress with egress | Routes that both pass a home are no pair, unless it is an endpoint's only one in service |
| A flow whose standby route was back in service was `degraded` until a leader had repaired it, although it survived every failure | The state considered only the first two routes in service | An element is a risk only if all routes in service use it |

**Tests.** `routes_that_meet_at_a_home_of_both_endpoints_are_no_pair` and `standby_route_in_service_counts_in_any_position`.

**Cost.** None was measured.
