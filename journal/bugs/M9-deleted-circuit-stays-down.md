# M9: a deleted circuit stayed `down` for a sender at one home

**Found by** a model tester, on real processes.

**How it showed.** A sender reached one of two homes, and its circuit's row was deleted. The state never became `closed`.

**Cause.** One home's removal ended a session whose other home had no route, but circuits were exempt from that rule.

**Fix.** The exemption is gone.

**Test.** `sender_learns_of_a_deleted_circuit_while_one_home_is_down`.

**Cost.** Such a sender must open the circuit again if the home later reinstalls it, as a single-homed sender must.
