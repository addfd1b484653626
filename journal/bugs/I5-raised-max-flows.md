# I5: raising `max_flows` was refused, and a restore exceeded it (partly open)

- **Found by** a model tester. With a quota that was already exceeded, a higher one needed `--force`, which closed a running flow. No release has that.
- **Cause.** The check compared the refusals under both versions, whose text contains the limit.
- **Fix.** A flow counts as excess only if the version in effect permits it.
- **Test.** `raised_max_flows_closes_no_flow_although_it_is_still_exceeded`.
- **Cost.** None.

## The restore

- **How it showed.** After a backup, `max_flows` was lowered to 5. The restore left 32 flows open.
- **Cause.** The adoption of the relays' version counted no flows. Closing the newest, as a publication does, could close those that run and keep those that were closed.
- **Fix.** The adoption marks the flows whose limit has fallen. The recovery keeps those that the source's homes hold, and counts the others once every home has reported.
  Homes that hold more flows than the limit have missed closes, so their flows are counted too.
- **Tests.** `restore_reopens_no_flow_past_max_flows`, and four more in `quotas.rs` with late, restarted and outdated homes. The tester's script passes.
- **Cost.** Ledger format 5 stores the marks. The excess stays open while a home has not reported. If all homes have restarted, nothing shows which flows ran, and the oldest stay.

## A home that is down

- **Cause.** The recovery waited for every home of the source, although the egresses show which flows are closed.
- **Fix.** A flow counts as closed if all homes of a destination have reported and not restarted, and no reporting relay holds it. A source's flows of one class are counted once each is decided.
- **Test.** `restore_applies_max_flows_while_a_home_is_down`, which was the expected failure.
- **Failed attempt.** Taking the word of one home of the source closed a running flow; see [TP2](TP2-restore-closes-flow-that-a-home-missed.md).
- **Remains.** If those relays have restarted, are absent or may have missed a close, the reports do not show which flow runs at the absent home. Closing any could stop a running flow, so all stay
  (`restore_applies_max_flows_while_a_home_is_down_and_the_other_has_restarted`). Keeping them booked but not installed would meet the quota; that needs a new phase in the ledger, and was not built.

**No exact fix exists.** The backup has the flows a, b and c, and the limit is now 1. In one history a and b were closed, and c runs at the source's home that is cut off. In another b and c were closed, and a runs there.
The other homes have restarted and hold nothing, so the backup and all reports are equal in both. Each choice of one flow closes the running flow in some history, and an admitted flow must survive the planners (P4).
Booking all three and installing none at the restarted homes would also leave the running flow without an egress. So the excess lasts until the absent home reports; new opens are refused meanwhile.
