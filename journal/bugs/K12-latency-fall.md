# K12: a fall in latency is taken for a pause (open)

**Found by** the analysis in [clock-pauses](../clock-pauses.md). A model tester reproduced it on release 0.5.0.

**How it shows.** The only link of two relays falls from 28.8 ms to 0. Each relay adds a pause to the ages, and 12 trips with the least admissible bound of 94 ms fail.

**Why it stays.** A pause of the local clock and a fall of every inbound latency give the same cells until a round trip has passed. In one case a message is stale, and in
the other it is owed. Waiting for the round trip takes longer than such a message has left, and P3 forbids the stale delivery.

**Considered.** The pause is counted more than once: by the ingress and its forwarder, and by the egress's clock filter and forwarder. Counting it once at each relay still
gives 29 + 2 × 31 ms in this case, which leaves no margin, and each count covers a different order of events. It was not changed.

**Test.** `only_link_that_gets_faster_adds_no_age` is an expected failure.
