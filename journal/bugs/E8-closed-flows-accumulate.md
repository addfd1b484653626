# E8: closed flows stay in the ledger while a home is down (open)

- **Found by** a model tester: 6,000 opens and closes through one home, with the other down, left 354 kB in a ledger without open flows.
- **Cause.** A closed flow keeps its record, of about 60 bytes, until every holder has confirmed its removal. It books no capacity meanwhile.
- **Rejected.** Dropping the record for a relay that is out of service. A relay that is only cut off would keep the flow, and grant it to a client later.
- **Not built.** A mark in the ledger that makes such a relay read all its flows again when it returns, as after a new epoch.
- **Test.** `closed_flow_leaves_the_ledger_while_a_home_without_a_route_is_down`, an expected failure.
- **Ends** when the relay returns or is removed from the network.
