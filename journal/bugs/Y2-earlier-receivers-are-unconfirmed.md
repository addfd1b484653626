# Y2: receivers of earlier releases lost trips

- **Found by** a model tester, before release. It is a regression of [K2](K2-two-receivers.md).
- **Cause.** They send no `ConfirmSubscription`, and reported ready while their homes still held their messages. One that started during a partition had one route, in state `protected`.
- **Fix.** For such a client, `Subscribed` waits for the homes' exchange, for at most 400 ms. A flow whose sender names one of two homes that serve a receiver is `degraded`.
- **Test.** `legacy_receiver_is_ready_only_once_its_messages_pass` and the next one. The single route remains, as the expected failure `legacy_receiver_that_starts_in_a_partition_keeps_both_routes`: two advertisements of one session may be outdated, and prove nothing.
- **Cost.** The field `confirms_subscription`. Such a receiver starts one round trip between its homes later.

## First trips and state in a partition

- **Cause.** A home without a path answered at once, before the senders could name it. Only the library of 0.7.0 derived `degraded`.
- **Fix.** That answer also waits, until 400 ms after the session's start. The ingress reports the state.
- **Tests.** `legacy_receiver_that_starts_in_a_partition_gets_its_first_trips` and the next one.
- **Cost.** While a home is down, a receiver of 0.5.0 or without a library starts up to 400 ms later.

**Still open.** Both routes could serve such a receiver only if each message named its session, since a home may have admitted another after its advertisement. The header has no room for that.
Binding the session into the tag would need trial decryptions, for programs of earlier releases only. It was not built: the state is true, and `confirms_subscription` gives both routes.

**Closed in 0.10.0.** The clients that were still affected are [refused at `Attach`](../session-protocol.md#clients-of-earlier-releases), and the code for them is gone.
