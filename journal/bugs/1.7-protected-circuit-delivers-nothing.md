# 1.7: a circuit was `protected` and delivered nothing after a restart

**Found by** a model tester, on release 0.5.0.

**How it showed.** After a repair or a change of specification, the planner stopped and an ingress or egress restarted. The sender saw
`protected`, and 0 of 50 trips arrived. A repaired circuit also ignored its own route when that came back.

**Cause.** A circuit has two descriptions, the version's and the leader's, and each relay held only one. A restarted ingress used the version's
routes, whose egress the leader had told to remove the flow. A restarted egress knew only the version's routes. The ingress took every flow with
a circuit's identifier for one that a restarted egress knows, also after a version had replaced it.

**Fix.** Every home of a destination holds a circuit for as long as its version lists it, and accepts it from every home of the source. The
ingress keeps both sets of routes, and uses the version's for each destination whose state they improve. Only a listed circuit counts as
deliverable by a starting egress.

**Tests.** The simulations in `circuit_restarts.rs`. The first fix missed an ingress that registers while the circuit is repaired.

**Cost.** A home at which no route of a circuit ends holds it too, and counts it in `egress_flows`.

**Rejected.** Keeping the version's routes in the grant as standby routes needs the bound to hold for all routes together, which a planned
replacement does not guarantee.

## A replaced circuit still delivered nothing

The first fix only made its state true: `down`.

**Fix.** Each home of the source sends the grant to a starting egress, and counts the route once that boot has accepted it. The egress
holds it until it registers, or until a version deletes the row. This needs control protocol 4.

**Tests.** `replaced_circuit_delivers_after_each_restart_of_its_egress_without_a_planner`, which replaces the test that expected `down`, and
`replaced_circuit_loses_nothing_while_both_egresses_restart_in_turn_without_a_planner`. The first draft learned of a second restart only from
the link state, and was `protected` without delivering for 345 ms; a session with another boot now withdraws the acceptance too.

**Cost.** An ingress that has missed the close of a replaced circuit keeps delivering it after its egress restarts, until either reaches a
leader. Its routes are still booked then.

**Still open: the ingress restarts.** It cannot know whether its previous boot confirmed a close, after which the routes were released, and
the egress may have missed that close. Listing the old circuit in the version would keep its capacity until another version, and no client could close it.
The expected failure is `replaced_circuit_delivers_after_a_restart_of_its_ingress_without_a_planner`.

No rule at the restarted ingress can be both safe and live. Take two runs, which both end with the planners stopped and the ingress restarted from the same disk.
In the first, the flow is open. In the second, the ingress confirmed its close while the other home and the egress were cut off, and the capacity went to another flow.
Transit relays hold no flows, so every relay that knows the circuit gives the same answers in both. A record of the close on the ingress's disk would separate them,
but an old disk would then overload a link. The state `down` is true, and the same holds for every online flow.

That argument covers only rules at the ingress. If the ledger freed a replaced circuit's routes after the egress had confirmed the close, and then the ingress, an egress that still holds the grant could describe it
to a restarted ingress. The egress would also have to confirm each repair first.

## Failed attempt: the egress describes the circuit

A prototype of 20 lines reversed `ReplacedCircuits`: an egress offered the grant to a starting ingress, which enabled the routes to that egress.
The expected failure passed, with `protected` 170 ms after the restart, and so did the other tests of replaced circuits.

It revives a closed flow. In a simulation the egress was cut off, the sender closed the flow, the planners stopped, the egress returned and the ingress restarted.
An open with the old specification was then granted. Without the prototype it is not.

A later release of the routes would not prevent that grant. The answer to the close would have to wait for every egress, so a replaced circuit could not be closed while one is down.
That variant was not built. It also needs a new order of release in the ledger and in the circuit model, and does not help if both ends restart.
