# TE1: a changed gateway service closed a working flow and got none back

Found by a model tester on 0.7.0. It is the remainder of [2.13](2.13-gateway-flow-changes.md).

| How it showed | Cause |
|---|---|
| On full links, another open took the released capacity | Nothing holds it between the close and the open |
| Smaller messages at a higher rate did not fit, after 5 s without trips | The probe of the difference ignored the overhead of each record |
| With a bound of 4 s, the service stopped for 9 s | A closed flow stays booked for twice its bound |
| A home crashed after the probe, and both flows were refused | The probe's result was up to 8.5 s old |

- **Fix.** The old flow closes only if the whole new one fits beside it; the probe of the difference is deleted. The probe is repeated if the old flow's health has changed meanwhile.
- **Tests.** `test_flow_that_fits_only_without_the_old_one_replaces_it_after_a_close`, which used to expect the automatic replacement, and `test_old_flow_stays_if_a_relay_crashes_after_the_probe`.
- **Cost.** On full links, a change needs `flatwire flow close`.
- **Open.** The close and the open remain two operations. `test_changed_service_keeps_a_flow_if_trips_take_the_probed_capacity` is the expected failure.
- **Not built.** A replacement at the planner would close that window. It needs a new operation in the API and the control protocol, and on full links the service would still stop for the hold time.
