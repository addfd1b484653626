# R2: at an overloaded receiver, short bounds displace long ones (open)

- **Found by** a model tester. A receiver took 100 messages a second of 310. About 70% of the alarms with a bound of 2 s expired, and none before the fix of M5.
- **Cause.** In the order of expiry, an alarm reaches the front only in its last 100 ms, and is then dropped as often as the telemetry.
- **Why M5's fix stays.** M5 failed alarms at a receiver that was under 20% busy. R2 needs one that cannot take its admitted load, and the senders are told.
- **Not tried.** A queue for each class, or round robin among flows. The latter delays a burst on one flow behind every other flow's backlog.
- **Test.** `overloaded_application_takes_a_message_with_a_long_bound`, which is expected to fail.
