# Y6: a gRPC sender with a rank that named no receiver lost its messages

- **Found by** a model tester: 0 of 40 trips arrived. It was a cost of the fix for [K2](K2-two-receivers.md).
- **Cause.** An unconfirmed receiver gets only messages that name its home, and the relay took a rank for a promise to name one.
- **Fix and cost.** The sender's homes [agree on one](K2-two-receivers.md#senders-that-name-nobody).
- **Test.** `receiver_that_never_met_its_failed_home_gets_every_trip`. The tester's script delivers 40 of 40.
