# TN4: a receiver on its relay's host ignored the notice of a pause

- **Found by** a model tester, before release. A command with a bound of 500 ms waited in the library through a pause, and was delivered at 2,304 ms.
- **Cause.** The library took an offset of 0 for a shared clock, but a relay's clock leads its host's by 1,000 s. The harness gave both the same clock, so the rule had never run on real processes.
- **Fix.** The relay, the library and the harness use one constant, `EPOCH_OFFSET_NS`.
- **Tests.** With the real offset, `message_that_waited_on_the_paused_host_of_its_receiver_is_not_delivered` and `ingress_egress_and_receiver_together_count_a_pause_once` failed before.
- **Cost.** A false pause now also ages the messages that wait in such a receiver, as documented. Libraries of earlier releases keep the bug.
