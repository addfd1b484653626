# K1: stale messages after a pause of a relay's clock

**Found by** the analysis in [clock-pauses](../clock-pauses.md). A model tester reproduced it on release 0.5.0.

**How it showed.** A relay stopped for 2 s, and its clock for 1 s of that. It delivered 352 of 3,157 messages past their bound.

**Cause.** After a stall, the cells that waited through a pause look merely late. The forwarder passed on their records before it had read a cell that showed the pause.

**Fix.** While a backlog may hide a pause, the forwarder delivers and sends no record that has an age. A full socket drops the latest cells, so the hold ends only with a cell
that arrives after the socket was empty. A current cell on any other link ends it too, or one neighbor's catch-up would delay every flow. Link events and control records
have their own queue and pass. This replaces the hold of at most 32 reads.

**Tests.** `stall_before_the_first_read_after_a_pause_hides_no_age`, `relay_that_reads_no_faster_than_cells_arrive_hides_no_age` and `backlog_of_one_link_delays_no_record_of_another`.

**Cost.** After a stall that leaves more cells than one read takes, messages wait for the rest of the backlog and one period. By calculation, that is 3% of the stall at one cell a slot, and
up to half of it at 25. A relay that is too slow to read its cells now carries no messages, where it carried late ones.

**What remains** is the last step, which the journal shows to be undecidable. A receiver's own pause is still tested only in virtual time.
