# GU1: a UDP client got another's reply or stream

Found by a model tester on 0.9.0, as variants of [8.3](8.3-udp-clients.md).

- **Cause.** The first client's datagrams had no header, so its replies meant "whoever is first now". Every rule for the successor could hand them over.
- **Rule.** Every datagram names its source, and a reply names its client. A client's name is the hash of its address, so it outlasts a restart of either
  gateway. A named datagram goes to that client or fails with an alarm. The [framing](../gateway-framing.md) has the bytes.

| Variant | Now | Test |
|---|---|---|
| The clients' gateway restarts, and another client sends first | The reply is `not_delivered` | `test_reply_goes_to_no_other_client_after_a_restart` |
| The device's gateway restarts | Each client has its own port again. The probes list the clients, so a stream resumes with no new request | `test_stream_goes_to_no_other_client_after_a_restart_of_the_device_gateway` |
| Several peers and no `connect` | The reply names the peer too | `test_reply_of_a_device_without_connect_goes_to_no_other_peer` |
| A program on the concentrator's host sends once, or polls | It never gets the stream | `stream_stays_with_its_client_beside_another_on_its_host` |
| A collector without `connect` that never answers (a regression of 0.9.0: 10 of 20) | 20 of 20 | `test_collector_without_connect_gets_the_datagrams_of_two_senders` |

**The collector.** 0.9.0 refused a second client's request so that the addressee of a reply was always known. Now overlapping requests are admitted until the device has shown
that it answers, and it is the reply that is refused if its addressee is unknown. That also covers a reply that outlasts the 1 s, which used to reach the next client.

| Option | Verdict |
|---|---|
| The first client keeps the port of `listen` at the device | Rejected. Its owner is state, which one restart or the other loses |
| The client's address in the header, so that a stream survives a restart of the clients' gateway | Rejected. A peer could then send to any host of the LAN |
| Never pass a named datagram to another client | Tried, and `test_restarted_master_gets_unsolicited_datagrams` failed: a device keeps sending events to the port that it learned first. The successor on the same host now gets them, but only after an ICMP error, and none while a reply is due |

**Costs.** A device that accepts only the source port of `listen` needs `connect` at its client's gateway. A master that polls several devices with one datagram needs `connect` at
the devices' gateways: without it, the order of the datagrams cannot tell that master from a device with two masters.

## Devices that do not show whom they answer

Release 0.10.0 called three cases unknowable. Two were not: the gateway cannot always know the addressee, but it can know that it does not.

| Case | Rule in 0.11.0 | Test, which fails on 0.10.0 |
|---|---|---|
| A `connect` device replies to a fixed port | Until it sends to a client's port, it is served like a device without `connect`: the next datagram after a request is the reply, and one that could answer two clients is rejected | `test_reply_to_a_fixed_port_goes_only_to_the_client_that_asked` |
| The first reply of a device without `connect` after its gateway restarts | The gateway marks its first datagram, if that comes within 10 s. A peer that has heard it before refuses that one if another of its clients, or another peer, may have asked | `test_reply_after_a_restart_without_connect_goes_to_no_other_client` |

**Rejected for the restart.** Counting the clients that the peers' probes list needs no new tag, but the reply usually precedes the first probe. Refusing all datagrams for 10 s loses a stream's.

**Costs.** A gateway of 0.10.0 refuses the marked datagram, with an alarm. An event of a device that has never used a client's port goes to the client whose request is unanswered.

**What remains.** Each of these has the same datagrams in the same order as a set-up in which today's choice is right.

| Case | It looks like |
|---|---|
| A fixed-port device sends a second datagram for one request, or an event just before its reply | An event after the reply |
| Several peers that all have `connect` ask a device that does not show whom it answers | One master that polls several devices |

`test_second_datagram_of_a_reply_to_a_fixed_port_reaches_no_other_client` is the expected failure.

## A repeated request

The [independent check](../independent-check.md#check-of-0110) found that the device counted as idle after its first reply, however many requests it had. A client that repeated
its request after a timeout gets two replies, and the second went to the first client or the next requester: 22 wrong replies in one run of `udp-polls`, and 0 of 2,257 once the gateway counts the requests.

**Cost.** A repeated request that the device ignores now stays unanswered, like any other. The next client's poll then fails with an alarm, for up to 2 s.
Expiring such a request 1 s after the last reply was rejected: the reply may wait that long in the socket of a stalled gateway.

**Not fixed.** A `connect` device's reply to a fixed port is taken for an event if its gateway has restarted since the request. Refusing the first datagram would lose an event of every well-behaved device.
