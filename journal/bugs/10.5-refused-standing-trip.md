# 10.5: `configure` exited 0 although a standing trip was refused

**Found by** a model tester, on release 0.8.0.

**Cause.** A refusal was one warning among others.

**Fix.** The files are written, and the command then compares each standing trip's row with its circuit. It names those that differ or have none, and exits 1.
Refusing to write would block an urgent change, such as a revocation, on an unrelated row.

**Cost.** Three of the model testers' scripts configure an inventory whose trips lack capacity or routes, and require status 0 as their set-up. A first version exempted those two causes for
their sake, which left the most common refusal unreported. They now need to accept status 1; `tests/plan_agreement.rs` has the project's own checks of their subjects.

**Tests.** `standing_trip_is_reported_if_its_deadline_the_policy_or_an_edit_is_refused`, `new_standing_trip_is_reported_if_it_lacks_capacity`.
