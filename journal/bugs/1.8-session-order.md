# 1.8, K2, 2.1: homes disagree on a session

- **Found by** model testers (`clients/stale_claim_*`, `clients/simultaneous_*`, `recorder/known_k02_two_receivers`): one home was disabled, or no or two sessions survived.
- **Cause.** Each home ordered sessions by its own clock, accepted requests of abandoned connections, and knew nothing of the other home.
- **Fix.** Relays compare ranks that depend on no clock, ignore older connections, and query the other home for a rival receiver.
- **Test.** `tests/delivery/sessions.rs` in `flatwire-edge`.
- **Cost.** New API fields, and one query between the homes for each subscription.
