# K28: a host that resumes from a snapshot of its memory can lose grants (partly open)

- **Found by** a model that reviewed the fix of [K18](K18-restart-with-one-planner-down.md), and shown in virtual time.
- **Cause.** The relay's old watermark vouched for the old disk of a planner that was stopped during the snapshot. 0.6.0 would not have trusted that disk.
  A grant was lost if the other planners that had it were down too.
- **Fix.** A relay discards its watermarks on each sign of a resume: no link in service, a clock pause of 50 ms, or 2 s without an event from its forwarder.
  A planner uses only an answer from 100 ms after its peers' reports, by when the relay has read its neighbors' cells.
- **Tests.** `snapshot_of_a_host_with_its_memory_does_not_erase_a_grant`, `clock_that_was_set_back_or_has_jumped_discards_the_watermark`. No real virtual machine was resumed.
- **Cost.** A relay that is cut off or stalls while its planner is stopped brings K18 back. So no test on real processes asserts that fix in CI.

## A planner that runs during the snapshot

- **Cause.** It never boots. Together with a planner that had missed the grant, it formed a majority.
- **Fix.** The rolled-back planner can know nothing, but the other knows that it has had no leader. After 12 heartbeat intervals of that, it asks the relays for the latest entry that they have applied
  before it votes, is elected or follows. Such an entry is committed, so the check never refuses a candidate that Raft would elect on intact planners.
- **Tests.** `snapshot_of_a_running_planner_does_not_erase_a_grant` (leader and follower, three and five planners), and two more in `memory_snapshots.rs`. No real virtual machine was resumed.
  The harness cannot roll a leader back within its term, so the comparison with the follower's own commit index has no test.
- **Cost.** While a planner is down, admission resumes a poll later after an outage of another; see [TG1](TG1-rollback-check-waits-for-dead-relay.md). In that state a compromised relay can stop admission by claiming a later entry,
  until it is cut off or the planner returns. The log names it.
- **First attempt.** Each vote waited for its own poll, which outlasts the election timeout while a relay is silent. In 720 random outages with one planner down, the next grant took up to 6.8 s.
  A poll now serves for 12 intervals: median 0.50 s and at most 3.5 s, against 0.23 s and 2.6 s with no check (`election_ends_within_3_s_of_a_restart_while_a_relay_is_silent`).
- **Rejected.** Applying the boot rule after each sign of a resume: with one planner down, every stall of another would stop admission.
  Recovering the flows from the relays after the election: the new leader would first give wrong answers, and closes and request epochs would stay lost.

## What remains

B and C grant a flow between relays at C's site while A is cut off. Then that site fails, and B is rolled back. A, B and every reachable relay are now in the same state as if the site had failed before the request.
Admission must continue in that history, with two of three planners, so it continues in this one. **No fix exists** for that. The expected failure is `snapshot_does_not_erase_a_grant_whose_relays_are_down`.

Two cases could be fixed, at the price of a poll in every failover: a rollback that completes within 0.9 s of the leader's last contact, and five planners of which a cut-off leader keeps contact with one follower.
