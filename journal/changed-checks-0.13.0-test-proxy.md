# Changed checks of the proxy's attachment

A model tester compared each with its version in release 0.12.0.

| Check | Change | As strict? | Was the old one wrong? |
|---|---|---|---|
| `frame_load.rs`: `rate_is_the_largest_of_each_window...` | Expected rates of the reply direction | Yes: exact values | Yes: it booked no outcome reports or bursts of replies |
| `frame_admission.rs`: `concurrent_puts_share_the_limit_and_leave_a_reserve_for_trips` | The trip's burst is 49, not 50 | Nearly: it no longer tests an exact fit | No. The trips' lead now costs that message |
| `flatwire-attachment/tests/streams.rs`: `trip_leaves_in_the_next_frame...` | The trip is a real `send` | Only against unbooked traffic. The competing bursts were no messages, which hid [20.60](bugs/20.60-burst-delays-trips-without-contracts.md); that bug's test covers them | No. Its interface is gone |
