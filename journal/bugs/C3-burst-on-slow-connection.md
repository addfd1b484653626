# C3: a burst on a slow client connection delays trips (open)

**Found by** a model tester.

**Cause.** A trip cannot overtake what its connection's socket and HTTP/2 window already hold.

**Test.** `trip_overtakes_a_burst_on_a_slow_connection` is an expected failure.
