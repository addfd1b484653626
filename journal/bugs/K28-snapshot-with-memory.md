# K28: a host that resumes from a snapshot of its memory can lose grants (partly open)

- **Found by** a model that reviewed the fix of [K18](K18-restart-with-one-planner-down.md), and shown in virtual time.
- **Cause.** The relay's old watermark vouched for the old disk of a planner that was stopped during the snapshot. 0.6.0 would not have trusted that disk.
  A grant was lost if the other planners that had it were down too.
- **Fix.** A relay discards its watermarks on each sign of a resume: no link in service, a clock pause of 50 ms, or 2 s without an event from its forwarder.
  A planner uses only an answer from 100 ms after its peers' reports, by when the relay has read its neighbors' cells.
- **Tests.** `snapshot_of_a_host_with_its_memory_does_not_erase_a_grant`, `clock_that_was_set_back_or_has_jumped_discards_the_watermark`. No real virtual machine was resumed.
- **Cost.** A relay that is cut off or stalls while its planner is stopped brings K18 back. So no test on real processes asserts that fix in CI.
- **Still open,** as in every release. A planner that runs during the snapshot never boots, so the boot rule does not apply. The expected failure is
  `snapshot_of_a_running_planner_does_not_erase_a_grant`.
