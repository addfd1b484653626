# T3: a planned switch lost trips of a flow with routes from both homes

**Found by** a model tester, on release 0.6.0.

**How it showed.** One leg of an unprotected circuit with two destinations returned to its own ingress. 2 to 4 trips were `not_delivered` each time.

**Cause.** The leader switches the relays that keep any route in one stage, so the home that lost the leg could stop before the other started.

**Fix.** A home starts the legs that it gains when it prepares for the switch. Their routes are booked by then.

**Test.** `leg_returns_to_its_own_ingress_without_loss_beside_a_leg_of_the_other_home`, which lost 3 trips.

**Cost.** Both routes carry the leg for one more round trip.

**Rejected.** A further stage at the leader has no order if two legs exchange their homes.
