# 23.70: a version stalls the forwarding of a gateway with thousands of UDP rows (open)

Found by a model tester, before release 0.15.0. The table has the CPU time, from `perf`, for which the forwarding thread of a gateway with 12,000 `listen` rows
in one flow did not poll its sockets. The host was overloaded, which inflates all figures and hid the delay of the trips themselves.

| The version changes | 0.14.0 | With the fix of 22.12 |
|---|---|---|
| One row | 22, 23, 20 ms | 20, 21, 28 ms |
| The name of every row | 25, 28, 32 ms | 69, 73, 82 ms |

- **Cause.** `apply_catalog` visits every row of a changed flow in one step: it collects their listeners, and rebuilds the table of members. For renamed rows, `assign_listeners` also hashes and compares each one's selection.
  The time is spread over those functions, so a faster hash would gain about a sixth.
- **No fix was tried,** and there is no expected-failure test. The rows could be matched on the thread that builds the catalog, so that the forwarding thread visits only the changed ones.
- **Leads.** The thread also had steps of 20 to 27 ms without a version, in both releases. `report_gaps` is quadratic in the renamed `connect` rows that share an address and have different peers.
