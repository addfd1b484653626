# D5: an edit that was undone replaced a running circuit

**Found by** a model tester, on a build after release 0.5.0.

**How it showed.** A row was deleted, a dry run showed that, and the row was put back. The next `publish` replaced the circuit by an equal one,
which left the sender on an ordinary flow that does not return without a planner.

**Cause.** `configure` continues from its last file, published or not, and a circuit that this file lacks gets a new identifier.

**Fix.** The leader refuses a version that replaces a circuit by an equal one. The refusal makes the next `configure` continue from the version in
effect. So does a dry run of a version that removes or replaces a circuit.

**Test.** `version_that_replaces_a_circuit_by_an_equal_one_is_refused`.

**Cost.** Without a dry run in between, the operator runs `configure` and `publish` once more.

**Rejected.** Reusing the identifier in `configure` is wrong if the removal was published from another host.
