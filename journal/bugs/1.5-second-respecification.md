# 1.5: a second change of a circuit's row closed the running flow

**Found by** two model testers, on release 0.5.0.

**How it showed.** A row changed in two versions before its sender adopted either. The second `publish` exited 0, and every trip was rejected.

**Cause.** The ledger held one ordinary flow for each name. To demote the second circuit it closed the first, which had the sender.

**Fix.** A name keeps every replaced circuit until a client opens or attaches to the latest one, closes the name, or the row is deleted.
Entries of formats 1 and 2 keep their earlier result when they are replayed.

**Test.** `every_replaced_circuit_runs_until_a_client_adopts_the_latest`.

**Cost.** A circuit that nobody opened stays booked until then, and a further version may be refused for its capacity.

**Rejected.** Closing the intermediate circuit is wrong if a sender attached to it while its home could not reach a leader.
