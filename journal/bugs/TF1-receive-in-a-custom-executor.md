# TF1: `receive` in a program's own executor returned `None`, or blocked it

- **Found by** a model tester, before release. It is a regression of [A8's fix](cancelled-receive-in-a-thread.md).
- **Cause.** That fix assumed that only asyncio holds the executor's future. It gave that future no message, removed all its callbacks, and took the cancellation of one `wrap_future` for the end of the call.
- **Fix.** It applies only to `to_thread` and to asyncio's own executor. The thread also returns the message, and only asyncio's callback is removed.
- **Tests.** `test_future_that_the_program_submitted_outlives_its_wrappers` and `test_to_thread_keeps_the_callbacks_of_a_custom_executor`.
- **Cost.** A8 remains for `run_in_executor` with another executor: the thread sees the same two futures as after `submit` and `wrap_future`, where the program still expects the result.
  [A later fix](cancelled-receive-in-a-thread.md#other-executors-and-uvloop-tn3) removed this cost.
