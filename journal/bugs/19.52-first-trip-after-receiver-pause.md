# 19.52: a paused receiver dropped the first trip after its pause

- **Found by** a model tester, as a lead from the code. Reproduced in virtual time.
- **Cause.** An origin in the future shows the pause. That message, and each until the next `Pong`, was dropped because its age was unknown.
- **Fix.** They wait for that `Pong`, and are then judged with the new offset. The ping must have left after the evidence: before, any `Pong` ended the distrust, also one that had waited in the socket.
- **Test.** `first_message_after_the_pause_of_its_receiver_is_delivered`.
- **Cost.** One round trip to the home for these messages, and memory for up to 4,096 of them for each home.
