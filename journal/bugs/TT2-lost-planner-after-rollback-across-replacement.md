# TT2: no leader with `--lost-planner` after a rollback to before one replacement (open)

- **Found by** a model tester, as a remainder of [TO5](TO5-rollback-across-planner-replacements.md). One of three planners was replaced, all disks returned to an earlier copy, and a second planner was gone for good.
  Traffic ran and admission stopped. `status` advised `--lost-planner`, which was already given.
- **Cause.** The voter reset counts only removed voters against the old log's quorum, and not those that are declared lost.
- **Not fixed.** The reset forces a membership outside Raft, and the boot rule's model does not cover it. There was no time to check a wider condition. No code was written.
- **Remedy.** `restore` from a backup.
- **Test** (expected failure). `admission_resumes_without_a_lost_planner_after_a_rollback_across_one_replacement`.
- **Also open**, without a test. A planner on a rolled-back state directory exits if `--lost-planner` names a planner that only a later version lists. Start it once without the option.
