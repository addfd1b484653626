# K22: verdicts without evidence

Found by a model, by reading. P2 to P4 were `held` whenever no violation was recorded. A detected leak was ignored on shared cores. A late
cell was `host_limited` if the pacer had waited for a core, although the relay's own threads cause such waits.

A promise is now `not_checked` unless the run exercised it. A detected leak always violates P1. A link whose late cells need run-queue waits
as their explanation is `not_checked`, and so is P1 then. Cost: a run without root seldom gives a verdict on P1.

Tests: `promises_without_evidence_are_not_checked`, and `run_queue_wait_excuses_only_its_own_duration_outside_the_stall_of_a_core`, whose two
`host_limited` rows became `not_checked`.
