# K19: send times reveal a storm on busy relays and small hosts (open)

**Found by** the runs in [busy-relay](../busy-relay.md), and by a model tester on release 0.5.0.

**How it shows.** At 200,000 filled cells a second, a classifier reaches an AUC of 0.79 to 0.88. Relays with one or two cores and clients or a planner leak too.

**Likely causes.** With short periods, the send calls leave no time for a guard that covers full cells. A pacer that shares its core waits for the storm's other work. The kernel
times the cells within one call.

**What was done.** The pacer's work no longer depends on the size of a client's burst ([3.2](3.2-client-bursts-shift-cells.md)). No other cause was removed, and the leak runs
were not repeated, since they need an idle host.

**Test.** `send_times_of_a_busy_relay_are_the_same_for_cells_that_exceed_its_guard` is an expected failure. It shows the first cause in virtual time.
