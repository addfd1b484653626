# 1.12: polling with `receive(timeout_s=0)` loses trips

- **Found by** a model tester (`clients/polling_receive_starves`): 99 of 100 trips expired in the library.
- **Cause.** After 200 µs of taking messages, `Client::receive` yields, and it ended that turn only after the yield. A caller that dropped
  the future at its first `Pending` never got there, so each later call yielded again until the inbox had expired.
- **Fix.** The turn ends before the yield. Python also polls a future again at once if it only yielded, so `timeout_s=0` always returns a waiting message.
- **Tests.** `receiver_that_polls_each_future_once_gets_a_burst` (`receiver_output.rs`) and `test_polling_receives_every_waiting_message` (Python).
- **Cost.** None. A Rust caller that polls each future only once gets one empty poll for each turn.
