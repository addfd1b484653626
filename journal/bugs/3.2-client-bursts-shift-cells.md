# 3.2: a client's bursts showed in send times

**Found by** a model tester, on release 0.5.0.

**How it showed.** On a four-core relay, the ten slots after a burst of 200 messages of 16 KiB left 54 to 94 µs later (AUC 0.93).

**Cause.** The pacer emptied its command ring, up to 4,096 records, in the lead and again after the cut-off. A burst also grew the link's queue past its resident memory.

**Fix.** A read takes at most one slot's bytes of all links. The lead takes further commands in place of spinning, and stops before the cut-off. A feeder in the event loop
holds each burst by deadline and releases it at the link's rate, so no trip waits behind it in the ring, and the queue stays resident.

**Tests.** `send_times_are_the_same_for_an_empty_and_a_full_command_ring`, and `feeder_keeps_the_link_busy_and_its_queue_short_and_delays_no_trip`.

**Cost.** An allocation for each record that waits. A stall of the event loop of over 10 ms during a burst leaves slots unused. A late pacer without real-time priority still
empties the ring; it has no masking then.

**Rejected.** A limit in the pacer alone makes trips wait behind a burst. Holding records until their nominal start paces nothing if the spacing is 0.

## The leak test missed it

**Cause.** A burst delays about 14 of a block's 1,200 slots. That moves no quantile, and each extreme belongs to one of the host's stalls. Two features for the largest mean delay of a run had gained nothing.
I had blamed only the correction over hundreds of features; the stalls mattered as much.

**Fix.** The detector `delay_run` gives each block one score. It ignores late slots, ranks the others against their surroundings, and joins the same permutation test, so the level stays 1%.

| Captures of 60 blocks, on a busy host | Reported before | Now |
|---|---|---|
| Release 0.5.0, on which I chose the constants | 2 of 12 | 12 of 12 |
| Release 0.5.0, recorded afterwards | 1 of 6 | 6 of 6, p ≤ 0.005 |
| The same load at another relay | 0 of 3 | 0 of 3 |
| Release 0.6.0 | 0 of 2 | 0 of 2 |

A first form, chosen on eight captures, missed two of the next four. It lacked the contrast with the surrounding slots.

**Test.** `detects_one_short_run_of_delayed_slots_among_longer_host_stalls`.

**Cost.** One more statistic for each link slightly raises the threshold of the others.
