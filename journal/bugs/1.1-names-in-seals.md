# 1.1: a trip reaches the wrong endpoint (open)

- **Found by** a model tester (`operator/second_restore_reuses_epoch`).
- **Cause.** A second restore reuses an epoch and its flow identifiers.
- **Fix.** Seals and claims are bound to the names of the flow and its endpoints. **That is not enough:** the script still shows a confirmed trip at the wrong endpoint, for an untraced reason.
- **Test.** `tests/delivery/identity.rs` in `flatwire-edge`; the script is an expected failure.
- **Cost.** A change of the protocol.
