# 20.60 A burst expires trips between a new proxy and a relay of release 0.12.0

**Found by** a model tester, before the release of 0.13.0. It is a regression of [the order in the frames](../attachment-as-a-link.md).

**How it showed.** With no fault, three admitted bursts of telemetry (1.6 MB each, with a bound of 2 s) expired 63 of 270 trips and 66 of 270 alarms of two other programs behind the same proxy.
With both ends on either release, none expired.

**Cause.** A relay of release 0.12.0 states no contracts. The proxy then booked every message without `is_urgent` with a deadline of 20 ms, and policed nothing.
A trip or alarm that followed a burst by more than 20 ms waited for all of it.

**Fix.** Without contracts, `RequestClassifier::book_message` books only the messages with `is_urgent`. So trips come first and the streams take turns with the rest, as in release 0.12.0.
The other direction always has contracts.

**Test.** `burst_without_contracts_delays_neither_a_trip_nor_another_client` in `flatwire-attachment/tests/bounds/order.rs`.

**Cost.** None once the relay is upgraded.
