# 4.5: `configure` hid refused trips, changed an unedited network, and accepted unknown keys

Found by model testers. The tests are in `crates/tools/flatwire/tests/plan_agreement.rs`.

| It showed as | Cause | Fix |
|---|---|---|
| "1 more warnings" in place of a refused trip | Only 20 warnings were printed, and refusals came last | The limit is gone |
| Versions 1, 2 and 3 from one inventory | A standing row without a circuit caused a new plan, which was always adopted | A plan is adopted only if it admits a further row. Planning repeats until none does |
| A new version after sorting `policy.csv` | Rules were compared as a list | Rules and certificates keep their previous order. Sorting them would have changed every existing network once |
| Unknown keys in a site or schedule | Two types lacked `deny_unknown_fields` | Added |

The first fix repeated planning only for a network without circuits. After 6 of 20 edits of the random inventories, a second run still wrote a new version.

Cost: with a refused standing row, `configure` plans each new version at least twice. Limit: once the old routes of a changed circuit have left the
network, the next run can find room for a refused row, and then writes a new version. The run before it announces that in a warning. A stored digest of the input would prevent that, but would keep
the trip refused, and would be lost with `fetch`.

Wrong guess: that added rows vacate no route. The first draft of the test added 25 rows to 23, expected no further version, and failed, because
that plan moves circuits. Its case without a further version now starts from 3 rows.
