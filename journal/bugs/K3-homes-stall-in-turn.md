# K3: stalls of both homes in turn cost messages

**Found by** the experiments in [spare-copies](../spare-copies.md). A model tester reproduced it on release 0.5.0.

**How it showed.** The homes of a destination stalled for 400 ms each, 20 ms apart. Online trips lost nothing, but a trip circuit and an alarm flow lost messages.

**Cause.** After 100 ms the leader moves both routes to the other home. Only online trip flows kept the route through the first as a standby route.

**Fix.** A circuit's own routes stay booked after a repair. Its ingress now also sends on each of them that uses a home which the repair has left. An online flow of
another class keeps its standby route for 2 s after its home left service. A lasting one would hold capacity that the repairs of trips need after a crash. The first attempt kept no
route at all: such a flow has no margin for the age uncertainty of a longer replacement. A standby route therefore gets smaller budgets where the bound needs that.

**Tests.** `stalls_of_both_homes_in_turn_cost_a_circuit_no_trip` and `stalls_of_both_homes_in_turn_cost_no_alarm`.

**Cost.** A third record for each message while a home is out of service. The leader does not test the bound for all three routes together, so the receiver may give up a
gap early by the difference of their age uncertainties. After a home's crash, an online flow of another class needs a second repair, and frees its failed route 2 s later.

**Limit.** After a stall of over 2 s, or if the smaller budgets do not fit, such a flow has no standby route.

**Outdated check.** `check_disjoint_routes` in `tests/promises` still allowed standby routes only to trips, and failed CI. Its message starts with the one
standby route, which we first misread as a protected flow with a single route. It now allows them to protected online flows, and to no circuit.
`check_standby_expiry` limits their time for other classes than trips.
