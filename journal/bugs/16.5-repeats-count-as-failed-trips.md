# The console counted GOOSE repeats as failed trips

- **Found by** a model tester: a cut of 6 s in which no device tripped showed as exactly 12 failed trips, while the report had 0.
- **Cause.** `Recorder::count_failure` entered every failed frame into the recent failures, and the `trips_*_total` counters counted every frame.
- **Fix.** A repeat enters neither the recent failures nor the three counters of failures. The sibling is `stored_failures.rs`, which counts the rows of earlier runs:
  it skips repeats, so their summary rows are no gap any more. The rows keep `counted_as`, from which the report takes `failed_repeats`.
- **Test.** `failed_repeats_of_a_delivered_state_are_no_failed_trips_also_after_a_restart`. An existing test expected 100 failures for 100 frames of one state, and now expects 1.
- **Cost.** A relay that restarts takes the first repeat that it sees for a new state, so that one can still count.
