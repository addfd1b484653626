# TN1: after `peer` was changed, a restarted gateway sent commands to the old peer

- **Found by** a model tester. 5 of 20 commands reached the wrong RTU and were `confirmed`, and all 20 while the new flow was refused. An added peer missed 54 frames with 2 alarms.
- **Cause.** The gateway resumed the installed flow of its service's name without comparing the destinations.
- **Fix.** A flow with a destination that is not a peer is never used. It is closed without a probe, since it has no service to preserve, and is not reopened as a fallback. Each message on a flow that lacks a peer raises `message_failed` for that peer.
- **Test.** `test_former_peer_gets_nothing_and_a_missing_one_raises_an_alarm`.
- **Cost.** After a peer is removed, the other peers get nothing until the new flow opens, which needs the planners or a published circuit.
- **Rejected.** Using the old flow while it reaches any configured peer would keep their trips, but would also trip a substation that the operator has removed.
