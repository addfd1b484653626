# TP3, TP1: the rollback check delayed or stopped failovers

- **Found by** a model tester, in the fix of [K28](K28-snapshot-with-memory.md). No release has that. With one relay 280 ms away, admission resumed 0.54 s after a leader's exit, against 0.09 s.
- **Cause.** Every vote waited for all relays in service, since the failed leader cannot state its position.
- **Fix.** The final watermark of a stopped planner stands in for its position. Otherwise a planner waits one interval for the relays, unless it or its peer has had no leader for 12.
- **Test.** `failover_keeps_its_time_limits_while_a_relay_is_silent`.
- **Cost.** In a rollback of under 0.9 s, a relay that takes over 75 ms to answer may not count. The limits for a failover leave no time to await it.
  The expected failure is `fast_rollback_does_not_erase_a_grant_whose_relays_answer_late`.

TP1 is the moved planner of K28's last paragraph, which the tester found independently.
