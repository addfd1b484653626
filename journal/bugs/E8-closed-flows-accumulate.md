# E8: closed flows stay in the ledger while a home is down

- **Found by** a model tester: 6,000 opens and closes through one home, with the other down, left 354 kB in a ledger without open flows.
- **Cause.** A closed flow kept its record until every holder had confirmed its removal.
- **Fix.** After 3 s, `SkipRemoval` drops the wait for a relay that is out of service and at which no booked route starts. It raises one counter for that relay.
  Each leader sends the counter once the relay is in service, and a relay that sees a new value reads all its flows again.
- **Rejected.** Dropping the record alone: a relay that is only cut off would keep the flow. A flag that is cleared again needs a second command, which races with the first.
- **Tests.** `closed_flow_leaves_the_ledger_while_a_home_without_a_route_is_down`, `returning_home_drops_the_flows_that_left_the_ledger_in_its_absence`.
- **Cost.** A new command and control message. Such a relay reads its flows twice after each later restart.
