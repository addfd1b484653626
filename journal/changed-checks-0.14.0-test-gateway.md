# Changed checks of the gateway's data path

A model tester compared each with its form in 0.13.0.

| Check | Verdict |
|---|---|
| `test_raw_sockets_do_not_grow_with_the_goose_rows`, `partner_opens_the_same_ports_in_any_order` | Stricter: expected failures became assertions. The first keeps its limit. The second now exchanges the pair's pages, which is the fix |
| `udp-polls` | Stricter: the three earlier devices are checked as before, and two Modbus devices must answer all clients |
| `test_collector_without_connect_gets_the_datagrams_of_two_senders` | Stricter: the old one repeated each datagram until it arrived. A loss now needs an alarm, and a duplicate or reordering fails |
| In-memory TCP tests | As strict: the two assertions on held messages still run with the class `other`, and the rest run with `control` |
| `test_rows_of_services_csv_join_subnets_and_carry_a_group_without_a_further_policy_rule` | Stricter: it only gained a step |
| Unit tests of `udp/requests.rs`, `udp/clients.rs` and `handover/` | As strict: new arguments only |
| `build_poll` in `test_udp_clients.py` | Changed by the tester: a DNP3 reply no longer has the master's direction bit. No assertion changed |
