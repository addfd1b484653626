# TF2: a backlog of alarms with time to spare expired all commands

- **Found by** a model tester, before release. It is a regression of [TB1's fix](TB1-overdue-storm-expires-a-burst.md): 62 of 83 commands failed, against 8 on 0.7.0.
- **Cause.** A backlog that needed over three quarters of its bound was behind from its start, however little the lower classes needed.
- **Fix.** It is not behind while the whole queue can be taken within fifteen sixteenths of its bound. A storm of a lower class makes the queue too long for that.
- **Test.** `backlog_that_ends_after_its_due_time_does_not_displace_a_sparse_lower_class`.
- **Cost.** Such a backlog has less margin for a stall of the application.

## Overdue messages with slack

- **How it showed.** The tester's case still lost 9 commands, in the time between the alarms' due time and the end of their backlog.
- **Cause.** An overdue message had the earliest due time, and so preceded every later one.
- **Fix.** While the whole queue fits before its expiry, it yields to a message that expires earlier, of another class or of its own.
- **Test.** `overdue_backlog_with_slack_expires_no_message_with_a_shorter_bound` failed before.
- **Cost.** The streams' keys are in a tree instead of a hash table, not measured. An overdue message can wait until a sixteenth of its time is left.
