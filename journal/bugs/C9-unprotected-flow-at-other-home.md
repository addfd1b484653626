# C9: a flow without protection started at the home that its sender did not reach

**Found by** a model tester. The open was granted, and the flow was `down`.

**Cause.** The planner chose the better of the two homes, and did not know which ones the client reaches.

**Fix.** An open states that the client's other home is unreachable or silent. A flow without protection then starts at the relay that got the request, or is refused with the cause.
A repair of such a flow keeps its ingress if any route from there fits, so the ledger stores nothing new.

**Tests.** `unprotected_flow_starts_at_the_only_home_that_its_sender_reaches`, `unprotected_flow_keeps_its_ingress_while_that_has_a_route` and
`unprotected_flow_is_refused_if_its_sender_reaches_only_a_draining_home`.

**Cost.** The API field `is_sole_home`; clients of 0.5.0 keep the bug. A repair may take a longer route, and searches twice if the ingress has none.

**After an outage (Q4).** A model tester showed that a stall of 0.5 s moved the flow to the other home for good. A sender that reaches one home, and has no route there, now repeats its claim each second.
That home then requests [the move](M9-receiver-at-other-home.md), which has the tests and the cost. `unprotected_flow_returns_to_the_sole_home_of_its_sender` covers the search.

**A regression.** The first request left at once, and reached the leader before it knew of the other home's crash. That cost a needless reroute, which `egress_that_missed_a_repair_delivers_for_the_new_ingress` showed. It now waits 500 ms.
