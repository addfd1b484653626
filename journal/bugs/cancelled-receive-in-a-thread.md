# A8: a cancelled `asyncio.to_thread(client.receive)` lost a confirmed message

- **Found by** a model tester, as a lead. Reproduced on 0.6.0, whose manual recommended that call.
- **Cause.** The thread outlives its task, and takes the next message. A cancellation also discards a result that is on its way to the task, which takes two iterations of the event loop.
- **First attempt (0.7.0).** `wait_for_message` and a warning. We wrongly held that a thread cannot learn of the cancellation.
- **Fix.** In an executor's thread, `receive` finds the asyncio future through the work item. If `receive` itself was submitted, the thread only waits. The event loop takes the message and resumes the task in one callback,
  so no cancellation falls between them, and the age includes the loop's delay. Inside another function, `receive` raises `CancelledError` after the cancellation.
- **Tests.** `test_cancelled_wait_in_a_thread_takes_no_message` and `test_cancellation_in_any_loop_iteration_loses_no_message` fail on 0.7.0. They passed on Python 3.10, 3.11 and 3.14.
- **Cost.** It reads private attributes of `concurrent.futures` and `asyncio`; the tests show if a later Python changes them. Each `receive` walks its call stack, and the package imports `asyncio`. A blocked event loop now takes no message.
- **Rejected.** Confirming when the program first reads the message needs no private attribute, but a program that stores messages unread would leave them `unconfirmed`.

## Other executors, and uvloop (TN3)

- **How it showed.** Since [TF1](TF1-receive-in-a-custom-executor.md), the fix covered only `to_thread` and threads named `asyncio_N`. A model tester lost 194 of 200 trips under uvloop, whose default executor has another name.
- **Wrong guess.** We held that `run_in_executor` cannot be told from `submit` and `wrap_future`. What matters is whether anybody can still read the result, and the future's reference count shows that.
- **Fix.** A future with no reference but asyncio's, and no other callback, is treated as that of `to_thread`.
- **Tests.** `test_cancelled_receive_in_a_custom_executor_takes_no_message` and the `executor` cases of `test_cancellation_in_any_loop_iteration_loses_no_message` failed before. The tester's script loses 0 of 200.
- **Cost.** It relies on CPython's reference counts. In any pool's thread, `receive` now waits and takes in two calls. One that starts just after its wrapper was cancelled waits up to 50 ms for a blocked loop.
- **Regression (TQ3).** I limited the wait for asyncio's link to 50 ms, against a deadlock with an executor whose `submit` blocks. A model tester then lost 9 of 44 messages in a busy interpreter.
  The limit now applies only inside such a `submit`. `test_cancellation_after_a_slow_submission_loses_no_message` failed before.
- **Regression (TR1).** That fix waited for a `submit` of any pool, so a model tester's `receive` hung while other threads kept submitting. It now waits only for the call that holds its own future.
  `test_receive_times_out_while_another_submission_is_blocked` failed before.

## The result of the program's own function (8.9)

`receive` has then returned to the program, whose function may have operated a breaker before it returns the message. Keeping the message for the next call would duplicate that, so
0.8.0 left it open and confirmed the message. But `unconfirmed` is true in both cases, and a program that has acted on a message has read it.

- **Fix.** Inside a function that asyncio awaits, or an executor that wraps each call, the confirmation goes out at the first read of a field, or when the running function drops the message. An unread result ends `unconfirmed`.
- **Tests.** `test_result_of_a_function_is_confirmed_only_if_the_task_gets_it` replaces the expected failure, which asked for the duplicate. `test_message_that_a_running_function_drops_unread_is_confirmed` guards a receive loop.
- **Cost.** Such a function that stores messages unread for longer than their bound plus 850 ms leaves them `unconfirmed`. A function that reads the payload and returns that has taken the message.
- **Not built.** An explicit acknowledgement in place of all of `_executor.py`: the documented cancel safety of `to_thread(client.receive)` would be lost.
- **Open.** A model tester cancelled `lambda: client.receive().payload`: 130 of 300 messages were read, so confirmed, and then discarded. Three styles that return the message lost none of 900.
- **Considered for 0.11.0, not built.** A read could hold its confirmation until the task has the result, or for 50 ms if the function keeps running. That would fix the lambda, but not a slower function.
  `lambda: operate(client.receive().payload)` looks the same to the library, and its executed command would become `unconfirmed`, which invites a second one.

### Tried for 0.13.0: holding the confirmation

A prototype confirmed when the awaited future had its result, or after 50 ms if the function still ran. Each case cancelled 60 tasks, 0 to 2 iterations of the loop after the function returned.

| Case | 0.12.0's rule | With the hold |
|---|---|---|
| The function returns the payload at once: discarded and `confirmed` | 41 | 17, and 19 `unconfirmed` |
| It works for 80 ms first: discarded and `confirmed` | 43 | 50 |
| Median time to the confirmation of a function that keeps running, on busy cores | 16 ms | 70 ms |

It was not kept. A task can still be cancelled after its future has the result. The egress logs the confirmation as the time of delivery, so every trip of a receive loop would look late.

**No hold covers the whole row.** An outcome is final within the bound plus 1 s. Take a function that reads the payload and runs for longer than that. Until then, the library sees the same
whether it is a receive loop, which is owed `confirmed`, or a function whose result will be discarded. Only an explicit acknowledgement separates them, and that is a new interface.
