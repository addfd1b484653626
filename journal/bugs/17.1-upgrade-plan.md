# 17.1: `upgrade plan` named unsafe batches, and blocked safe ones

**Found by** a model tester, on release 0.12.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one line cut, a batch held the relay that joined two planners, and admission stopped | Only the number of stopped planners counted | For each relay, count the planners in service that stay connected without it. It is blocked if that is no majority, although it is one in the complete network | `relay_that_connects_the_majority_is_blocked_only_during_an_outage` |
| The second home restarted while the first still rejected a flow with a bound of 4 s | A relay counted after 2 s, whatever its flows | The longest bound of the protected flows that start at it is added | The tester's script |
| A flow whose routes shared a conduit blocked all their relays for good | Every `degraded` flow with working routes was taken to lack a client at one home | The flow's tolerance says whether it does. The wait ends when nothing is blocked | `routes_that_share_only_a_risk_group_restart_in_turn` |
| On release 0.13.0: a batch held a sender's only home while a second destination of its flow was down | A client at one home was allowed for only in a `degraded` flow with all routes in service | It is in any flow that is not `protected` | `client_at_one_home_blocks_its_routes_also_beside_a_failed_route_or_destination` |
| From reading: a planner that was still joining, or whose disk hung, counted as a voter | Only `is_trusted` was read, and Raft applies entries that the local disk has not stored | It must be among the voters, and have the entries of the previous survey. Its status now counts only stored entries; that of an earlier release does not | `status_of_a_follower_omits_the_entries_that_its_disk_has_not_stored`, for the status alone |
| From reading: a circuit returned to its own routes just after the plan | Only the present routes were read | A batch also leaves one of its own routes | `batch_is_also_safe_once_a_circuit_has_returned_to_its_own_routes` |

**Changed test.** `last_route_home_or_majority_blocks_its_relays` now names the stopped planner, whose own relay may restart, and gives its degraded flow the tolerance of a client that lacks a home.

**Cost.** A plan takes at least two surveys, 0.5 s apart.
