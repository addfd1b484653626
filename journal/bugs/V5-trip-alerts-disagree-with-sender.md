# V5: critical alerts fired for confirmed trips, and not for a lost one

**Found by** a model tester, on release 0.6.0, with Prometheus and the packaged rules.

| How it showed | Cause | Fix |
|---|---|---|
| Removing a drained home gave `rejected` rows and `FlatwireTripFailed` for confirmed trips | The home without a route rejects every copy. The version detached the sender before it reported, and the home then judged by the new list of homes | Such a home records only what a library reports. The list of homes is read when the trip arrives |
| A stall of one of two homes gave `unconfirmed` rows | The timeout ran before the waiting reports were read | The timeout also lasts ten ticks of the event loop, and a stall counts as one |
| A trip that was lost in a crash of the only home raised nothing | The sender reported only to attached homes, and a relay ignored the outcome of a trip that it had not seen | The sender keeps each report until the home has answered a later ping, and repeats it after a reconnect. The relay records a failure unless it has recorded that leg |

**Tests.** `unreported_rejection_at_the_home_without_routes_is_no_failure`, `stall_expires_no_trip_before_its_report_is_read`,
`reported_failure_counts_once_whether_or_not_the_relay_saw_the_trip`, `trip_that_is_lost_in_a_crash_is_reported_to_the_restarted_home`,
`report_is_repeated_only_if_its_home_may_not_have_read_it`.

**Cost.** A relay remembers 65,536 legs, and a sender up to 4,096 reports for each home. A trip that failed in the last 1.5 s before its home
restarted can have a second row there, with the same outcome. A home that returns late raises its alert then.

**Rejected.** Counting no unreported failure of a source with two homes: a sender that crashes with a lost trip would raise nothing.

**Limit.** A library of 0.6.0 repeats no report. A sender that ends before its only home returns reports nothing, which leaves the `gap` row.
