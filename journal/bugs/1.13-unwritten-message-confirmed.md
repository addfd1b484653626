# 1.13: `flatwire receive` confirms trips that it cannot write

- **Found by** a model tester (`clients/receive_confirms_unwritten_message`): with the pipe closed, trips were `confirmed`.
- **Cause.** The command used `receive`, which confirms before the write. For the same reason, a full pipe held a confirmed message for any time and then printed it.
- **Fix.** It waits until the output has room, and then uses `forward_message`. It writes no byte after the message's bound, and confirms only a whole line.
- **Tests.** `message_for_a_closed_pipe_is_not_confirmed` and `message_for_a_full_pipe_is_neither_confirmed_nor_printed_later` (`receiver_output.rs`).
- **Cost.** Two `poll` calls a message. A pipe takes only 4,096 bytes atomically, so if the reader stalls inside a longer line until the bound ends, the command exits 2.
  Completing that line would deliver it late, and ending it early would deliver a truncated message.
