# TN2: a receiver that takes messages in batches lost alarms to telemetry

- **Found by** a model tester, before release: 321 of 600 alarms were `not_delivered` at an application that takes 20 messages and then works for 40 ms.
- **Cause.** [TB1's fix](TB1-overdue-storm-expires-a-burst.md) estimated the application's speed from the latest wait, which is near zero within a batch.
- **Fix.** The estimate is at least the mean time for a message since the class's backlog began.
- **Test.** `application_that_takes_batches_loses_no_message_in_a_burst_of_a_higher_class` took 9 of 70 before.
- **Cost.** A long stall early in a backlog looks like a batch, so that backlog precedes the lower classes until the mean has fallen.
