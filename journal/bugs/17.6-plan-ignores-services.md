# 17.6: `plan` failed on the tutorial's inventory

- **Found by** a model tester, on release 0.12.0.
- **Cause.** `plan` read only `flows.csv`. With both tables, it planned schedules without the services' trips and did not say so.
- **Fix.** `read_forecast` adds the services' flows by the function that `configure` uses.
- **Test.** `tests/known_issues/utility/plan_ignores_services.py`.
