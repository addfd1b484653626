# A ready receiver dropped its first messages

**Found.** By model testers, on routes whose least latency was declared over 20 ms too low, and after a reset of the receiver's stream.

**Cause.** A receiver drops what looks older than its start, and waited a fixed 20 ms for overstated ages. The library also waited 50 to 150 ms before any reconnect.

**Fix.** The egress tracks the largest age error of the paths to each endpoint, and reports it at the subscription. The receiver reports ready that much later. The reconnect interval counts from the previous attempt.

**Test.** `ready_receiver_takes_a_message_whose_route_overstates_its_age` in `crates/core/flatwire-edge/tests/delivery/replacement.rs`. The reconnect has no regression test.

**Cost.** A receiver is ready later by the age error, which never decreases until the relay restarts. `relay.proto` gains an event.

**Remaining.** A relay that has just restarted reports only the flows that it has read so far.
