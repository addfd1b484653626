# TE2: a restarted gRPC sender had its trips dropped or rejected

**Found by** a model tester, who wrote a client from the documents.

| How it showed | Cause | Fix |
|---|---|---|
| With a random start of 32 bits, about one session in twelve was accepted and never delivered | A receiver takes numbers within 2²⁴ for one session, and dropped them as duplicates | The ingress retains the same sessions as a receiver, and rejects such a start with the remedy. The API states the width |
| Without `session`, a restarted sender got `out_of_sequence`, and two receivers at different homes both got every trip | All such clients were session 0 | The relay derives a number from its own index and `started_ns` |
| A `predecessor_distance` over 255 ended the stream | A conversion | It saturates |

**Tests.** The last four in `tests/delivery/protocol.rs` of flatwire-edge. One is the expected failure for a restarted ingress.

**Cost.** A dual-homed receiver without a `session` is now fenced at one home, since nothing distinguishes it from two receivers. A restarted ingress cannot reject a start that is too narrow.

**Rejected.** A receiver that forgets expired sessions would deliver a duplicate whose age is understated.

## An ingress that does not know the predecessor (open)

**Failed attempt.** The receiver started a new session for a decided number whose origin followed the old session's retention. The expected failure and all other tests passed.
But a transit relay that withholds one route's copy for 2 s, and then states a fresh age, got the trip delivered twice. `withheld_copy_with_a_false_age_is_neither_delivered_again_nor_reported_as_failed` now guards against that.

**Mitigation.** The receiver fails such a message, so the sender gets `not_delivered` instead of no receipt, from the bound plus 1 s after the predecessor's last message.
`session_that_a_receiver_takes_for_an_expired_one_gets_a_failure_notice` failed before.

**Not built.** Delivery needs a session identifier that both homes seal alike. The header has room only in the high bits of a small number, and a client without `session` has no common value.

**Closed in 0.10.0.** The clients that were still affected are [refused at `Attach`](../session-protocol.md#clients-of-earlier-releases), and the code for them is gone.
