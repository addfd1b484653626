# H2: a planner that has never run blocks a restart

- **Found by** a model tester, in an attempt to break the fix of G5. A version had replaced a dead planner by one that was not started yet. After one
  voter's restart, admission stopped.
- **Cause.** That fix made a poll wait for every listed planner, since any might have become a voter.
- **Fix.** A majority of the earlier voters stores each such change. If it outnumbers the silent voters and the disks that may be old, a report
  would show the change, and the poll need not wait.
- **Tests.** `restart_does_not_wait_for_a_successor_that_has_never_run`; `old_disks_erase_no_grant_in_random_histories_of_the_voters` for safety.
- **Remains.** A sole voter, or three voters of five listed planners, still wait. Their disks alone cannot show that the others never voted.
