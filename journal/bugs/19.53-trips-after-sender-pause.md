# 19.53: trips that were sent after a pause of their sender were lost (partly open)

- **Found by** a model tester, on 0.12.0. 8 of 12 trips that followed a pause of 1 s by 50 ms were rejected as expired.
- **Cause.** The origin used the offset from before the pause. The next ping was due up to 500 ms later on the stopped clock.
- **Fix.** A home that has had no ping for 600 ms sends `ClockPaused` with a length of 0. The client reads that when it resumes, and pings at once.
  Earlier libraries end the stream at an unknown event, and accept this one. The rejection's text now names both of its causes.
- **Test.** `trip_that_follows_a_long_pause_of_its_sender_is_delivered`.
- **Cost.** One timer for each connection, which fires only if a ping is overdue.
- **Open (CP1).** A pause that ends within 600 ms of the last ping, a trip within a round trip of the resume, and a pause in which the host's packets are lost.
  `trip_that_follows_a_short_pause_of_its_sender_is_delivered` is the expected failure.
- **Why the library cannot repeat such a trip.** Take two runs with no event between the last ping and the trip. In one the pause precedes the hand-over, and in the other it follows.
  The client's clock shows the same in both, and so does the relay's, but the second trip is stale. Only an exchange between the pause and the hand-over separates them.
- **Not built.** Pings every 20 ms would leave a window of 20 ms, for 25 times the pings of every idle sender.
