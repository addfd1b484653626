# TN5: pauses at both ends of a link understated ages for up to 20 s

- **Found by** a model tester, before release. After pauses of 30 and 35 ms, about 15 ms apart, 854 trips passed their bound of 120 ms.
- **Cause.** The first pause raises the second relay's offset, and its filter follows only after 16 cells. Its own pause came earlier and cancelled the rise, so it measured and reported only the difference. The first relay's report then stayed too low.
- **Fix.** The first relay sees the second pause in full, and may undo its own fall without a confirmation. The second relies on a fallen report only once its cells have matched it, or the first has had time to undo it.
  A fall of over 5 ms also accepts a match of less than half. The tester's case with three pauses had [another cause](K1-stale-after-clock-pause.md#a-search-with-several-pauses).
- **Test.** `pause_of_a_neighbor_hides_no_pause_that_follows_it` failed before.
- **Cost.** After a neighbor's short pause, ages over that link are too high by the pause for 16 cells. A reverse direction that gets faster lowers them about 0.2 s later.
- **Rejected.** Charging every fall of the round trip until it has decayed would keep ages imprecise for 3 s a millisecond after congestion. Subtracting an undone fall from the first relay's correction is unsafe if congestion caused it.
