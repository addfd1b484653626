# D1: `drain` stopped the messages to a receiver at the drained relay

**Found by** a model tester, on a build after release 0.5.0.

**How it showed.** A receiver was attached to one of its endpoint's two homes. That home was drained and kept running, and all messages failed.

**Cause.** Repairs treated a draining home like a failed one, and moved both routes to the other home. The manual says that they stay.

**Fix.** A protected flow keeps its route at a draining home. Only routes that pass through the relay move.

**Test.** `only_an_unprotected_flow_leaves_a_draining_home`.

**Cost.** When the relay stops, such a flow runs on one route until its repair, about 200 ms.

**Limit.** A flow without protection still moves to the other home, since stopping the relay would interrupt it. Any repair may do that too,
so its clients must be attached to both homes.
