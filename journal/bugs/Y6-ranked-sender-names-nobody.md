# Y6: a gRPC sender with a rank that names no receiver loses its messages (open)

- **Found by** a model tester. It is a cost of the fix for [K2](K2-two-receivers.md).
- **Cause.** An unconfirmed receiver gets only messages that name its home.
- **Not changed,** since a choice by each ingress allows duplicates. `ranked_sender_that_names_nobody_reaches_a_receiver_that_never_met_its_failed_home` is the expected failure.
