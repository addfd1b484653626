# I8: draining a transit link moves an unprotected circuit to homes without clients

- **Found by** a model tester. Release 0.6.0 has it too. It is a remaining case of [1.6](1.6-second-homes-cross-routes.md).
- **How it showed.** On a ring of 8, one version added a home to both endpoints of a circuit with protection `none`, and the next drained a link of its route. The plan joined the added homes, although a route between the first ones fitted. `publish` exited 0, and every later trip was rejected. That was before the fix of [I6](I6-sender-misses-added-home.md); a sender that requested the move back lost 43 trips in 2 s.
- **Cause.** `keep_homes` exempts unprotected circuits, so a rerouted one takes the cheapest pair of homes.
- **Fix.** The exemption is gone. A circuit with a new specification, and a planned replacement, keep the homes too. If the plan must change them, the leader applies [its rule](../client-homes.md).
- **Test.** `unprotected_circuit_keeps_its_homes_when_a_transit_link_drains`, which was the expected failure.
- **Cost.** Such a circuit can get a longer route.
