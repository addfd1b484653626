# A wall-clock step at a read made cells look early

**How it showed.** By reading the code; no run had it. The kernel stamps a cell on the wall clock, and the pacer converts that with the offset at the start of its read or at the previous one, whichever gives the later time.

**Cause.** Neither offset holds for a cell that is stamped after a backward step during the read, or between two opposite steps. Such a cell looked up to 1.1 ms early, which lowers the clock filter's minimum, and so the ages.

**Fix.** The pacer also reads the offset after each receive call, which needs no system call. Once in each read it asks the kernel whether the clock was set, and then ignores timestamps until the socket has been empty. That is one more constant system call.
Asking after each receive call would also cover two opposite steps within the microseconds of one read, for a system call for each link. That was left out.

**Tests.** `step_of_the_wall_clock_makes_no_arrival_early` and `opposite_steps_between_two_reads_make_no_arrival_early` test the conversion. No test steps the clock under a running relay's read.

**What failed.** The timer first expired at the largest time. `faketime` added its offset to that, the sum overflowed, and the relay of the deployment test did not start with a clock of 1971. It now expires in 2242.

**Steps within one read.** The pacer now asks the kernel after each receive call that returns a cell, in place of once for each read. Each link compares a count of steps, so a step that one link finds also counts for the others.
That costs one `poll` for each further link with a cell, at any load. Only the conversion has a test, since stepping the host's clock would disturb the other tests.
