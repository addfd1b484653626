# LD1: `status` showed a joining planner as a follower

- **Found by** a model, when `sole_planner_moves_by_a_restore_and_then_grows_to_three` failed once: an open stayed `pending` with two of three planners up. That run kept no log, and six more passed.
- **Cause,** reproduced in virtual time. During Raft's joint membership, a planner reported the old and the new voters together. An operator who then stopped an old voter left the old set without a majority.
- **Fix.** A planner reports the old voters until its log has the final membership.
- **Test.** `added_planners_report_themselves_as_voters_only_once_they_can_elect_a_leader`.
- **Cost.** None.
