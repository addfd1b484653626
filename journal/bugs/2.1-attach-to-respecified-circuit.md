# 2.1: an attach did not fence the sender of a respecified circuit

**Found by** a model tester, on release 0.5.0.

**How it showed.** After a change of a circuit's row, a second process called `attach_flow`. Both senders ran, and both were confirmed.

**Cause.** The two senders used different flows of one name, and only an open had the leader close the earlier one.

**Fix.** An open and an attach both submit `AdoptCircuit`, which closes the earlier flows of the name and can open nothing.

**Test.** `every_replaced_circuit_runs_until_a_client_adopts_the_latest`.

**Cost.** One more operation in the control protocol.
