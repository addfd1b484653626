# TG1: the rollback check waited for a dead relay

- **Found by** a model tester, in the fix of [K28](K28-snapshot-with-memory.md). With one planner's host dead, admission resumed 1 to 4.7 s after another planner's outage, against under 1 s in 0.7.0. No release has that.
- **Cause.** Each vote and the first append waited for a poll of their own, and each poll for the dead relay.
- **Fix.** A poll serves for 12 heartbeat intervals. It ends once every relay in service has answered, if the link state shows most relays and the checked planner's in service.
- **Tests.** `check_does_not_wait_for_a_relay_that_is_out_of_service`, `election_ends_within_3_s_of_a_restart_while_a_relay_is_silent`.
- **Cost.** A relay whose links are just returning may not count.
