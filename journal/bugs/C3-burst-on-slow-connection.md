# C3: a burst on a slow client connection delays trips (open)

**Found by** a model tester. At 50 kB/s, a trip behind ten messages of 16 KiB misses a bound of 1 s.

**Cause.** A trip cannot overtake what its connection's encoder, socket and HTTP/2 window already hold.

**Failed attempt.** With batches of 4 KiB, and a request window of 64, 16 or 4 KiB at the relay, the trip failed each time. Its result took at least 1.6 s, since the gRPC encoder
still queues 32 KiB at once. No size of these buffers is a fix: one message of 16 KiB takes 330 ms of that line.

**What a fix needs.** Either messages that are sent in interleaved parts, or a second connection for urgent items. Both change the API's order, on which leases and the confirmation
of pauses rely: no other item may overtake an urgent one. Neither was built. A program can send its trips through a second `Client`.

**Test.** `trip_overtakes_a_burst_on_a_slow_connection` is an expected failure.
