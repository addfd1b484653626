# A8: a cancelled `asyncio.to_thread(client.receive)` lost a confirmed message

- **Found by** a model tester, as a lead. Reproduced on 0.6.0, whose manual recommended that call.
- **Cause.** The thread outlives its task, and takes the next message. A cancellation also discards a result that is on its way to the task, which takes two iterations of the event loop.
- **First attempt (0.7.0).** `wait_for_message` and a warning. We wrongly held that a thread cannot learn of the cancellation.
- **Fix.** In an executor's thread, `receive` finds the asyncio future through the work item. If `receive` itself was submitted, the thread only waits. The event loop takes the message and resumes the task in one callback,
  so no cancellation falls between them, and the age includes the loop's delay. Inside another function, `receive` raises `CancelledError` after the cancellation.
- **Tests.** `test_cancelled_wait_in_a_thread_takes_no_message` and `test_cancellation_in_any_loop_iteration_loses_no_message` fail on 0.7.0. They passed on Python 3.10, 3.11 and 3.14.
- **Cost.** It reads private attributes of `concurrent.futures` and `asyncio`; the tests show if a later Python changes them. Each `receive` walks its call stack, and the package imports `asyncio`. A blocked event loop now takes no message.
- **Rejected.** Confirming when the program first reads the message needs no private attribute, but a program that stores messages unread would leave them `unconfirmed`.
- **Open.** A program's own executor, since [TF1](TF1-receive-in-a-custom-executor.md).
