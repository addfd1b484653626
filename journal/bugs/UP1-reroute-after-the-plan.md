# UP1: a reroute after `upgrade plan` puts both routes into a batch (open)

**How it showed.** The plan `rolling-upgrade-from-1` failed once on 10dbca2e, with two clusters on 16 cores beside builds, and stalls of up to 0.7 s. One message of a protected telemetry flow was `not_delivered`, of 53,602 offered. The test is unchanged.

**Cause.** The flow ran through t3 and t1 when `upgrade plan` read the routes, so the batch of g1, t1 and t2 was safe. About 0.1 s before the restart, the leader moved the route from t3 to t2, probably after a stall. An operator's window is far longer than the test's.

| Option | Why it is not built |
|---|---|
| Read the routes again just before printing | It shortens the window, and the operator's own part remains |
| Batches that are safe for any routes | Any two transit relays can carry one flow, so a grid would need about one batch for each relay |
| Tell the leader of the batch, so that no repair puts a second route into it | The right fix. It needs a new ledger command and a cluster version, and was found after the code was frozen |

Draining the batch's relays has that effect today, for one network version each. `tests/known_issues/operator/repair_moves_both_routes_into_batch.py` is the expected failure. A batch now also allows for the one predictable reroute, a circuit's return to its own routes ([17.1](17.1-upgrade-plan.md)).

**Telling the leader would not cover the trigger.** In the expected failure, every line outside the batch is down when the repair runs. The leader must then use the batch, or leave the flow without routes, and the restart can follow at once.
It would help only where a route outside the batch fits. It also needs a leader that knows the command, and the plan restarts the leader last, so it would first act in the upgrade after the release that adds it.
What covers every reroute is a test at the moment of the stop, which a relay cannot enforce against its operator. So it was not built for 0.15.0 either.
