# A restarted sender did not regain its flow without planners

**Found.** By model testers, with a client timeout of 3 s, and with a circuit whose specification had changed.

**Cause.** The relay answered from its table only after 5 s, when the client had dropped the request. It also looked only at the newest flow of the name.

**Fix.** It answers once the planners have been silent for 1 s, counted across repeated opens, and finds the flow by its specification.

**Test.** `restarted_sender_regains_its_flow_after_1_s_without_a_planner` in `crates/core/flatwire-edge/tests/delivery/requests.rs`. The changed circuit has no regression test.

## A flow with a long bound returns late

A restarted ingress accepts nothing for one bound. This is not fixed. The previous boot may have sent a full burst just before its crash, and those records hold their
booking for up to the bound. The new boot cannot know that, and a second burst on top would exceed the booking and delay other flows.
Starting with an empty token bucket would be safe, but would reject messages within the contract of a flow that reports `protected`. Only state that survives the crash,
at a write for each burst, would allow an earlier start.
