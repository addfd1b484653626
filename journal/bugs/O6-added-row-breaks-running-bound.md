# O6: after one added row, `configure` planned a version that `publish` refused

Found by a model tester, in 3 of 12 random sequences of 15 added rows.

- **Cause.** A route's budgets use up its deadline. A larger slot takes longer on its line, so the plan gave the circuit new budgets, but its old
  ones run until the switch, and exceed the bound meanwhile.
- **Fix.** Such a plan is repeated with the previous schedules on the delaying directions, and that result is taken if it admits as much.
  Of 180 added rows in 12 sequences, one still needs `--force`, and `configure` now says so.
- **Tests.** `added_rows_keep_the_bounds_of_running_routes`; for what remains, `added_row_keeps_running_bounds_without_another_route`.
- **Cost.** Up to three further plans for such an edit.
- **Remains.** If the new row has no other route, the slot must grow. A full fix needs two versions, of which the first only lowers the budgets. That was not attempted, for lack of time.
