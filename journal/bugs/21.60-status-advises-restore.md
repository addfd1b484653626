# 21.60: `status` advised a restore while a majority of the planners answered

- **Found** in the trace of a failed run of the fault plan `setup-storm`. The leader's answers waited behind pages of `flow list` (14.2), while both followers answered and 600 flows a second were granted.
- **Cause.** Any silent planner led to the remedy for a lost majority. A restore from an older backup would have lost grants.
- **Fix.** If a majority answers and is trusted, the remedy names the silent planner and the links.
- **Test.** `restore_is_advised_only_without_an_answer_from_a_majority`.
