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

**Cost.** A home at which no route of a circuit ends holds it too, and counts it in `egress_flows`. A replaced circuit is `down` until its
restarted egress reaches a leader.

**Rejected.** Keeping the version's routes in the grant as standby routes needs the bound to hold for all routes together, which a planned
replacement does not guarantee.
