# 12.6: one flow too many takes down all flows of its client

- **Found by** a model tester, with `one_flow_too_many_takes_all_flows_down`.
- **Cause.** A relay ended a connection at its 131,073rd claim, and admission did not know that limit. The library reconnected, claimed every flow again, and was detached again.
- **Fix.** The leader refuses an endpoint's 131,073rd flow, and counts the opens in progress. A relay takes every claim on an installed flow, and every repeated one. Released claims no longer count.
  Only a connection with 163,840 claims that names a further flow which the relay lacks is still ended.
- **Sibling limits.** A relay refused trips once 16,384 operations of their endpoint waited, and held them back once 32,768 of all endpoints did. Both queues now have 65,536 further entries for trips and alarms, like the leader's.
  The limit on a relay's attachments refuses only the new one.
- **Tests.** `concurrent_opens_do_not_exceed_the_limit_of_an_endpoint`, `connection_at_the_limit_of_claims_keeps_its_open_flows` and `waiting_opens_of_telemetry_leave_room_for_a_trip`.
- **Cost.** None measured. No format changes, since only the leader applies the limit.
