# TD3: a route through a new stub relay counted as protection

- **Found by** a model tester, on release 0.7.0. After `transit=false`, `publish` exited 0 and the flow stayed `protected`. One cut then left every trip `unconfirmed`.
- **Cause.** Control routes avoid stubs, but neither the state nor the list of flows to drain read `transit`.
- **Fix.** Such a route protects nothing, and `publish` names the flow and exits 1, as for a drain.
- **Test.** `flow_that_cannot_leave_a_new_stub_relay_is_degraded_and_listed`.
- **Cost.** One more pass over a route's hops for each state.
- **Rejected.** Treating the route as broken, and refusing the version. Flows that have another route move without loss today, and one fault plan relies on that.
