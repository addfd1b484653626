# M9: a flow without protection ends at the home that its receiver does not reach (open)

**Found by** a model tester, on real processes.

**How it showed.** The state was `protected`, and 49 of 49 trips were `not_delivered`.

**Cause.** The planner selects the egress without knowing where the receiver is attached, and nothing moves the route. Spare copies go only to the egress of another route.

**No fix was attempted.** Either the other home must hold every such flow and accept its copies, or the planner must learn of receivers and reroute.

**Test.** `unprotected_flow_to_a_receiver_at_the_other_home_delivers_or_is_not_protected`, which is expected to fail.
