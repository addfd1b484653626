# M4: a new sender's first message failed on a long route

**Found by** a model tester, on real processes.

**How it showed.** Every second `flatwire send` was `not_delivered`, with no fault. Another tester reported it as N5.

**Cause.** The route's age error made the message look older than the arrival of the previous session's last one. Only a new receiver waited for that error.

**Fix.** The ingress adds the largest age error of the flow's routes to `drained_ns`, which also corrects earlier libraries.

**Test.** `first_message_of_a_new_sender_is_delivered_on_a_route_that_overstates_its_age`.

**Cost.** A sender that directly follows another starts later by the age error.
