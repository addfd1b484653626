# 19.43: after a restore, `drain` exited 0 while flows used the relay

- **Found by** a model tester, on release 0.12.0.
- **How it showed.** 2,000 flows had moved to a relay since the backup, and their homes needed 10 s to report over thin lines. `drain` of that relay exited 0 meanwhile, and its stop took them down.
- **Cause.** The leader listed the flows to drain from the backup's routes.
- **Fix.** While anything is draining, a flow counts as undrained until a home of its source has been served in the present epoch, unless all of those are out of service.
- **Test.** `drain_after_a_restore_waits_for_the_report_of_each_flows_home`.
- **Cost.** Such a drain waits for the reports.
