# S4: `publish` refused rows that `configure` had planned, without the cause

**Found by** a model tester, in 4 of 12 random sequences of edits without clients.

**Cause.** A replaced circuit stays open until a client opens its successor. `configure` has no ledger, and plans its capacity only in the version that replaces it.
The refusal is correct, but named only the full link.

**Fix.** It also names the replaced circuits, and how to close them.

**Test.** `refusal_of_a_circuit_names_the_replaced_circuits_that_are_still_open`.

**Rejected.** Closing a replaced circuit that has no sender: the sender may be restarting.
