# 21.11: a changed UDP or IP row lost packets without an alarm

**Found by** a model tester of 0.13.0.

| How it showed | Cause | Fix |
|---|---|---|
| After a change of `burst_messages`, all later reports for a subscriber were lost, with both gateways healthy | Both gateways dropped the row's clients and ports | A row with the same addresses inherits its socket, its sessions and its open requests |
| The same after a restart of both gateways | The device's gateway opened a port only for a client that a probe listed | The file of ports, and the standby, also have each client that has had unsolicited datagrams. Its port opens at the start, so each report raises an alarm until the client sends again |
| Each version lost 2 or 3 of 200 commands a second | The `listen` port was closed for 10 ms | The first fix |
| A changed prefix lost 40 to 80 ms of sparse packets | The TUN device was deleted and created again | The row inherits the device and its unreported drops |

`Listener` now covers GOOSE, multicast, UDP and IP. A changed TCP row resets its connections, which the devices see.

**Tests.** `test_changed_udp_row_keeps_its_ports_and_clients`, `subscribers_reach_the_file_and_the_partner`, and the end of `test_rows_of_services_csv_join_subnets_and_carry_a_group_without_a_further_policy_rule`.

**Cost.** An entry of `gateway.ports` has a third field. Release 0.13.0 cannot read such a file, raises `device_error` once, and derives the ports again.
