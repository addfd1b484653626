# Closes missed an open flow or ended a running sender

**Found.** By model testers, after a close and reopen by another process, with a dead home, and with a circuit.

**Cause.** A close named only the session's generation, and ended the session before its answer. A sender needed `Absent` from every home.

**Fix.** A close that misses its generation is repeated for the name. The close of a circuit keeps the session. One home's removal of an online flow suffices while the other is unreachable.

**Test.** The two tests about closes in `crates/core/flatwire-edge/tests/delivery/requests.rs`. The refused close of a circuit has no regression test.

**Cost.** One more round trip for a close whose generation is already closed.
