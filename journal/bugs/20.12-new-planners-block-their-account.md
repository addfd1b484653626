# 20.12: planners that lacked an account blocked the version that added it

- **Found by** a model tester, before the release. The fix of [12.5](12.5-user-edit-disconnects-planners.md) had introduced it.
- **How it showed.** One planner grew to three, and `users.csv` lacked the account of the new ones. The version that added it was refused even with `--force`, since the planners "could lose their majority".
- **Cause.** The check required a connected majority of all listed planners. A planner that has never connected has no vote.
- **Fix.** The check counts the leader's voters and every connected planner. If the leader does not answer, it counts all.
- **Test.** `planners_that_have_never_connected_do_not_block_a_change_of_the_accounts`.
- **Cost.** One query to the leader for a version that changes the operators.
