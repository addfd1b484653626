# Ages were too low after the correction of a pause

- **Found by** the plan `clock-pauses` on four cores, with seed 8401. An earlier failure in CI had been taken for [K1](K1-stale-after-clock-pause.md).
- **How it showed.** The relay reported its pause of 2 ms at once, and ages were right for 138 ms. Then they fell by 1.3 ms for 40 ms, and trips inherited that for 0.8 s. A hidden pause would be wrong from the start.
- **Cause.** An age leaves out the outbound cell's serialization, as far as the least round trip shows it. A stated or echoed correction restarted that least from the two minimums, which the correction may have raised up to a late cell.
  The delay then counted as serialization. The plan's lines declare 4 Mbit/s and are much faster, so that was up to 1.2 ms which no cell took. Any line that is policed below its speed has this, after a pause of any length.
- **Fix.** The restarted least is at most the floor of the last 5 to 10 s, which no correction raises.
- **Test.** `correction_credits_no_serialization_that_a_policed_line_lacks`, which failed for 12 of its 200 runs. Of 1,200 runs, 62 had an age that was too low, and now one. That one is a pause that jitter hides.
- **Cost.** If a pause follows a change to larger cells within 10 s, ages are overstated by up to the added serialization. That is by argument; I did not measure it.

**Wrong guess.** I reproduced a pause that jitter hides, and took that for the proof. Only the times of the wrong ages in a full record told the two apart.
