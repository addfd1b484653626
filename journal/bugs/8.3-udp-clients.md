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
