# 21.62: a repeated `send` was rejected after another session had held the flow

- **Found by** a model tester, on release 0.13.0. A protected gRPC sender lost its proxy before the answer to a trip, an operator ran `flatwire send`, and the sender's repeat got `REJECTION_EXPIRED` although the trip was delivered.
- **Cause.** The returning session got an empty record, which [19.30](19.30-repeated-send-is-rejected.md)'s test took for the original.
- **Fix.** A claim remembers up to 16 sessions that it has replaced. The record of one that returns, or of any beyond that number, proves nothing about a message from before its connection.
- **Tried and undone.** Trusting a record only for messages later than its creation. A new session's expired first message was then `unconfirmed` and not rejected, which two tests forbid.
- **Test.** `repeated_send_is_not_rejected_after_another_session_has_held_the_flow`.
