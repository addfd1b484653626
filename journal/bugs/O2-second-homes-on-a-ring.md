# O2: second homes on a ring left the first ones without a route (partly open)

**Found by** a model tester, on a build that had the fix of 1.6.

**How it showed.** On the ring a to f, both ends of a circuit from a to d gained a home, b and e. The only disjoint pair is b-c-d and a-f-e. The clients were
attached at a and d, lost 0.5 s of alarms, and then depended on spare copies.

**Cause.** The plan took a crossed pair if it found no other.

**Fix.** It refuses the row while the previous routes work, so `configure` keeps the circuit and says so.

**Test.** `second_homes_get_no_circuit_that_leaves_the_first_homes_without_a_route`.

**Cost.** That circuit is `degraded` until its specification changes or its row is added again. An online flow is, until it is closed and opened again.

**Still open.** If the homes come in two versions, the first gives b-c-d and a-f-e-d, and the leader's repair after the second shortens the latter to a-f-e.
The leader sees the same state when e returns from a crash, where that repair is owed, and it does not know where clients are attached. A permanent third route
would serve both cases, but would hold capacity after every such crash, and a circuit's format has two routes. The expected failure is
`second_homes_on_a_ring_give_protection_and_keep_a_route_between_the_first_homes`.

The sweep's seed 50397 fails its final check with a circuit that stays `degraded` after a new shared-risk group, although a new open would be protected. From its
topology we infer the same cause, that only a crossed pair exists. The check does not excuse it.
