# 22.3: a gateway's alarms stayed raised after it went back to an earlier release

- **Found by** a model tester, before release 0.14.0, in 2 of 2 runs with release 0.12.0. It is a regression from the fix of 16.4.
- **Cause.** An alarm ends only on [evidence](../alarm-evidence.md), and a gateway of 0.13.0 or earlier sends no list while it has no alarms.
- **Fix.** Such a gateway does poll its homes, and states its cluster version. After 15 s of those polls, a home lists an empty run for it, and takes the summary from each list that precedes the first poll.
  The console ends an unlisted alarm if no home has its run's summary, and a home shows a list without one or has an earlier release itself. No format changes.
- **The sibling.** An alarm that was cleared only because no home listed it was never raised again, for example after a pause of an earlier gateway. Now it is.
- **Rejected.** Letting the relay mark the alarms as ended needs no change of the console, but cannot be undone if the gateway was only paused while its partner restarted. Dropping the old list loses the failed trips that no console has read.
- **Tests.** `gateway_of_an_earlier_release_ends_the_alarms_of_its_predecessor`, `failed_trip_before_a_downgrade_is_notified` and `partner_of_an_earlier_release_hides_no_fault_of_a_paused_gateway`. The tester's script passes.
- **Cost.** The polls do not tell the two gateways of a pair apart. So the alarms of the second one to go back end after 5 minutes, and so do those of a stopped gateway whose partner has an earlier release.
