# C3: a burst on a slow client connection delays trips (open)

**Found by** a model tester. At 50 kB/s, a trip behind ten messages of 16 KiB misses a bound of 1 s.

**Cause.** A trip cannot overtake what its connection's encoder, socket and HTTP/2 window already hold.

**Failed attempt.** With batches of 4 KiB, and a request window of 64, 16 or 4 KiB at the relay, the trip failed each time. Its result took at least 1.6 s, since the gRPC encoder
still queues 32 KiB at once. No size of these buffers is a fix: one message of 16 KiB takes 330 ms of that line.

**No rule in the library covers every line.** On a fast line, an admitted burst must reach the relay within the client hop's 1 ms, so the library must write it before any answer can return.
It cannot know that the line has just become slow, so it writes the burst there too. If the bottleneck is a FIFO outside the host, such as a modem's queue, no later byte overtakes, even on a second connection.
A window that is small enough for the slow line makes the burst late on the fast one.

**Second failed attempt.** The library held its other requests while a window of payload was unanswered, and let trips pass. Two runs each, in a debug build on busy cores, with the test's burst:

| Window | Trip's result at 50 kB/s | The burst on a Unix socket |
|---|---|---|
| None | `unconfirmed` | 2 and 4 ms |
| 32 KiB | `confirmed` after 0.65 s | 18 and 24 ms |
| 16 KiB | `confirmed` after 0.29 s | 44 ms |

Either window passes the test, whose bound is 1 s. Neither meets 40 ms, and both make an admitted burst late on every healthy connection, so it was dropped.

**Not built.** Interleaved parts with a measured window, or a second connection, would help on a line that is steadily slow or queues fairly. The second changes the API's order, on which leases and the confirmation
of pauses rely. A program gets that effect by sending its trips through a second `Client`.

**Test.** `trip_overtakes_a_burst_on_a_slow_connection` is an expected failure.

**Behind a proxy** the line's rate is known, and the proxy reads the burst at once, so a trip leaves in the next frame ([constant-input](../constant-input.md)).
`trip_overtakes_a_burst_of_its_own_client_on_a_slow_attachment` fails if the library does not mark its urgent batches. A direct connection, or a LAN that is slower than the frames, still has the bug.
