# 21.30 and 21.31: two places that still show an unknown circuit as healthy (partly fixed)

- **Found** while [one function](../circuit-health.md) was given a circuit's health.
- **21.30.** A gateway's metric `healthy` is 1 from its start until an unheard publisher is overdue, although the circuit is `unknown`. And `events --state-directory --flow SERVICE` prints only a hint.
- **21.31.** If a home relay's disk is replaced while the gateway of a service in its own file is dead, the console shows that circuit by its routes.

**Fixed.** `events --state-directory` finds the service's flows with the directory's `network.toml`. `test_report_and_events_of_a_service_include_its_earlier_flow` shows it.

**The metric stays.** [The patch](../gateway-attempts.patch) makes it 0 until every publisher is heard. A tester's script then failed in its set-up, since it waits for the metric before it starts its publisher, as the manual permits. Tests of this repository do the same.
A third value would break those as well. `test_flow_with_an_unheard_publisher_is_not_healthy` is the expected failure.

**21.31 stays.** A report omits a circuit that works, whether a gateway or only its routes say so. So the console has the same inputs as when the gateway has returned at that home alone.

| Not built | Why |
|---|---|
| Distrust a home that has restarted since the other lost the gateway | A gateway that reaches only that home would keep its outage alarm while it works |
| Have a relay with a new disk list its circuits as `unknown` until a sender claims them | Every circuit without a sender would be `unknown` on a new grid |
| Let the report name the circuits that only their routes support | It is the whole fix, and a new format |

`home_with_a_new_disk_does_not_end_the_outage_of_a_dead_gateway` is the expected failure.
