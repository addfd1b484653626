# TU2: three close pauses on a link's two ends understate ages (two causes fixed; the report is not reproduced)

- **Found by** the model that tested the fix of TN5.
- **Showed as** 4 to 6 trips that were 132 to 138 ms old against a bound of 120 ms, in 31 of 50 trials. The two relays paused in turn, for 50, 55 and 36 ms, 11 to 25 ms apart, on a 20 ms link.
- **Cause:** not traced. The error is about the difference of two pauses, so a neighbor's pause probably cancels part of the relay's own, as in [K1](K1-stale-after-clock-pause.md).
- **Attempt to reproduce it in virtual time:** the link harness showed no low age with the same pauses, for 9 pairs of gaps on two relays and 120 on three. The cause may lie outside the link layer.

## Second attempt

**Reproduced in virtual time, with other lengths.** A seeded search found three close pauses, such as 43, 9 and 16 ms, after which release 0.8.0 understated ages by 8 to 9 ms, also those of later messages.
The middle pause and a neighbor's cancel in the offset, and each relay guessed how far the other's filter had followed.

**Fix.** The status states and echoes each correction ([9.1](9.1-jitter-taken-for-pauses.md)). `three_close_pauses_at_the_ends_of_a_link_hide_no_age` failed before. `random_pauses.rs` has the search's seeds.

**The reported case did not fail on either release.** With 50, 55 and 36 ms, I ran 600 seeds in virtual time. On real processes, I ran 24 trials with a least latency of 0 and 24 with 20 ms,
without pausing the clients. So the tester's cause may be another, perhaps in a client on a paused host.

## Third attempt

**Reproduced in virtual time,** by running all 7,000 seeds of `random_pauses.rs`. Three had a few records that were 2 to 9 ms too young, each on a 20 ms link whose ends paused in turn.

**Cause.** The neighbor's pause, and its stated correction, arrived during the relay's own pause. The two cancel in the offset, so the cell with the correction was not late, and the relay took it for a faster link.

**Fix.** A faster link has no further fall, but each later cell of a backlog has one. A refuted correction now counts after all if the minimum falls by a further 1 ms.
`neighbors_pause_that_arrives_during_a_longer_local_one_cancels_none_of_it` failed before. Of 2,160 sequences of two or three alternating pauses, 94 had an age that was too low by over 1 ms, and now 48.
In 7,000 further seeds, no age was too low by 1 ms.

**Still open.** In the remaining case that I traced, the relay resumes while the neighbor's cells are still missing, and passes on what waited. No input has shown the rest of the pause by then, which is [K1](K1-stale-after-clock-pause.md).
I did not run the tester's case on real processes.

**Cost.** A link whose two directions get faster more than 1 ms apart can count both falls as a pause at one end ([K12](K12-latency-fall.md)).

## The expected failure

Of 240 sequences of three alternating pauses on a 20 ms link, four understate an age by over 1 ms, at most by 10 ms. In each, the third pause ends during the gap in the neighbor's cells.
None has only gaps of 11 ms or more, as the report had. `third_pause_that_ends_while_the_neighbors_cells_are_missing_hides_no_age` is the shortest.

## On real processes, with paused clients

Each relay was paused together with its client and its clock, for 50, 55 and 36 ms in turn, 11 to 25 ms apart, on a 20 ms link. Trips had a bound of 120 ms, and each release had 40 trials.

| Release | Delivered | Stale | Ages too low by over 1 ms |
|---|---|---|---|
| 0.12.0 | 12,306 | 0 | 7, by 50 ms |
| 0.13.0 | 12,723 | 0 | 1, by 49 ms |

The report of 4 to 6 stale trips in 31 of 50 trials is not reproduced. The low ages lack one whole pause, which fits [K1](K1-stale-after-clock-pause.md)'s last step; I did not trace them. The expected failure remains.
