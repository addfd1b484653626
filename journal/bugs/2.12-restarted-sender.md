# A restarted sender did not regain its flow without planners

**Found.** By model testers, with a client timeout of 3 s, and with a circuit whose specification had changed.

**Cause.** The relay answered from its table only after 5 s, when the client had dropped the request. It also looked only at the newest flow of the name.

**Fix.** It answers once the planners have been silent for 1 s, counted across repeated opens, and finds the flow by its specification.

**Test.** `restarted_sender_regains_its_flow_after_1_s_without_a_planner` in `crates/core/flatwire-edge/tests/delivery/requests.rs`. The changed circuit has no regression test.

## A flow with a long bound returns late

**Cause.** A restarted ingress accepted nothing for one bound, since the previous boot may have sent a full burst.

**Fix.** It waits only until that boot's token bucket is certainly full again, if that is sooner. The script's flow returns after 0.72 s.

**Wrong guess.** That the refill time alone would do. After a stall, the previous boot sends its backlog at once, with nominal starts up to a bound ahead.
An ingress now holds such a flow's records until they are at most 500 ms ahead.

**Test.** `long_bound_flow_returns_within_1_s_and_both_boots_together_keep_its_booking`, which fails without either part.

**Cost.** After a stall of over 500 ms, a sender at its peak rate has its messages delayed by the excess, until its bucket refills.

**Open, with no safe fix.** A restarted relay may have an old or empty disk, so it cannot tell a quiet previous boot from one that sent a burst just before its crash.

- If the bucket refills more slowly, a second burst would exceed the booking and delay other flows. Starting with an empty bucket would instead reject
  messages within the contract of a flow that reports `protected`.
- A receiver fails a new sender's messages if it reads one of the predecessor's after they were sent.

Two runs show that no rule at the ingress helps. In one, the sender was idle before the crash and sends a burst 1 s after the restart. In the other, a faulty sender has also sent one just before the crash, and its
records still wait in transit. The ingress and the egress see the same in both. The first burst is within its contract; the second would delay other flows.

**Rejected.** Booking one more burst covers one restart but not the next. Booking one for every possible restart would multiply the demand of a flow with one message in 10 s by about 20.

## Two failed attempts

Both ran in the edge's harness, with a bound of 4 s and 100 messages a second.

- **An empty bucket after 550 ms.** The expected failure passed. Of a burst of 300 within the contract, 1 s after the restart, 254 were rejected while the flow was `protected`.
- **A new sender waits only for the bucket.** It started after 0.62 s instead of 4.02 s. Order is safe, since the receiver keeps it between sessions. But with a receiver that stalled across the restart
  for 0.8 s, 8 of 194 accepted messages failed, and 68 with 2 s. With the wait, none did.

The second half may have a safe fix, which was not built. An egress drops the previous boot's keys with the new session, so each home of a destination could report when it holds no unacknowledged
message of the flow. That needs a new peer message, and a way to shorten a wait that `Claimed` has already announced.
