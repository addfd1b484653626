# M10: an online flow was `protected` and delivered nothing after its ingress missed a repair

**Found by** a model tester, on the unreleased 0.6.0.

**How it showed.** A repair moved an unprotected flow to the destination's other home while its ingress was cut off. The planners stopped,
and the ingress returned. The sender saw `protected`, and 0 of 39 trips arrived.

**Cause.** `Reroute` dropped the old egress from the flow's holders, so the leader told it to remove the flow. The route stayed booked, and
its ingress still used it. Likewise, a restarted egress accepted only the ingresses of the latest grant.

**Fix.** The rule of 1.7 now covers rerouted flows. A home of a destination that holds a flow keeps it until the flow stops, and accepts it
from every home of the source. A `Reroute` that an earlier format stored still drops the old egress, so it replays with its first result.

**Tests.** The simulations in `missed_repairs.rs`, one for each half of the fix, and
`reroute_keeps_the_old_egress_unless_an_earlier_format_stored_it`.

**Related lead.** The tester also saw a circuit's trip delivered but `unconfirmed` after its egress restarted. An egress that does not know a route
sent no receipt if the spare copy was acknowledged before the first booked record. `transition_sequence` had since fixed that order of events, and
`copy_that_precedes_the_first_record_of_an_unknown_route_is_confirmed` fails without it. The tester's random runs were not repeated.

**Cost.** Until the flow closes, its former egress counts it in `egress_flows`, installs and logs each later version, and sends receipts
to its former ingress, as the second egress of a protected flow does.

**Rejected.** Removing the flow when the retired route is released needs a further revision and commit after each such repair.

**Wrong guess.** That an ingress cannot get a repair once the planners have stopped. Two earlier forms of the test, one with a paused ingress and one with
a restarted egress next to it, ended `down`; in the second, a trace showed that the ingress had the new grant. 3 of 7 runs of the tester's dual-homed
script also ended `down`, and the one event log that was read showed the same. That state is true, since the new grant's ingress has crashed.
