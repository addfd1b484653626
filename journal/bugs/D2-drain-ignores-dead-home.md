# D2: `drain` exited 0 although a flow depended on the drained relay

**Found by** a model tester, on a build after release 0.5.0.

**How it showed.** An endpoint's other home was dead, or too far away for the deadline. `drain` named nothing, and stopping the relay stopped the flow.

**Cause.** The leader listed only routes that pass through a draining relay. The list of cut-off endpoints reads only the network file.

**Fix.** The leader also lists a flow if every working route to a destination starts or ends at a draining home of an endpoint with an active one.

**Test.** `drain_names_a_flow_whose_other_home_is_dead`.

**Cost.** Every `publish` exits 1 while such a flow exists.
