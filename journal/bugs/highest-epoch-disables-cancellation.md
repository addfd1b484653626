# A request with the highest epoch disabled cancellation

- **Found by** a model tester, as a lead. Reproduced in virtual time.
- **Cause.** The ledger adopted any epoch that a gRPC client stated. After `u64::MAX`, no cancellation could advance it, so that endpoint's abandoned opens took effect.
- **Fix.** Above 2⁶³, an epoch that exceeds the ledger's by over 2³² is refused.
- **Test.** `request_with_the_highest_epoch_does_not_disable_cancellation`.
- **Cost.** None for the libraries. A ledger that already has that epoch keeps it.
