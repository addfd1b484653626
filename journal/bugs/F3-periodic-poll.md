# A Rust receiver that polled got a message on every second poll

**Found.** By a model tester of the fix of 1.12: 144 of 400 trips were lost with one poll every 10 ms.

**Cause.** `receive` yields 200 µs after the first message of a series, and counted the application's sleep as part of the series.

**Fix.** A run of the client's timer task ends the series, because it shows that the runtime has had its turn.

**Test.** `each_poll_of_a_periodic_receiver_returns_a_waiting_message` in `crates/tools/flatwire/tests/receiver_output.rs`.

**Cost.** None expected; it was not timed.
