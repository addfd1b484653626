# 16.1: a flow is listed as `protected` while its sender or receiver reaches only one home

- **Found by** three model testers, with `dead_proxy_leaves_flow_listed_as_protected`, `dead_receiver_proxy_still_survives_home` and `plan_restarts_only_home_of_client`.
  `silent_receiver_leaves_flow_protected` showed a flow without protection that stayed `protected` while its receiver was silent at the egress, and the other home cut off.
- **Cause.** The leader learned of a client's only home from `MoveFlow`, which a flow with a route at each home never causes. Nobody tracked the receiver of a protected flow.
- **Fix.** The two homes compare their clients, and tell the ingresses and every planner of the differences. [The design](../clients-at-one-home.md) has the options.
  A route to a home that lacks the receiver is now out of service for every protection.
- **Sibling call sites.** The sender's state and `survives`, the answer to an open, `flow list`, the console's scans and flow pages, the leader's and the relay's counts in `status` and the metrics, and a circuit's logged state.
  `upgrade plan` reads the list, and needed no change.
- **Tests.** `tests/delivery/client_homes.rs` of `flatwire-edge`, and `tests/cluster/client_reports.rs` of the planner.
- **Cost.** Three peer messages and one request to the planners, from cluster version 4 on. A flow whose receiver is at one home is now `degraded`.
  It is `down` until its third route exists if its sender reaches only the other route's ingress, although spare copies may deliver.
