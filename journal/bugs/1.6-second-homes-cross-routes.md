# 1.6: second homes for both endpoints stopped a circuit

**Found by** a model tester, on release 0.5.0.

**How it showed.** One version gave a second home to a circuit's source and destination. The new routes joined each first home to the other
endpoint's second one, where no client was attached, and 198 of 198 alarms failed.

**Cause.** The plan chose the cheaper pair without regard to the previous circuit. A repair of an online flow could do the same when the kept
route had no partner.

**Fix.** When an endpoint gains a home, the plan keeps a route between the homes that the circuit joined. A repair takes no pair that gives up
the only pair of homes in use.

**Test.** `second_homes_leave_a_route_between_the_first_homes` for the repair; `second_homes_keep_a_circuit_route_between_the_first_homes` for the plan.

**Cost.** Such a circuit may get longer routes. An online flow stays `degraded` if only a crossed pair exists.

**Second round (H1).** A model tester showed that the next drain or transit restart still crossed the routes: the first fix held only while all working
routes had the same ends. Now every replanning and every replacement of both routes prefers the same homes, and a leg with two working routes accepts no
others, so `drain` names the flow. After a failure a crossed pair may be the only protection, and the leader does not know where clients are attached. So
an ingress whose egress discards messages sends spare copies to the other egress, for every class. The tests are
`drain_does_not_cross_the_routes_between_dual_homed_endpoints`, `both_routes_move_between_the_same_homes_or_to_new_ones` and
`other_classes_have_a_copy_while_their_egress_has_no_receiver`.

**The first messages (H1).** Those copies started only after the first discard, one bound late. Each message now says whether its sender lacks the other home, and then gets the copy at once.
The test is `first_message_on_crossed_routes_is_delivered`. It costs one copy for each message of such a sender, and a key from each ingress to both egresses for every class.

**Limit.** The plan still takes a crossed pair if no other keeps the bound.
