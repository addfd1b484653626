# TS1: after the removal of a planner, a minority partition stopped every open

- **Found by** a model tester, on real processes. It is a regression of the fix for [TM2](TM2-open-waits-at-a-minority-home.md).
- **How it showed.** Of four planners, one had been removed. One home was cut off with one of the three others. Opens at both homes ended `pending`, although the second reached the leader.
- **Cause.** A home without a majority left an open to the other home, and counted removed planners. So each home left it to the other.
- **Fix.** Removed planners do not count. A home leaves an open to the other only if a majority is out of its own reach, since a tie can include a planner that is not a voter yet.
- **Test.** `open_is_submitted_unless_a_majority_of_the_present_planners_is_out_of_reach`.
- **Cost.** At a tie, an open can wait 5 s at a home without a leader, as before TM2.
