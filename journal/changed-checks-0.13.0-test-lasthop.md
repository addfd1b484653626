# Changed checks of the gateway's last hop

| Check | Was the old one wrong? | As strict? |
|---|---|---|
| The tester's script for a multicast gateway without an address | Yes. Its set-up waits for `healthy` at a gateway that can deliver nothing, which the `lan_down` that it accepts rules out. Only a false `healthy` or an invented source address would pass it | The copy's control had stopped waiting for `healthy`, and a failed `events` command counted as no confirmation. Both are restored, so it is stricter: it also needs `lan_down`, no confirmed trip, and both gateways unhealthy. It fails on 0.12.0 |
| `udp-polls` waits for one client of a fixed-port or `connect`-less device, not three | No. The product no longer serves the others ([GU1](bugs/GU1-udp-replies.md#one-client-at-a-time)) | Weaker in liveness, which cannot be restored. The safety check is unchanged |
| Three tests of `test_udp_clients.py` in which two clients took turns | No, as above. Of two masters that each poll once a second, the second got 30 of 30 replies in 0.12.0 and gets none now | Weaker in liveness. Restored: the parts of a reply reach the client that asked, and the next client's reply does not reach the previous one |
| The set-up of the restart test, and the shorter drain of `exchange_datagram` | The set-up needed turns | Yes. The assertions are unchanged |
| The timer tests of `udp/requests.rs` | No. Their timers are deleted | Stricter in safety: random replies of up to two datagrams, at any delay below 10 s |
| `test_collector_without_connect_gets_the_datagrams_of_two_senders`, which timed out once under load | Probably. It sent each datagram once, and a host stall can take the flow down. The timeout was not reproduced | It repeats each datagram, and fails if the collector's gateway refuses any. It no longer notices a duplicate |
