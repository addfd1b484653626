# J1: a relay with a large inbound slot carried no message

**Found by** a model tester, before release. It is a regression of the fix for [K1](K1-stale-after-clock-pause.md).

**How it showed.** With no fault, a link with 40 cells every 10 ms inbound and 1 cell a millisecond outbound delivered 0 of 100 trips in either direction.

**Cause.** The read budget followed the mean inbound rate for each outbound slot, so every inbound slot left a backlog. The hold ended only with a read that
found a further cell and left none, which never came. A link whose jitter bunches cells had the same defect, or holds that no bound allowed for.

**Fix.** Unused read budget is saved, up to one inbound slot and the cells that the declared jitter can bunch. A relay and link that keep their limits therefore have no backlog.
Beyond those limits, a backlog that starts in a drained socket ends the hold when it is drained in turn, unless a stall of over 10 ms could have made the socket overflow.

**Tests.** `link_that_keeps_its_timing_limits_has_no_backlog`, `backlog_in_every_inbound_slot_holds_records_for_a_bounded_time`, `overflow_right_after_a_backlog_hides_no_age`,
`link_that_fails_after_its_backlog_holds_no_record_of_another` and `false_pause_in_an_endless_backlog_holds_another_link_for_a_bounded_time`. The K1 fix had deleted the only test of the hold's length.

**Cost.** A burst within the limits is read at once, which can outlast the padded read. The leak test was not repeated. After a stall the saved budget is discarded, so those reads are as before.
If one link has an endless backlog and another gets faster, records wait for as long as the fall, and then have it added to their ages.

**Rejected.** A limit on the number of held reads is the cause of K1: a backlog that never ends can hide a pause of any length. If every live link has one, the relay still carries no message.

**A test that changed.** The first form of the test of an endless backlog never passed, and its workload and its limit were both changed. It delivered 0 of 200 records, because its budget of one cell
and its reads at slots gave the second link an endless backlog too, and a relay must then hold everything. With only one such link, the oldest record was 50.2 ms old, and the limit of 32 ms was raised to that.
That wait was needless: a current cell shows the whole of a pause, so assuming the pause is as safe as waiting for the other link. The forwarder now does so once it has waited for as long as the fall.
The test allows 32 ms again, and also only the route's bound plus the fall. `real_pause_in_an_endless_backlog_hides_no_age_on_another_link` covers the other side.
