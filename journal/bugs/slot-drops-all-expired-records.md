# One slot dropped all expired records

**Found by** a model tester, by reading. Reproduced in virtual time: after a stall of 5 s, one slot dropped 16,000 records, so its send time depended on the load.

**Cause.** The search for the next unexpired record had no limit.

**Fix.** A slot drops at most 64 records of a stream for each of its cells.

**Test.** `one_slot_drops_a_limited_number_of_expired_records`.

**Cost.** An overdue record behind a full queue of expired ones waits for up to 256 cells. The first slot after a stall still moves all overdue records to the spare queue at once.
