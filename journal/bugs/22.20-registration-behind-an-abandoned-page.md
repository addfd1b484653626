# 22.20: a relay never read its flows from a leader of an earlier release

- **Found by** a model tester, before the release of 0.14.0.
- **How it showed.** A relay with 900 flows behind 150 kbit/s was upgraded before the leader, and its line failed for 5 s during the read. All flows were still `down` after 87 s. A relay of 0.12.0 had them back after 26 s.
- **Cause.** The registration's timeout became 4 s of silence, and no longer doubled. An earlier leader sends pages of 1,024 flows and no head of a reply first. So each reply waited over 4 s behind the abandoned previous one, and was abandoned in turn.
- **Fix.** A chunk of the reply to an abandoned request is progress for all later requests of its channel. Those replies are finitely many. It also covers the leader's requests for the rerouted and disabled flows of an earlier relay.
- **Test.** `request_waits_while_the_reply_to_an_abandoned_one_arrives`.
- **Cost.** A request whose reply is lost is repeated only after such an abandoned reply has arrived.
