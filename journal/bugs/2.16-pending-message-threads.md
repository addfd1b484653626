# 2.16: Python's `PendingMessage` is not thread-safe

- **Found by** a model tester (`clients/pending_message_not_thread_safe`): a second thread got a borrow error.
- **Cause.** `wait_for_outcomes` borrowed the object mutably while it released the interpreter lock.
- **Fix.** The class is frozen like the others, and the threads share the result through an asynchronous cell.
- **Test.** `test_threads_share_a_pending_message`.
- **Cost.** None.
