# A provisional copy near its expiry failed its message

**Found by** a model tester, as a lead about `flatwire receive`. Reproduced in virtual time.

**Cause.** A timer drops a provisional copy 2 ms before it looks expired. If the application came before that timer, it took the copy with almost no time left.
`flatwire receive` and the gateway could not pass it on in time, and failed a message that the healthy route would have brought.

**Fix.** Taking a copy applies the timer's limit.

**Test.** `provisional_copy_without_time_to_forward_it_yields_to_the_healthy_route`.

**Cost.** None. An application that takes over 2 ms to forward a copy can still fail it.
