# 2.1: an attach did not fence the sender of a respecified circuit

**Found by** a model tester, on release 0.5.0.

**How it showed.** After a change of a circuit's row, a second process called `attach_flow`. Both senders ran, and both were confirmed.

**Cause.** The two senders used different flows of one name, and only an open had the leader close the earlier one.

**Fix.** An open and an attach both submit `AdoptCircuit`, which closes the earlier flows of the name and can open nothing. Since no leader may be there, each
home also orders the sessions on all flows of one name by rank, as it does those on one flow.

**Test.** `every_replaced_circuit_runs_until_a_client_adopts_the_latest`, `sender_of_a_circuit_fences_that_of_its_predecessor_without_a_leader`.

**Cost.** One more operation in the control protocol. If no leader answers within 5 s, the earlier flow stays booked until the next open or attach.
