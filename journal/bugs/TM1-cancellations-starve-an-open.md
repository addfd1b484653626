# TM1: one process's repeated opens or closes starved another's open

- **Found by** a model tester. Two processes of one endpoint used homes whose round trips to the leader differed by 80 ms. The nearer one repeated idempotent requests, and the other's trip open ended `pending`.
- **Cause.** Each such request advances the endpoint's epoch. The nearer process used the new epoch at once, which makes lower ones stale for every name, so each retry was stale again.
- **Fix.** After two stale attempts for one name, the leader answers requests with later epochs with `StaleEpoch`, until the next attempt for that name or for 500 ms. That only delays requests, so no cancellation is weaker.
- **Rejected.** Ignoring epochs that follow no abandoned attempt: a client can skip its own increment for such an epoch, and its abandoned attempt would then take effect.
- **Test.** `cancellations_of_a_nearer_process_starve_no_open`.
- **Cost.** The nearer process repeats its requests for one round trip of the other.
