# 8.3: two UDP masters got each other's replies

Found by a model tester on 0.8.0. A Modbus client accepted 30 wrong values in 60 polls.

- **Cause.** All clients shared one socket toward the device, and a reply went to the last sender.
- **Rule.** Each client has its own socket at the device's gateway, and a reply carries the identity of that socket's client. The same holds for masters at different peers.
- **Result.** 40 of 40 overlapping polls get their own value, with no alarm.
- **Tests.** `test_udp_clients.py`, and the unit tests of `udp/clients.rs`.

| Option | Verdict |
|---|---|
| Refuse a second client while a reply is due | Safe, but the service does not carry on. Kept only where the device's service has no `connect`, and so only one socket |
| Match replies to requests in order | Wrong after one lost or unanswered request |
| A header on every datagram | Stateless, but it enlarges every booking, outdates every circuit, and breaks programs that are a service's peer |
| A header only for further clients | Kept. A datagram that begins like a header is escaped |

**Costs.** One client is the first, and the rule for its successor needs a timeout of 10 s, so a reply that takes longer can reach the successor. A device that replies to a fixed
port instead of the asking one still reaches only the first client. With several peers, a polled device sees other source ports than that of `listen`.

## Variants that a second model tester found

| Variant | Measured | State |
|---|---|---|
| Two concentrators on one host each start a stream | After 10 s the second became the first client. It got 47 of the other's 240 frames, and the other got no more, with no alarm | Fixed. A client with a stream of its own is no successor, and a new one on the same host has 2 s to show a stream |
| A further client's datagram fills an Ethernet frame, as an SNMP bulk reply can | Rejected with an alarm because of the header; 0.8.0 carried it | Fixed. The default `max_message_bytes` is 1,485, which outdates the standing circuits of UDP services |
| The clients' gateway restarts, and another client sends first | That client got the first one's reply, as on 0.8.0 | Fixed in 0.10.0 ([GU1](GU1-udp-replies.md)) |
| The device's service has two peers and no `connect` | Each master got the other's replies, 9 of 10, as on 0.8.0 | The same |
| Two senders, and a collector without `connect` that never answers | 10 of 20 datagrams were `not_delivered`, with alarms; 0.8.0 carried 20 | The same |

Keeping the first client for as long as it gets datagrams was rejected. A restarted master whose firewall sends no ICMP error would then never get the datagrams of a device that
sends to a fixed port.
