# 1.5: a row that was edited past a quota deleted its circuit

**Found by** a model tester, on release 0.5.0.

**How it showed.** `max_message_bytes` went from 100 to 256 under a quota of 250. `publish` exited 0 and closed the running flow.

**Cause.** `configure` cleared the row's `standing` flag before it looked for the previous circuit.

**Fix.** A row that the policy denies takes the specification of its previous circuit, if the policy permits that one, and `configure` warns.

**Test.** `row_that_is_edited_past_a_quota_keeps_its_circuit`. An existing test expected the deletion. It now tightens the policy, which is the
case in which a circuit must go.

**Cost.** None.
