# O2: second homes on a ring left the first ones without a route

**Found by** a model tester, on a build that had the fix of 1.6.

**How it showed.** On the ring a to f, both ends of a circuit from a to d gained a home, b and e. The only disjoint pair is b-c-d and a-f-e. The clients were
attached at a and d, lost 0.5 s of alarms, and then depended on spare copies.

**Cause.** The plan took a crossed pair if it found no other.

**Fix.** It refuses the row while the previous routes work, so `configure` keeps the circuit and says so.

**Test.** `second_homes_get_no_circuit_that_leaves_the_first_homes_without_a_route`.

**Second fix.** That left the flow `degraded`, and homes that came in two versions still crossed the routes. Sweep seed 50397 had the same cause, after a new
shared-risk group. The leader now books the crossed pair and keeps the working route as a third. It does so only if even idle links without outages have no pair with that
route's ends, so an ordinary crash leaves no third route. Of two working routes it keeps the one between the homes that are listed first, as the plan does.

**Tests.** `second_homes_on_a_ring_give_protection_and_keep_a_route_between_the_first_homes`, `flow_regains_protection_on_a_pair_with_other_ends` (the seed), and
`second_homes_leave_a_route_between_the_first_homes`, which expected no repair before.

**Cost.** Such a flow holds three routes until it closes. A circuit's pair is not planned, so it needs free capacity, and a leader after a restart of its ingress.

**Third fix.** A drain or repair that removed the third route was final. A draining third route now gets a replacement between the same homes, and otherwise stays while
[clients need it](../client-homes.md). If it is gone all the same, the sender's home requests it after the first discarded message, or at once if the sender has no route.
That also repairs a tester's lead, in which one cut of a ring left such a sender `down` for good.
The tests are `route_between_the_first_homes_returns_after_a_drain`, `clients_at_one_home_each_get_a_route_after_a_cut_of_a_ring` and
`protected_flow_has_a_route_between_the_sole_homes_of_its_clients_while_they_need_it`.
