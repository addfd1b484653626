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

**Still open: the leak test's power.** `audit capture` reported this leak in 2 of 5 captures of release 0.5.0, of 60 blocks each. Two added features were tried on the same captures: the largest mean
delay of 4 to 32 consecutive slots against the window's median, and of 4 to 16 against a running median. Each left the count at 2 of 5, with no report on two controls and two captures of 0.6.0, so neither was kept.
The tester's single statistic reached p ≤ 0.015 in all five; the correction over hundreds of features probably takes that power.
