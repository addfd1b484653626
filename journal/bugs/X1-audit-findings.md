# X1: the audit's P2 and P4 findings on 400 hosts

Both were documented behavior, which the audit took for a violation. Each is now reproduced in virtual time.

## P2: a circuit whose paths shared relays

A link of the source's only home had left service 10 ms before the attach. A later run on 100 hosts had the same finding, with a full history: the answer came with `degraded` and `rerouted`, six seconds before the first recorded fault.

- **Cause.** The leader finds one route where no pair exists. The ingress adds the circuit's own route to the destination's other home as a standby, which may overlap it. An open of an existing flow returns its present state.
  The audit allowed for that only after a recorded fault, and a run records none before its replay.
- **Test.** `repaired_circuit_whose_paths_overlap_is_degraded_from_the_attach_on`.
- **The audit** now accepts such paths without a fault if the flow is a circuit, the answer came with `rerouted`, and its state is not `protected`. Its test plants the lack of each condition.

## P4: a last message that expired after 39.6 ms

The flow's previous message was `unconfirmed` after 0.9 s, so a host was stalling. The ingress looks the flow up before it judges an age, so that rejection shows that it held the grant.

- **Cause.** A sender converts its time to the ingress's with the lower limit of their clock offset, so the age is too high by up to one round trip. The audit required a wait of the whole bound.
- **Test.** `message_expires_before_its_bound_by_at_most_the_round_trip_to_the_ingress`.
- **The audit** now allows 3 ms, which is what the promises assume for the two client hops. With the recorded hosts, the ingress overstates ages by at most 2.4 ms. The rejection still breaks P3.

The audit also left out of `DroppedFlow` any policed message that was offered late. It now requires that the actual offers exceeded the token bucket.
