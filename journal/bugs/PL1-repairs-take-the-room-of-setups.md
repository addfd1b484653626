# PL1: forecast setups are refused after a relay's crash (open)

- **Found by** the simulations of [replanning](../replanning-and-time.md#setups-through-a-relay-crash), whose guess at the cause was right.
- **Cause.** The default plan has replacement routes for trips, and for each class that has setups between two sites. After a crash the leader also repairs the other classes. Their repairs may use a link's whole supply,
  so they take the room that the plan left for setups. No margin covers that, since the loss grows with the number of such circuits.

Three parallel paths carry 1,000 control circuits and 200 forecast setups. These are the refused setups after each transit relay's failure and all repairs:

| Alarm circuits on the same links | 0 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| Default plan | 0 | 28 to 36 | 99 to 103 | 200 |
| `--full-failure-headroom` | | 0 | 0 | 73 to 74, not traced |

**Options.** Replacement routes for every class remove the cause, for [1.7 to 2.1 times the cover](K24-forecast-setups-and-drains.md). Keeping the forecast's room from repairs would leave admitted flows unprotected
for the sake of flows that may never be requested. Neither was built. Replacement routes only for the circuits that share links with setups remain to be tried.

**Tests.** The expected failure is `forecast_setups_are_admitted_beside_the_repairs_of_another_class`. `full_failure_headroom_admits_forecast_setups_beside_the_repairs_of_another_class` is its control.
That the few refusals on 400 relays have this cause is inferred.

**Flapping links.** In a [simulation of 400 relays](../recovery-on-contended-hosts.md#trips-without-a-second-route), 88 of 8,000 setups lacked capacity. Repairs that leave every reserve made that 99, and no repairs of other classes 16, with twice the missed alarms.
