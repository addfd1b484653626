# 19.30: a repeated `send` of a delivered message is answered `rejected`

- **Found by** a model tester, with a plain gRPC client and `grpc_repeated_send_is_rejected_after_delivery`. A client that trusts `rejected` sends the trip a second time.
- **Cause.** The ingress rejected a sequence number of which it had no record: after the record's retention, a restart, a fence or a close. The libraries distrust such an answer, but the protocol did not say so.
- **Fix.** A relay rejects only what it has certainly not sent. It answers `accepted` for a number up to the last one whose record has expired. It does the same for a message from before the connection's `attach`,
  if that also precedes its boot, or it lacks the flow or the session. No receipt follows, so the outcome is unconfirmed.
- **Option that lost.** A new `Rejection` would tell more, but existing clients would take it for a proof too, or fail to decode it.
- **Test.** `repeated_send_of_a_delivered_message_is_never_rejected`.
- **Cost.** A first attempt with an origin from before both the relay's boot and the connection ends as `unconfirmed` instead of rejected.
