# K20: cells were late with no matching stall of the host

**Found by** the runs in [late-cells](../late-cells.md) and [busy-relay](../busy-relay.md), and by model testers on release 0.5.0.

**How it showed.** The demo exited 1 as root in 3 of 4 runs, and so did 4 of 6 full-rate storms. An idle relay could hold the host's one right to a whole core.

**Causes that were found.** The pacer's own work ([3.2](3.2-client-bursts-shift-cells.md), [3.5](3.5-pacer-delays-its-own-cells.md)). A pacer claimed the whole core at its
start, whether or not it would use it.

**Fix.** A pacer holds the claim only while its helpers run.

**Test.** `only_a_busy_pacer_holds_the_claim`.

**Cost.** Two parked threads in each further relay of a host.

**Still open.** The demo and the storms were not measured again on an idle host, so it is unknown how many late cells these causes explain.
