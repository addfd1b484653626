# W5: a publication discarded a stopped planner's watermark

- **Found by** a model tester, on a build with the fix of K18. A planner stopped, a version was published, another planner died, and the first could not rejoin.
- **Cause.** The relay forgot all watermarks with each version, in case the planner had run elsewhere.
- **Fix.** It forgets one only if the version moves that planner, or the relay has skipped a version.
- **Test.** `watermark_of_a_stopped_planner_outlasts_a_version_unless_its_relay_skips_one`.
- **Cost.** None.
