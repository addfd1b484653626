# TT2: no leader with `--lost-planner` after a rollback to before one replacement

- **Found by** a model tester, as a remainder of [TO5](TO5-rollback-across-planner-replacements.md). One of three planners was replaced, all disks returned to an earlier copy, and a second planner was gone for good.
  Traffic ran and admission stopped. `status` advised `--lost-planner`, which was already given.
- **Cause.** The voter reset counted only removed voters against the old log's quorum, and not those that are declared lost.
- **Fix.** A voter that is declared lost and has not reported counts like a removed one. The reset still needs reports from a majority of the version's planners, and makes exactly those planners the voters.
  If the lost planner returns, its old voters have no quorum without a planner that has the later epoch. That is an argument: the boot rule's model does not cover the reset.
- **A second fault.** A planner on a rolled-back state directory exited if `--lost-planner` named one that only a later version lists. It now waits for its relay's version first.
- **Tests.** `admission_resumes_without_a_lost_planner_after_a_rollback_across_one_replacement`, which was the expected failure, and `lost_planner_may_be_one_that_only_the_relays_version_lists`.
- **Cost.** A misspelled name is refused only once the relay has answered.
