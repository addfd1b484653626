# A cancelled `asyncio.to_thread(client.receive)` loses a confirmed message

- **Found by** a model tester, as a lead. Reproduced on 0.6.0, whose manual recommended that call.
- **Cause.** The thread outlives its task, and takes the next message. Python does not tell a thread of the cancellation, so `receive` cannot be repaired.
- **Fix.** `wait_for_message` takes nothing, and the manual has the task poll `receive` itself. A program that keeps the old call keeps the loss.
- **Test.** `test_cancelled_wait_in_a_thread_takes_no_message`, which fails with `receive` in its place.
- **Cost.** One more method in each library.
