# K12: a fall in latency is taken for a pause (open)

**Found by** the analysis in [clock-pauses](../clock-pauses.md). A model tester reproduced it on release 0.5.0.

**How it shows.** The only link of two relays falls from 28.8 ms to 0. Each relay adds a pause to the ages, and 12 trips with the least admissible bound of 94 ms fail.

**Why it stays.** A pause of the local clock and a fall of every inbound latency give the same cells until a round trip has passed. In one case a message is stale, and in
the other it is owed. Waiting for the round trip takes longer than such a message has left, and P3 forbids the stale delivery.

**Considered.** The pause is counted more than once: by the ingress and its forwarder, and by the egress's clock filter and forwarder. Counting it once at each relay still
gives 29 + 2 × 31 ms in this case, which leaves no margin, and each count covers a different order of events. It was not changed.

**Attempted.** An arriving record gets the pause from the clock filter, and again from the forwarder if its origin is up to 50 ms after the pause. I took the first out wherever the second applies.
With a fall of 9 ms on a 10 ms link, the largest overstatement was still 28.9 ms, and not 20: an origin within one fall of the end of those 50 ms gets both. It was reverted.
Counting once needs each record to name the pauses that its age includes, in the forwarder, the egress and the sender, and would still leave one count at each end of the link.

**Rejected.** Booking a false pause at each relay in the bound adds each link's jitter once more, so eight jittery hops no longer fit 40 ms.

**Test.** `only_link_that_gets_faster_adds_no_age` is an expected failure.
