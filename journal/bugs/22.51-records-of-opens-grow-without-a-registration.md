# 22.51: a relay without a registration kept a record of every open

- **Found by** a model tester's review, before the release. It was not shown on real processes.
- **Cause.** Only `pop_excess_open` drains `Operations::refusable`, and the fix of 22.21 skipped that call until the relay had read its flows. A relay that restarted without a leader so kept 16 bytes for each open, without a limit.
- **Fix.** The call always runs, and `can_refuse` suppresses only the refusal.
- **Test.** `records_of_expired_opens_are_dropped_while_none_can_be_refused`.
