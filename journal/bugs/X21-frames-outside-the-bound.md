# X21: the wait for a proxy's frames was no term of the bound (open for circuits)

- **Found by** the developer of [13.1](13.1-order-in-the-frames.md), from the rule. A burst that needs 40 ms of the frames was admitted with a bound of 100 ms on a route of over 60 ms.
- **Cause.** Each end allowed half of the bound, and the route search gave all of it to the links.
- **Fix.** An online flow's window at each end is derived from what its routes leave, and the search leaves time where a certificate permits a proxy. [The design](../frames-in-the-bound.md) has the options and the costs.
- **Sibling call sites.** New flows, cached routes, restored flows, repairs and home moves all search with that time. Both ends of each route test it, the submitting ingress included.
- **Tests.** `admitted_burst_crosses_within_the_allowance_of_its_bound`, which was the expected failure and now crosses both ends for each slack that is admitted; `tests/cluster/frames.rs` of the planner; `tests/admission/frame_slack.rs`.
  The attachment's property test now draws such windows too, and has no tolerance.
- **Open.** Circuits, for which the term costs the reference grid 64% more cover. `burst_of_a_circuit_crosses_within_what_its_routes_leave` is the expected failure.
