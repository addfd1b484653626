# O1: a flow stayed `degraded` after a home was replaced

**Found by** a model tester, on a build that had the fix of 1.6.

**How it showed.** On a ring, a version replaced one home of the destination. The flow kept its route to the former home, although a new flow got a protected pair.

**Cause.** A leg with two working routes accepts no pair with other ends, and a route to a former home counted as working.

**Fix.** The repair counts a route as working only if it is intact, as the state does.

**Test.** `flow_gets_a_new_pair_after_a_home_is_replaced`. The tester's other case, with second homes, is part of [O2](O2-second-homes-on-a-ring.md).
