# 20.1: after many one-time UDP clients, a handover lost every subscriber's reports

**Found by** a model tester, in the fix of [11.6](11.6-udp-ports.md) before its release.

**How it showed.** A device behind a pair was polled from 4,600 sockets. Then 20 clients subscribed, and the pair handed over. None got its report, and one report reached another client. With 0.12.0 all 20 did.

**Cause.** `udp/ports.rs` reserved a closed port for good. Once all were reserved, a new client got the longest unused port instead of its derived one. The partner has a table of its own, and opened the derived one.

**Fix.** A reservation expires: that of a replaced client 10 s after it last counted as active, and any other after an hour. The file lists only current reservations. The same run now delivers 19 of 20.

**Test.** `partner_derives_the_same_port_after_many_expired_clients`.

**Cost.** The port of a client that was replaced before it had a report can go to a new client at once, if that derives it.

## 20.3: what remains

Two clients that derive one port still get different ports at the partner if it opens them in another order, as in 0.12.0. With 250 subscribers, 4 lost their reports in a handover, and 2 of those reached another client, with no alarm.
No order-independent rule exists, since the earlier client must keep its port. The pair would have to share its table, which needs a new heartbeat format; that was not attempted.
`partner_opens_the_same_ports_in_any_order` is the expected failure.

**Fixed in 0.14.0.** From cluster version 5 on, the active gateway sends its reservations to the standby beside its heartbeats: each change with the next heartbeat, and 36 others every 100 ms, which repairs losses.
The test above is now a regression test. A client that arrives in the last 20 ms before a crash, or before a new standby has heard the table, can still exchange its port; with 250 clients that takes 0.7 s. The cost is ten datagrams a second at a pair with UDP clients.

`partner_without_a_page_opens_the_same_ports` is the expected failure for what remains. These were considered, and none was built:

| Option | Why not |
|---|---|
| Hold a client whose port collides until the standby has its page | It needs an acknowledgement, which is a new format, and delays that client's first datagram. It helps neither below version 5 nor a standby that starts later |
| Refuse the second client of a derived port | The result is the same in any order only if the earlier client can lose its port |
| An alarm for each collision after a takeover without pages | About half would be false, and each handover below version 5 with 250 clients would raise about seven |
