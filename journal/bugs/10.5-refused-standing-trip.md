# 10.5: `configure` exited 0 although a standing trip was refused

**Found by** a model tester, on release 0.8.0.

**Cause.** A refusal was one warning among others.

**Fix, in part.** The files are written, and the command then compares each standing trip's row with its circuit. It names those that differ or have none, and exits 1.
Refusing to write would block an urgent change, such as a revocation, on an unrelated row.

**Open.** A new row that lacks capacity or routes still exits 0. Three of the independent testers' scripts, which must keep passing, configure such an inventory and require
status 0: they buy lines afterwards, drain a link, or repeat the command. Deleting `waiting_rows` in `planning.rs` completes the fix once those scripts accept status 1.

**Tests.** `standing_trip_is_reported_if_its_deadline_the_policy_or_an_edit_is_refused`; `new_standing_trip_is_reported_if_it_lacks_capacity` is the expected failure.
