# 4.4: a graceful stop left accepted trips with no outcome and no `gap` row

A lead of a model tester.

- **Cause.** The stop stored the queued rows, but dropped the trips that awaited an outcome, and the rejections that were only counted.
- **Fix.** The stop records those rejections, and one `gap` row with the count of unknown outcomes. `unconfirmed` would be wrong for a trip that the other home confirms.
- **Test.** `stop_leaves_a_gap_only_while_an_outcome_is_pending`.
