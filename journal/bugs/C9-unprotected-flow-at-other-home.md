# C9: a flow without protection started at the home that its sender did not reach

**Found by** a model tester. The open was granted, and the flow was `down`.

**Cause.** The planner chose the better of the two homes, and did not know which ones the client reaches.

**Fix.** An open states that the client's other home is unreachable or silent. A flow without protection then starts at the relay that got the request, or is refused with the cause.
A repair of such a flow keeps its ingress if any route from there fits, so the ledger stores nothing new.

**Tests.** `unprotected_flow_starts_at_the_only_home_that_its_sender_reaches`, `unprotected_flow_keeps_its_ingress_while_that_has_a_route` and
`unprotected_flow_is_refused_if_its_sender_reaches_only_a_draining_home`.

**Cost.** The API field `is_sole_home`; clients of 0.5.0 keep the bug. A repair may take a longer route, and searches twice if the ingress has none.

**Still open.** A flow does not follow a sender that loses its ingress later, or return after a repair has had to leave it. It then reports `down`, and a close and an open move it.
A model tester showed that a stall of 0.5 s is enough (Q4). The ledger, or a report of the ingress to the leader, would have to name the home.
`unprotected_flow_returns_to_the_sole_home_of_its_sender` is the expected failure.
