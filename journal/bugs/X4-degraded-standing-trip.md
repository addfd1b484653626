# X4: `configure` exited 0 although a standing trip kept a degraded circuit

**Cause.** A refused row keeps its previous circuit. The exit status compared only that circuit's specification with the row, so a circuit that had lost a link, its
disjointness or its bound passed.

**Fix.** The circuit must also have its protection and keep its bound on the new version's links. That is checked on the written network, so a second run reports it too.

**Test.** `standing_trip_is_reported_if_its_kept_circuit_loses_protection_or_bound`.
