# 11.6: a UDP client got another's port, or lost its own

**Found by** a model tester of 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart with 200 clients, client 159 got the report for client 161 | Of two clients with one derived port, the first to come got it, and a restart changed the order | `udp/ports.rs` keeps each port's owner, also in a file |
| A subscriber lost all reports after another program had polled from 256 sockets | The session with the oldest request was closed | Both gateways evict by `Activity`, in which a first client or one with reports counts as active for an hour. Closing such a port raises an alarm |

The sibling: a closed port could at once go to a new client, who then got the old one's reports. Now it is the last of the 4,536 to be used again. The socket of a service without `listen` uses the same table.

No rule without stored state is sound: a new client that comes first after a restart can always hash to the port of one that the probes have yet to list. Letting the clients' gateway remember the ports
would need a new format, and would fail when both restart.

**Tests.** Those of `udp/ports.rs`, `subscriber_with_rare_reports_outlasts_clients_that_poll_once`, `test_subscriber_keeps_its_port_beside_clients_that_poll_once`.

**Cost.** A gateway with UDP clients writes `gateway.ports` for each new one, on a thread of its own. If it cannot, it raises `device_error`, and a restart has the old risk. So has the restart that upgrades from 0.12.0.
