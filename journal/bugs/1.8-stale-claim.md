# A claim from an abandoned connection disabled a home

**Found.** By a model tester: after a LAN outage or a pause, the other home's crash cost every trip.

**Cause.** The old connection's claim arrived last and took the session, and that connection's end cleared it. A subscription had the same defect.

**Fix.** A home remembers each session's latest connection and ignores earlier ones. The library sends nothing on a stream before the relay has numbered it, so both agree on the order.

**Test.** `requests_of_an_abandoned_connection_do_not_displace_its_successor` in `crates/core/flatwire-edge/tests/delivery/sessions.rs`.

**Cost.** Eight bytes for each session.
