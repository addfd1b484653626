# TU2: three close pauses on a link's two ends understate ages (open)

- **Found by** the model that tested the fix of TN5.
- **Showed as** 4 to 6 trips that were 132 to 138 ms old against a bound of 120 ms, in 31 of 50 trials. The two relays paused in turn, for 50, 55 and 36 ms, 11 to 25 ms apart, on a 20 ms link.
- **Cause:** not traced. The error is about the difference of two pauses, so a neighbor's pause probably cancels part of the relay's own, as in [K1](K1-stale-after-clock-pause.md).
- **Attempt to reproduce it in virtual time:** the link harness showed no low age with the same pauses, for 9 pairs of gaps on two relays and 120 on three. The cause may lie outside the link layer.
- **No fix was tried,** and it has no expected failure. K1's `pause_that_ends_as_the_neighbors_pause_shows_is_measured_in_full` shows the case of two pauses.
