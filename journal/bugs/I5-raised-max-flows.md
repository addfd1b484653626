# I5: raising `max_flows` was refused, and a restore exceeds it (partly open)

- **Found by** a model tester. With a quota that was already exceeded, a higher one needed `--force`, which closed a running flow. No release has that.
- **Cause.** The check compared the refusals under both versions, whose text contains the limit.
- **Fix.** A flow counts as excess only if the version in effect permits it.
- **Test.** `raised_max_flows_closes_no_flow_although_it_is_still_exceeded`.
- **Cost.** None.
- **Still open.** A restore reopens the backup's flows past a quota that was lowered since. Closing the newest, as a publication does, could close the ones
  that run and keep those that were closed; only the relays' reports show which. Nothing was built. The expected failure is `restore_reopens_no_flow_past_max_flows`.
