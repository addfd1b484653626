# 23.80: the leak benchmark aborts with recorded stalls and feeders

**Found by** a model tester, who wanted a leak test of large slots with stalls. Release 0.14.0 has it too.

**How it showed.** `bench leak --host-traces DIR --cells-per-second 48000` aborted with an index out of bounds in the link emulator, in six of six runs.

**Cause.** The traces are assigned to the planned grid, and the benchmark adds the feeders afterwards. It adds the relay of `--watch idle` in the same way.

**Fix.** Both combinations are refused before anything starts. Replaying traces on those relays was not attempted.

**Test.** `leak_benchmark_refuses_host_traces_with_added_relays`.

**Cost.** None.
