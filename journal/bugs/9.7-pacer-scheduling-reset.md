# 9.7: a reset of the pacer's core went unnoticed

**How it showed.** After all threads of a relay had their CPU affinity reset, as a cpuset change does before Linux 6.2, the pacer shared its core with the event loop. Nothing was logged.

**Cause.** Cores and priorities were set once. The same held for the event loop's priority, and for a planner, gateway or console, which moved its threads only when the claims changed.

**Fix.** Each second the relay compares every thread with what it had at the pacer's start. It returns the pacer and its spinner to their core and policy, moves other threads off that core, and
lowers any that has reached the pacer's priority. If the kernel refuses, it keeps the fault `pacer scheduling`. Other changes stay, so an operator can still confine the other threads. Event loops set their priority in
every interval, and the other daemons move each thread that may run on a claimed core.

**Tests.** `cores_and_priorities_are_restored_after_a_reset` (root), and `core_that_is_no_longer_available_is_a_fault`.

**Cost.** A few system calls for each thread and second, whatever the load. A reset has its effect for up to a second. Threads of other programs on the pacer's core are not detected.
