# O6: after one added row, `configure` planned a version that `publish` refused

Found by a model tester, in 3 of 12 random sequences of 15 added rows.

- **Cause.** A route's budgets use up its deadline. A larger slot takes longer on its line, so the plan gave the circuit new budgets, but its old
  ones run until the switch, and exceed the bound meanwhile.
- **Fix.** Such a plan is repeated with the previous schedules on the delaying directions, and that result is taken if it admits as much.
  Of 180 added rows in 12 sequences, one still needs `--force`, and `configure` now says so.
- **Second fix.** Without another route, the direction keeps its slot and gets a shorter period. That adds supply in every window and lengthens no delay.
- **Tests.** `added_rows_keep_the_bounds_of_running_routes` and `added_row_keeps_running_bounds_without_another_route`. In nine sequences of eight added rows, on lines of 2, 10 and
  100 Mbit/s with no other route, no version needed `--force`.
- **Cost.** Up to nine further plans for such an edit, twice if periods below 1 ms are allowed. Smaller cells spend more of a line on headers, and a relay wakes more often:
  periods fell from 2 ms to 0.5 ms in those sequences. `--min-period-us` limits that.
- **Remains.** If the line, the cell rate or that option allows no shorter period, the slot must grow: `added_row_keeps_running_bounds_without_a_shorter_period`.
- **Rejected.** Two versions, of which the first only lowers the budgets. The lower budgets must fit beside the old ones, which needs the larger slot already.

## Why no plan can admit every such row

Take a running circuit whose hop budgets and fixed delays add up to its bound, on a direction whose supply its demand fills in some window. The period is the shortest allowed, and there is no other path.

1. The added row needs more supply, so at that period it needs a larger slot.
2. A larger slot takes longer on the line, and a cell is usable only when it is whole. With its present budgets the circuit then exceeds its bound.
3. A smaller budget moves its demand into a shorter window, which needs a larger slot first. Steps of any size only repeat 2.

So whichever change comes first breaks the bound or the supply, and B4 demands a refusal. That is what `publish` gives, after the warning of `configure`. Only `--force`, or deleting the row for one version, gets past it.

## Failed attempt: slack for the largest slot

A prototype fitted each route with slack for slots of 95% of the present period, and without it where that did not fit. One sequence of three rows with `--min-period-us 2000` no longer needed `--force`,
but the expected failure still had one such version. The cause of that one was not traced. The cover changed by −15% to +12% on the example inventory, also for plans that need no `--force`.
It was not kept: it helps no circuit that is already planned, and a trip over 8 hops has no such slack (N14).
