# TF2: a backlog of alarms with time to spare expired all commands

- **Found by** a model tester, before release. It is a regression of [TB1's fix](TB1-overdue-storm-expires-a-burst.md): 62 of 83 commands failed, against 8 on 0.7.0.
- **Cause.** A backlog that needed over three quarters of its bound was behind from its start, however little the lower classes needed.
- **Fix.** It is not behind while the whole queue can be taken within fifteen sixteenths of its bound. A storm of a lower class makes the queue too long for that.
- **Test.** `backlog_that_ends_after_its_due_time_does_not_displace_a_sparse_lower_class`.
- **Cost.** Such a backlog has less margin for a stall of the application.
- **Remains.** Overdue alarms still go first, so the tester's case loses 9 commands.
