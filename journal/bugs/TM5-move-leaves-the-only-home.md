# TM5: a move for a trip took a flow from the only home that its client reached

- **Found by** a model tester, on nearly full links and without a fault.
- **Showed as** 219 of 219 later messages rejected with `no_route`, or 221 of 221 `not_delivered` for a receiver. The trip had taken the capacity for a move back.
- **Cause:** `find_moves` marks the limiting link as failed. A repair of a failed route may choose any homes, since it has nothing to lose.
- **Fix:** `preserves_guarantees` applies the rule that repairs use when the clients' homes are unknown: each pair of ends that had a working route keeps one. That covers protected flows too.
- **Test:** `move_keeps_the_home_relays_of_an_unprotected_flow`, which failed before the fix.
- **Cost:** a trip is refused if only a change of another flow's home would make room. Not measured.
- **Not tried:** asking the homes of up to 32 flows about their clients, which would add a round trip to the trip's open.
