# A relay's rejection consumed the sender's token

- **Found by** a model tester, as a lead. Reproduced in virtual time: after a burst that a stalled relay rejected as expired, each repetition was rejected for its rate.
- **Cause.** The library took the token in `send`, and the relay took none.
- **Fix.** The library returns it if every home rejected the message before its policer. `NoRoute` follows the policer, and a split route's share depends on that, so it still costs a token on both sides.
- **Test.** `messages_that_a_relay_rejects_before_its_policer_cost_no_tokens`.
- **Cost.** None.
