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

## A repeated request

The [independent check](../independent-check.md#check-of-0110) found that the device counted as idle after its first reply, however many requests it had. A client that repeated
its request after a timeout gets two replies, and the second went to the first client or the next requester: 22 wrong replies in one run of `udp-polls`, and 0 of 2,257 once the gateway counts the requests.

**Cost.** A repeated request that the device ignores now stays unanswered, like any other. The next client's poll then fails with an alarm, for up to 2 s.
Expiring such a request 1 s after the last reply was rejected: the reply may wait that long in the socket of a stalled gateway.

## Continued replies, and restarts with `connect`

The argument above shows that the gateway cannot know the addressee. It does not show that the gateway must guess silently, so 0.12.0 prefers a failure with an alarm.

| Case | Rule | Test, which fails on 0.11.0 |
|---|---|---|
| A second datagram for one request, or an event just before the reply | For 0.1 s after a reply, the device's datagrams go to the same client. If a first client thereby misses one, `message_failed` says so | `test_second_datagram_of_a_reply_to_a_fixed_port_reaches_no_other_client`, formerly the expected failure |
| Another client's request falls between the two datagrams | A device that has continued a reply in the last minute gets no other client's request during that time, unless others have been refused for 1 s | `device_that_has_continued_a_reply_gets_no_other_request_while_it_may_again` |
| A `connect` device's reply to a fixed port, after a restart of its gateway | The first datagram at `listen` is marked, also if a new request seems to explain it (tag 5). The clients' gateway refuses it if another client awaits a reply. With several peers nobody can tell, so it fails | `test_reply_to_a_fixed_port_after_a_restart_goes_to_no_other_client` |

**Costs.** An event within 0.1 s after another client's reply no longer reaches the first client.
With several peers that lack `connect`, the first datagram within 10 s after a start fails. Each of these raises an alarm, and none concerns a device's replies to the port that asked.

| Rejected | Why |
|---|---|
| My first version: 1 s in place of 0.1, and no limit on the exclusion | A model reviewer showed that a client which polls once a second would take every event, and shut out the others for good |
| One client at a time for the full 10 s of the reply timeout | It is sound, but two masters could no longer poll a device that answers each request once, which works today |
| Failing every reply while two clients are active, once a device has continued one | One stray datagram would stop both masters |
| Dropping the second datagram | The client that asked would lose it too |

**What remains, for any gateway.** Let A ask, the device send x, B ask, and the device send y. If the device answers once, y is B's and must reach B. If it answers twice, y is A's.
The gateway's inputs are equal in both runs, so it misdirects y in one or fails it in both. The same holds for an event and a continuation that is later than any fixed timeout.
`first_continuation_that_follows_another_request_reaches_no_other_client` is the expected failure.

## One client at a time

The argument above shows that y's addressee is unknown once B has asked. It does not show that B must be allowed to ask. 0.13.0 takes the option that 0.12.0 rejected:
a device that answers at a fixed port, or without `connect`, serves one client until 10 s after that client's last request. That replaces the four states and three timers of `udp/requests.rs` with two end times.
It also settles the event that went to the client with an open request: the device has one client, who gets all that it sends, and `message_failed` reports each surplus datagram that a first client misses.

**Tests.** `no_datagram_of_a_reply_reaches_another_client` runs random polls against a device that sends up to two datagrams for each, at any delay below 10 s. `device_that_answers_serves_one_client_at_a_time` replaces the expected failure.
`test_device_that_replies_to_a_fixed_port_serves_one_client_at_a_time` replaces three tests in which two clients took turns, and the plan `udp-polls` now waits for one client of such a device instead of all three.

**Costs.** A client that keeps polling excludes the others, whose polls fail with an alarm. If two ask before the device has first answered, both fail for 10 s.
Taking turns was rejected: each change needs 10 s without requests, so a stray tool would stop the production master for half of the time.

**What remains.** Several peers that all have `connect`, as above. A datagram that is more than 10 s late. After a restart of the device's gateway, only the first datagram is checked against the requests from before it.

## Turns where the protocol names the addressee

A model reviewer of 0.13.0 found that of two masters that each poll once a second, the second got 30 of 30 replies in 0.12.0 and none since. For opaque datagrams that follows from the argument above.
Two protocols with fixed-port devices do state the addressee, and `udp/transactions.rs` reads their headers, whatever the profile:

| Protocol | Key | It is reserved |
|---|---|---|
| Modbus with the MBAP header | Transaction identifier, unit and function | Until its one reply, or for 10 s |
| DNP3 | The master's link address | For 10 s after the last request |

Another client is admitted if the device has answered with a key before, no opaque request is open, and its key is not reserved. A reply with no reserved key fails if several clients are active.

| Rejected | Why |
|---|---|
| Learning that a device answers once | A device that continues only some replies would be misjudged, as in 0.12.0 |
| Trusting the profile `modbus` for opaque datagrams | Users also choose a profile only for its rates |
| Concurrent Modbus requests of several masters | After a restart only the first reply is checked against earlier requests, so those should be of one master. An unanswered request therefore excludes the others for 1 s |
| Ending the newest of two requests with one key | It recovers from a lost reply, but misdirects if the device is always one reply behind. A master with a constant identifier therefore excludes the others after a loss, until it pauses for 10 s |

**Tests.** `masters_whose_protocol_names_the_request_get_every_reply`, `no_reply_reaches_another_client_whose_keys_collide` and `test_masters_of_a_device_that_replies_to_a_fixed_port_take_turns`.
`udp-polls` has two further devices with Modbus headers, for which it waits for all three clients as in 0.12.0. The collector's test again sends each datagram once, and notices a duplicate or a silent loss.

## Turns for opaque datagrams, built and rejected

[The patch](../gateway-attempts.patch) ends a client's turn 10 s after another was first refused, lets the device drain for 10 s, and then serves the other. It misdirects nothing in the random tests.
Two clients that each poll once a second for 10 minutes get 165 and 160 replies, against 600 and 0 without it. So any second client would cost the production master three quarters of its polls, in gaps of about 30 s.

`client_that_keeps_polling_excludes_no_other` is the expected failure, and `udp-polls` ends with the same one on real processes.

| Trigger that remains | Why no gateway can serve it without a wrong answer |
|---|---|
| A polling master excludes the others | B may ask only when nothing for A can still come, by the argument above, and A's polls keep that from happening. So A or B is refused for at least the reply timeout at each change |
| A datagram over 10 s late | It has the same inputs as a prompt reply to the next client. That holds for every finite timeout, and an infinite one never admits a second client |
| Several peers that all have `connect` | It has the same inputs as one master that polls several devices, whose replies must all arrive |
| A reply that spans a restart | This one is not impossible. Storing each request before it is passed on would settle it, at one disk write for each poll, and only without a takeover. Refusing everything for 10 s after a start would too, and loses a stream. Neither was built |
