# M1: two homes used different routes of a repaired circuit

**Found by** a model tester, on a build that had the fix of 1.7.

**How it showed.** After a repair the planners stopped, and one home of the source restarted. An unprotected circuit then had no ingress, and 40 of 40 trips
failed. A protected one was `protected` while both of its real routes crossed one transit relay.

**Cause.** The restarted home runs the circuit's own routes. The other still counted on the repair's route from that home.

**Fix.** While the link state shows the other home as starting, an ingress replaces that home's routes by the circuit's own, and only then compares the two sets.

**Test.** `own_ingress_resumes_when_that_of_the_repair_restarts_without_a_planner`. Its first form cut a link. Since the fix of C9, a repair keeps the ingress after
such a cut, so that form failed its set-up assertion and no longer reached the bug. A pause now moves the ingress, and fails without this fix. The cut remains as
`circuit_that_was_repaired_around_a_cut_outlasts_a_restart_of_the_other_home`.

**Cost.** As for a standby route, nobody has tested the bound for a mixed set, so the receiver may give up a gap early by the difference of the age uncertainties.

**Rejected.** Using the own routes whenever the other home is starting would stop a working repair while that home still rejects messages.
