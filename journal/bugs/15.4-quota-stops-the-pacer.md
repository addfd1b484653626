# 15.4: the event loop's load stopped the pacer under a CPU quota

**Open.** The fix below was removed before the release, since it [lost trips](22.50-quota-pause-loses-trips.md) at a relay within its quota.

- **Found by** the storm on 100 hosts: after a crash, two surviving links ran at another rate, at a host that lost 1.9 cores to its hypervisor.
- **Reproduced** with four relays of normal priority on four cores. One was moved into a control group with a quota of 0.46 cores, of which it used 0.37. At 7 s its site's other relay crashed, and 4,000 setups a second began.
  The crash alone, under a steady load, added only 0.02 cores, and delayed cells by up to 33 ms with that quota.
- **Cause.** The kernel stops every thread of a group that has used its quota, until the period ends. The pacer skips slots that are 50 ms old. A quota does not apply to real-time threads, so a relay with that priority is not affected.
- **Removed fix.** Without real-time priority, the event loop reads the quota at its start and after a pause. It pauses while the process has used 90% of it within one period (`cpu_budget.rs`). It keeps 10%, so a relay whose pacer alone exceeds the quota still works.
- **Caught by a test.** The first version, with which the table was measured, read the quota every second. `storm_behind_a_proxy_adds_no_packet_wake_up_or_system_call_at_the_relay` counted those reads.
- **Wrong guess.** I took the event loop for the only load. The event log's thread formats a second's rows at once, in up to 45 ms, and still stopped the pacer. Under a quota the event loop now formats them.

| Development build, one row for each run | Stopped after the crash, ms a second | Schedule error of the worst link, p99 / most, ms | Cells captured | Setups granted, of 28,000; p50, ms |
|---|---|---|---|---|
| Before | 113 to 353, in three sampled seconds | 34.3 / 50.8 | 103,952 | All; 32 |
| Event loop only | Up to 123 | 19.9 / 50.9 | 103,998 | 26,236; 129 |
| With the rows | 9, once | 1.0 / 7.7 | 104,002, none skipped | 26,769; 114 |
| The same | 0 | 1.1 / 8.4 | 104,002, none skipped | 24,944; 246 |

Without a quota, the same busy cores gave 1.0 / 5.2 ms. None of these four runs missed a trip.

The last version ran twice, while other jobs overloaded those cores. The quota never stopped it after its start, but the runs say nothing about lateness: they missed 148 and 11 of 1,280 trips, with a p99 of 8.4 and 3.1 ms.
The former code, right after the second, was stopped for up to 38 ms a second, and missed 12, with 2.8 ms.

- **Tests, removed with it.** `event_loop_that_needs_a_whole_core_never_uses_up_the_quota`, the other tests of `cpu_budget.rs`, and `lowest_quota_among_the_ancestors_counts_in_both_versions`. They do not run a real control group.
- **Cost.** A relay at its quota has a tenth less of it, and its pacer no longer yields its part. Here that cost 4 to 11% of the setups.
- **Still open.** A relay cannot read the quota of a hypervisor, which is the likely cause on the 100 hosts. It does not notice a quota that is first imposed while it runs, or count other processes of its group, and its start can use up a period.
