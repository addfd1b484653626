# 22.41: one destination that was down blocked every relay of its flow

- **Found by** a model tester, before release 0.14.0. A trip had two destinations, and the only relay of one was stopped. `upgrade plan` blocked all six other relays and named no batch. Release 0.13.0 named three.
- **Cause.** Since [17.1](17.1-upgrade-plan.md), a flow that is `down` is tested for a client at one home. Its tolerance is that of its worst destination, so the test always found one.
- **Fix.** The survey asks the leader which routes of such a flow are in service, and judges each destination by itself. Releases 0.12.0 and 0.13.0 answer that query too. Without an answer, the relays stay blocked.
- **Test.** `destination_that_is_down_does_not_hide_the_health_of_another`, for the assessment alone. The tester's scripts ran the command, with a sender at one home and at both.
- **Cost.** One query in each survey for each protected flow with several destinations that is `down`.
