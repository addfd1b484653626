# TB1: a slow receiver lost alarms while it took overdue telemetry

- **Found by** a model tester on 0.7.0: 161 of 300 alarms, in bursts of 50, were `not_delivered`.
- **Cause.** Since [Y1](Y1-backlog-starves-lower-class.md), a class took precedence only once it was due. That left a whole burst a quarter of its bound.
- **Fix.** A lower class goes first only if the higher one's backlog, at the rate at which it is being taken, still ends before it is due. The rate is that of the current wait, so one stall of the application affects one decision.
- **Tests.** `overdue_storm_fails_no_message_in_a_burst_of_a_higher_class` failed before. `backlog_of_a_higher_class_leaves_its_spare_time_to_a_short_bound` guards Y1. The testers' cases of TB1, Y1 and R2 lose no alarm or control message.
- **Cost.** A counter for each class. A backlog that needs nearly all of the application's time now displaces the lower classes from its start.
- **Rejected.** A moving average of the service time would bring Y1 back after each stall.
