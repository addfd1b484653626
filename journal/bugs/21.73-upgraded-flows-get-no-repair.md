# 21.73: flows that 0.12.0 admitted with little slack were never repaired

- **Found by** a model tester of 0.13.0. After the restart on 0.13.0 and a crash, one flow stayed `degraded` and one `down` beside an equal, idle path.
- **Cause.** The search adds each hop's reverse cell to the delay, and those grants have no time for it.
- **Fix.** If the search fails for a flow whose delay exceeds its bound, it is repeated with that delay as the deadline. The result must pass `check_changed_bound`, the existing rule for such flows: the earlier formula holds, and the whole delay does not grow.
- **Option that lost.** Omitting the term below cluster version 4 would admit new flows that block `finalize`, and would end the repairs there.
- **Test.** `flow_without_time_for_the_reverse_cells_gets_an_equal_path`.
- **Cost.** Up to three further searches, only for those flows. They drop no route to make room, since the delay of a dropped route is no longer known.
