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

**Limit.** If only a crossed pair keeps the bound, the plan still takes it.
