# 23.2: a test restarts a relay before its exit

**Found by** a run of CI on an overloaded host.

**How it showed.** In one shard of the gateway suite, every test that needs both routes failed from the eighth on. The seventh kills the transit relay and ends about 100 ms later. The relay that the fixture then started had exited at once, and its error output was discarded.

**Cause, inferred.** The fixture did not wait for the killed process, which keeps its ports and the lock of its state directory until it has exited. The same two files passed alone.

**Fix.** `Cluster.restart_relay` waits for that exit, and keeps the new relay's error output. No limit, workload or assertion changed.

**Test.** None shows the race by itself.
