# An open took effect after its refusal

**Found.** By a model tester, with a stalled reply and a crashed home.

**Cause.** All attempts shared one identifier, so the first attempt's refusal answered the third.

**Fix.** Each attempt has its own identifier on the stream.

**Test.** `refusal_of_an_abandoned_attempt_does_not_answer_a_later_one` in `crates/core/flatwire-edge/tests/delivery/requests.rs`.

**Cost.** None.
