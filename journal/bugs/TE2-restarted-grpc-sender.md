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
