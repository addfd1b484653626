# Reproduction scripts that the product should not pass unchanged

All 183 scripts of the model testers ran on 0.10.0. 166 passed at once, and five more alone on their cores or with `ethtool` installed. K10 and K14 fail as known issues, and two need a build of 0.3.0, which was not made.
The other eight are wrong in their set-up or their verdict. Each passes with the change in the last column, which leaves its subject alone, except in the case of K9.

| Script | Why it fails | Why the product stays | Change |
|---|---|---|---|
| `engineer/configure_changes_network_without_an_edit`, `bought_rates_leave_a_trip_refused`, `plan_ignores_draining_state` | They need status 0 from a `configure` that refuses a standing trip | That status was [bug 10.5](10.5-refused-standing-trip.md) | Accept status 1 with a named refusal |
| `gateway/deposed_gateway_keeps_listening`, `slow_takeover_after_relay_cable_cut` | Their `socat` serves one connection. Since 0.10.0 a gateway has a second one, for `services.csv` | On one connection, thousands of rows would pass the thread that forwards trips. Opening them in another order would serve only these scripts | `fork`, and signals for the process group |
| `clients/half_close_drops_reply` | It attaches with client protocol 1 | An open's `epoch` changed its meaning in version 2. A refusal at `attach` names the remedy; a later one would hit a running sender | Version 2, as in `tests/known_issues` |
| `operator/known_k7_damaged_last_transaction` | It requires one copy of the flow's name in the ledger file, which has two | The number of copies is no promise | Damage both. The planner reports it |
| `recorder/known_k09_weakened_grant` | 1 of 40 opens starts before the crash, and returns `degraded` after it | P2 judges the grant. Withdrawing such a flow closed other processes' flows ([TS3](TS3-withdrawal-closes-attached-flow.md)), and leaves a trip with no route in place of one | Judge the opens that start after the crash: 30 of 30 are refused. This is less strict, so K9 stays a known issue |

`reports/multicast_without_lan_address_is_confirmed` is of the same kind since release 0.13.0. Its set-up waits for a healthy service on a LAN without an address, and the fix reports that LAN as down, which the script's verdict accepts.
A copy that waits for either, and also requires that no trip is `confirmed`, passes.
