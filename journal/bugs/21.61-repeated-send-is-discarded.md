# 21.61: a repeated `send` of a delivered message got `VERDICT_DISCARDED`

- **Found by** a model tester, on release 0.13.0, with a plain gRPC client. Its only home crashed before the answer, and one of two destinations was then out of reach. The client took a delivered command for `not_delivered`, which is safe to send again.
- **Cause.** [19.30](19.30-repeated-send-is-rejected.md) covered rejections only. A restarted ingress that accepted the repeat reported `Discarded` for a leg without a route, although its previous boot had sent a copy.
- **Fix.** The same test now marks the accepted message, and no `Discarded` is reported for it, also after an egress's receipt. The libraries already distrusted such a verdict.
- **Test.** `repeated_send_of_a_delivered_message_is_never_discarded`.
- **Cost.** Such a message ends as `unconfirmed` after its bound, also if it was a first attempt.
