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
- **Open.** The close and the open remain two operations. `test_changed_service_keeps_a_flow_if_trips_take_the_probed_capacity` is the expected failure. A proxy holds the gateway's close while the test fills the links, so it needs no sleep.

## A shorter outage after a failed switch

- **Cause.** After a refusal, the gateway asked only for the new flow for 5 s. The old flow's released capacity lay free meanwhile, and a trip service stopped for 5.1 s.
- **Fix.** It asks for the old flow after each refusal, and the same service had it back within 0.24 s. The next probe then waits 5 s longer, in case its own late release was the cause.
- **Test.** `test_old_flow_is_requested_again_as_soon_as_its_replacement_is_refused`. Before, 104 opens of the new flow came first.
- **Cost.** If the probe's capacity is released late, the switch needs a second attempt.

## Why the automatic replacement of 0.7.0 was not restored

If the new flow fits only without the old one, every sequence of opens and closes passes through a state in which the old booking has ended and the new one has not begun. Any open can take the capacity then, and no probe shows beforehand that the new flow will fit, since it cannot be booked.
So no gateway can both replace such a flow and leave it untouched if the change is refused.

| Not built | Why |
|---|---|
| A replacement at the planner | It would close the window, but needs a new operation in the API, the control protocol and the ledger. On full links the service would still stop for the hold time |
| Keep the probe, and send on it | It has another name, which earlier gateways refuse and other receivers would not recognize |
| Keep the probe until the new flow is open | Where only two of the three flows fit, every change would then stop the service for the hold time |
