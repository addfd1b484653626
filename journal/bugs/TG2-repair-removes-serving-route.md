# TG2: a protected flow lost the route between its clients' only homes

- **Found by** a model tester, on a build with the [rule for such clients](../client-homes.md). After a home's restart, 6 to 10 trips were `not_delivered`, in 5 of 16 runs. Release 0.7.0 has it too.
- **Cause.** The rule covered unprotected flows and third routes. A pair that shared a home, or a resumed standby route, was replaced without a query.
- **Fix.** Every repair of a leg with two working routes and two homes at each end asks first. The route that the clients need stays as a third, or else the leg stays as it is.
- **Test.** `repair_after_the_return_of_a_home_keeps_the_route_that_serves_the_clients` and `resumed_standby_route_without_a_partner_stays_for_a_client_at_its_home`.
- **Cost.** One round trip before such flows use a returned home again. Senders are queried only if a receiver has one home, or the leg has three routes.
- **Lead, confirmed in a unit test.** A flow with a failed route was repaired without the answers 75 ms after the last change of the link state, and could lose the same route. Such a repair now
  removes no working route; its retry waits for the answers. The test is `repair_without_the_answers_of_the_homes_keeps_each_working_route`. A leg that still has two working routes can wait one more round trip.
