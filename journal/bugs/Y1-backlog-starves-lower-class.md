# Y1: one overdue message starved its class behind an alarm backlog

- **Found by** a model tester, before release. It is a regression of [R2](R2-storm-expires-long-bounds.md): one delay of 85 ms cost 156 control messages.
- **Cause.** While any message was overdue, the highest class went first, even with seconds left.
- **Fix.** The class decides only among overdue messages.
- **Test.** `overdue_message_precedes_the_backlog_of_a_higher_class_that_has_time`.
- **Cost.** Under overload, an alarm waits until it is due.
