# TQ2: removing one peer stopped the trips to the others

- **Found by** a model tester, before release. With a home down, without planners or on a circuit, the remaining peer got 0 of 120 trips.
- **Cause.** The first fix of [TN1](TN1-commands-to-a-former-peer.md) did not use a flow with any former peer, and closed it without a probe.
- **Fix.** The old flow is used while it reaches a peer, and every replacement needs a probe, so a refused change leaves the flow as it was.
- **Test.** `test_refused_removal_of_a_peer_keeps_the_old_flow`.
- **Cost.** The removed peer gets what it got before, until the switch or a `flow close`.
