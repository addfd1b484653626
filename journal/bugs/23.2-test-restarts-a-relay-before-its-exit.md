# 23.2: a test restarts a relay before its exit

**Found by** a run of CI on an overloaded host.

**How it showed.** In one shard of the gateway suite, every test that needs both routes failed from the eighth on. The seventh kills the transit relay and ends about 100 ms later. The relay that the fixture then started had exited at once, and its error output was discarded.

**Cause, inferred.** The fixture did not wait for the killed process, which keeps its ports and the lock of its state directory until it has exited. The same two files passed alone.

**Fix.** `Cluster.restart_relay` waits for that exit, and keeps the new relay's error output. No limit, workload or assertion changed.

**Test.** None shows the race by itself.

**A model tester's verdict,** from reading the code, without a run. The suite is as strict as before, and the old fixture was wrong.

- The kill is the same SIGKILL at the same moment, and `crash_relay` still does not wait. The new wait is only in the fixtures' teardown, after a test's assertions.
- `run_relay` first calls `lock_state_directory`, which tries the lock once and fails with "another relay is using". The bind of a link address that is still held fails too. That refusal is intended, so the fix hides no fault of the relay. The old fixture started the relay once, and the cluster is shared by all tests of a run.
- That this race caused that failure remains an inference, since the error output was lost.
- The wait has no timeout, so a process that never exits would hang the suite. The fixture still does not check that the new relay stays up.
