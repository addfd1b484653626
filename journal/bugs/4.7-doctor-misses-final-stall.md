# 4.7: `doctor` missed a stall that outlasted the measurement

Found by a model tester, who paused it for the last 3 s. It audited only the time between the first and the last cell, so the stall left no trace.
The audit now covers the whole measurement, at no cost. Test: `stall_that_outlasts_the_measurement_fails_the_cell_rate`.
