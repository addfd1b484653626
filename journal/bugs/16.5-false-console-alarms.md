# False `circuit_outage` and `admission_stopped` alarms

- **Found by** a model tester: an outage of every circuit of the site when the console's relay lost its links, while 40 of 40 trips arrived; and `admission_stopped` for 15 of 22 publications.
- **Cause.** The first ignored an endpoint's other home. The second compared the new version with a planner's status from before it.
- **Fix.** A home that is out of reach and has a link that is not known to be down may join the ends, so the state is unknown. That also applies to the near home's own `down` and `no_gateway`. A version counts once the planners have been polled after it.
- **Test.** `home_beyond_a_partition_may_carry_the_circuits_and_a_crashed_one_does_not`, `new_version_stops_admission_only_if_the_ledger_lacks_it`.
- **Cost.** If one home and the other's lines fail at the same instant, the console cannot tell that from its own isolation. It raises `console_cut_off`, and the outage follows from the gateway's reports.
