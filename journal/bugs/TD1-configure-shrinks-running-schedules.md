# TD1: `configure` shrank schedules under running circuits

- **Found by** a model tester, on release 0.7.0. On slow lines, an ordinary edit gave a version that `publish` refused, also with `--force`, in 7 of 12 inventories.
- **Cause.** Where a try's schedules did not hold the previous circuits, it booked none of them. It then admitted more, and won.
- **Fix.** Plans are ranked first by whether they hold the previous circuits beside the new ones, and then by whether they keep the bounds of circuits that stay although their rows are refused. `configure` warns if no plan does.
- **Test.** `configure_keeps_the_capacity_and_the_bounds_of_running_circuits_when_a_link_drains`.
- **Cost.** One more booking of all circuits for each try. Such an edit can admit fewer rows. Advised rates must now hold the running circuits too: on one of five inventories (`random-502`) they rose from 84 to 232 Mbit/s.
- **Not changed.** A higher latency that breaks the bound of a circuit which has no other route is still refused, as B4 demands. The warning now says so.
