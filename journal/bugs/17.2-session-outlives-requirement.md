# 17.2: a session outlives the suite or key that a version has replaced

**Found by** a model tester, on release 0.12.0.

**How it showed.** A relay of 0.11.0 was cut off during `upgrade finalize --force`. When its line returned, the old session resumed, and the link was in service for 55 s.

**Cause.** Every change of the required suite, the pre-shared key or the neighbor's static key left the sessions 60 s, whatever the link's state.

**Fix.** An outdated session exists only to carry traffic during the rekey that replaces it. It ends as soon as the link does not work in both directions, and otherwise after 3 s and twelve round trips. That rekey
repeats its initiation after a round trip instead of 1 s, so the time holds six suites. All three kinds of change take this one path.

Ending a working session at once would interrupt every link of the grid at each `finalize` and key rotation, and so both routes of a protected flow.

**Tests.** `outdated_session_does_not_resume_after_an_outage`. `a_session_under_a_replaced_key_expires` and `link_that_lists_a_key_never_runs_without_one` now allow 3.5 s instead of 61.

**Cost.** A key that reaches a relay over 3 s after the version that requires it interrupts the link until then, unless both ends still have an earlier one.
