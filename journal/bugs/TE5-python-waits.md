# TE5: waits that did not end, and two small client errors

Found by a model tester on 0.7.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A signal handler deadlocked in `wait_for_outcomes` | The interrupted wait held the message's mutex | The waits share a future, and hold no lock | `test_signal_handler_waits_for_the_outcome_that_it_interrupted` |
| `wait_for_capacity` outlasted `close` | It only slept | The close ends the sleep | `test_close_ends_a_wait_for_capacity` |
| A delivered message was `unconfirmed` | Python dropped the unreferenced client | A `PendingMessage` refers to its flow until its result is read | `test_pending_message_keeps_its_client_open` |
| `flow list` exited 0 on a closed pipe | Tables ignore that error | The list does not | `flow_list_exits_141_for_a_closed_pipe` |

**Cost.** An unread `PendingMessage` keeps a client that was never closed attached.
