# R2: at an overloaded receiver, short bounds displaced long ones

- **Found by** a model tester. A receiver took 100 messages a second of 310. About 70% of the alarms with a bound of 2 s expired, and none before the fix of M5.
- **Cause.** In the order of expiry, an alarm reached the front only in its last 100 ms, and was then dropped as often as the telemetry.
- **Fix.** A message is due after three quarters of its remaining time. Among overdue messages, the highest class goes first.
- **Tests.** `overloaded_application_takes_a_message_with_a_long_bound` and `overload_fails_no_message_of_a_higher_class_or_with_a_much_longer_bound`.
- **Cost.** A second tree insertion for each message, not measured. An overload now falls on the lowest class, and within a class on the shortest bounds.
- **Rejected.** Strict class priority brings M5 back for a backlog of alarms. Round robin makes a short bound wait for every flow with a backlog.
