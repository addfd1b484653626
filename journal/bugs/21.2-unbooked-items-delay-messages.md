# 21.2: begun messages, acknowledgements and session requests delayed booked messages

**Found by** the developer of [13.1](13.1-order-in-the-frames.md), from reading. All four were outside the frames' admission test.

| How it showed | Fix | Test |
|---|---|---|
| A trip waited up to 6 ms for the rest of a large message, if its stream had begun two | A stream has 16 channels, which each end states on a stream that earlier releases ignore | `trip_waits_for_no_message_that_its_stream_has_begun` |
| A client's flood of acknowledgements was booked without limit | `incoming_flow` carries the contract, and each range takes a token | `bounds_hold_beside_a_flood_of_acknowledgements` |
| A message took any number of its stream's session requests and pings along | At most 16 at once hold it up, and none behind 64 pings | `bounds_hold_beside_a_flood_of_session_requests` |
| The proxy's real-time writer could wait for a preempted thread of normal priority | Both shared mutexes inherit priority | `owner_inherits_the_priority_of_a_waiting_thread`, which needs the right to a real-time priority |

**Options that lost.** Booking the rest of a begun message, as a link books its blocking, would refuse 16 KiB messages beside any flow with a window under 7 ms. A ring between the proxy's threads would also have to carry windows and wakers.

**Wrong guess.** A token bucket for `subscribe` alone failed the test: one conforming request still took every earlier one along.

**Cost.** About 30 bytes for each announced flow.
