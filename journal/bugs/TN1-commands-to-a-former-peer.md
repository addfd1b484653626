# TN1: after `peer` was changed, a restarted gateway sent commands to the old peer

- **Found by** a model tester. 5 of 20 commands reached the wrong RTU and were `confirmed`, and all 20 while the new flow was refused. An added peer missed 54 frames with 2 alarms.
- **Cause.** The gateway resumed the installed flow of its service's name without comparing the destinations.
- **Fix.** A flow that reaches none of the peers is never used, which covers every TCP service. Each message on a flow that lacks a peer raises `message_failed` for that peer.
- **Test.** `test_former_peer_gets_nothing_and_a_missing_one_raises_an_alarm`.
- **Cost.** A service whose peers were all replaced carries nothing until the switch, which follows the probe by twice the bound and 0.5 s.
- **Remains.** A flow cannot skip a destination, so one of several peers that was removed gets messages until the switch. The first fix stopped that too, and caused [TQ2](TQ2-removed-peer-stops-trips.md).
  `test_removed_peer_of_several_gets_nothing` is the expected failure.
