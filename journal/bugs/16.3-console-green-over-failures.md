# The console was green over a service without a circuit, a gateway's outage or a replaced disk

- **Found by** a model tester, in a real browser, and a model's survey of the journal.
- **Cause.** The tiles counted only circuits with a grant, and the alert rule omitted `down`. The count of failed trips knew only the relays' own gaps.
- **Fix.** A service's flow without a grant counts as down, in its class's tile and in `FlatwireCircuitFaulted`. The count is a lower limit while an outage hides failures, and for 15 minutes after the console sees a relay return without its event log.
- **Test.** `test_service_without_a_circuit_is_down_in_its_tile`, `trip_service_without_a_circuit_has_its_class_and_makes_the_count_a_lower_limit`, `home_that_returns_without_its_event_log_is_a_gap_for_one_window`, and a case of `alerts.test.yml`.
- **Cost.** A circuit without a route now fires two alerts. A console that starts after a disk was replaced cannot know of that.
