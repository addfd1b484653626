# 19.50: a paused client repeated or took a stale message after a reconnect

- **Found by** a model tester, on 0.12.0. After a pause of 3 s, 4 of 4 repeated trips arrived 3 s old and were `confirmed`. A receiver took a message at 4.1 s with a bound of 2 s.
- **Cause.** An instant from before the pause was converted with the offset from after it. Only a `Pong` was tested for a pause, and only for the receiver.
- **Fix.** [One rule](../client-clock-pauses.md) in `Context::record_client_pause`, for `Attached` and `Pong` alike.
  The sibling call sites are `Outstanding::transmit` (repeats, and a gateway's packet that waited in its socket), `report_rejection`, the inbox, and [the rank](19.51-paused-client-fences-successor.md).
- **Tests.** `sender_repeats_a_message_from_before_its_pause_with_its_true_age`, `message_that_is_handed_over_late_keeps_the_pause_since_its_origin` and `pause_ages_the_messages_of_a_client_that_reconnects`.
- **Cost.** If a relay returns with another clock, its client repeats no unanswered message there, and may drop the messages that wait for the application at that instant.
