# Changed checks of 0.13.0: route repair

| Check | Change | Was the old one wrong? | As strict as before? |
|---|---|---|---|
| `route_that_may_still_deliver_is_dropped_late` | The only route of an unprotected flow behind a failed link is dropped after 2 s, not never | For a cut line, yes: it asserted bug 12.1. For a lossy link it stated a real benefit, whose loss the changelog lists as a cost | Yes, all four times are exact |
| `leader_reports_a_flow_as_down_while_its_client_reaches_only_a_home_without_a_route` | Ran only at cluster version 3 | Only its stimulus: from version 4 on, a request for a move is no report | It was not, since no test showed `down` at version 4. Restored: it runs at both versions, with the home's report at version 4 |
| The simulator's final check | Without operator actions, every flow must end `protected` | No | Stricter |

The new tests in `claims.rs`, `flapping.rs` and `client_homes.rs` run in virtual time with fixed seeds, so a host's stall cannot fail them.
