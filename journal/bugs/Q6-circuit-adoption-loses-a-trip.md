# Q6: with one peer stopped, the move to a circuit lost a healthy peer's trip

Found by a model tester who read the fix of L4.

- **Cause.** A stopped peer gives no early outcome, so the first new frame waited for nearly its whole bound.
- **Fix.** It waits for at most half. The receiving gateway keeps the order, by refusing a message of the old flow that the circuit has overtaken.
- **Tests.** `only_an_overtaken_message_of_the_same_peer_is_refused`. The limit of the wait was checked only with the tester's script.
- **Cost.** On routes that take over half of the bound, the move can still fail a frame, with an alarm.
