# Closes missed an open flow or ended a running sender

**Found.** By model testers, after a close and reopen by another process, with a dead home, and with a circuit.

**Cause.** A close named only the session's generation, and ended the session before its answer. A sender needed `Absent` from every home.

**Fix.** A close that misses its generation is repeated for the name. The session ends only with the planners' answer, or when the homes remove the flow. One home's removal of an online flow suffices if the other has no route for it, also if the removal happened between two connections.

**Test.** The tests about closes in `crates/core/flatwire-edge/tests/delivery/requests.rs`.

**Cost.** One more round trip for a close whose generation is already closed.

**Wrong guess.** The first fix kept the session only for circuits, and saw a removal only on one connection.
