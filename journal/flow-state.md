# One rule for a flow's state

## Problem

Trials of routine operation on release 0.3.0 showed `protected` over a deleted link, over two routes in one duct, and for a new flow
whose routes both ended at one relay. There were four rules: at the ingress, in the client, in the console's query, and the length
of the planner's repair queue. Each counted routes, and none read the network version. All rested on a comment, "two routes of a leg are
always disjoint", which holds only for the version in which the routes were searched. The simulator could not see it: it never changed
the network, and its checker called the product's own `needs_repair`.

## Design

`assess_flow` takes the network, the grant and a link-state predicate. It drops the routes that the version no longer has, and
intersects the others. The state compares what is left with the request.

| Question | Options | Choice |
|---|---|---|
| The client has no network file, but alone knows which homes answer it. | Send it counts and flags, as before; or send it results. | Each home sends two results: over all routes, and over its own. The client takes the worse view of two usable homes, or the own view of one. A flag for each kind of fault is how the rule had been duplicated. |
| A flow with protection `none` is `protected`. | A fourth state; or a second value beside the state. | A second value, the tolerance. Programs test `state == "protected"` for health. Displays use a label with five values. |
| How to express the tolerance | A flag for each kind of element; or a `Protection` and two flags for the homes. | The second. With the first, a single route of one hop "survives any transit relay", which is true and misleads. |
| An open while one of two homes is down | Grant it as `degraded`; or refuse. | Refuse, as P2 says. The cost is real: while a control center's relay is down, no protected flow to its endpoints opens. Standing circuits avoid that. A draining home counts too, since the repair would leave it at once. |
| A tiny rate saturated the policer. | 128-bit instants; a lower limit on the rate; a limit on the refill time. | 100 years of refill. A limit on the rate alone still overflows with a burst of 100,000. Stored flows may exceed it, so the policer also caps its interval. |
| A repeated close said "was not open". | Compare the tombstone's age with the request's; or identify the request. | An identifier in the tombstone. The ledger's clock stops without a leader, which is exactly when closes are repeated. |

One case became less alarming. If a dual-homed source sends to an endpoint whose only home is one of its own, the route inside that relay is
enough: no second route survives more. That flow now stays `protected` without it.

## The independent check

The simulator finds each state by listing what every working route depends on, and trying each single failure. It samples senders,
relays, the leader and the console's query every 250 ms. A report that is wrong for 2 s without a new fault fails the run. The planted bug
`stale-groups` shows that it fires.

The first 230 seeds with an operator failed at least 15 times. Three failures were faults of the product, with two causes:

| Symptom | Cause |
|---|---|
| After a restore, a sender's messages were rejected for good (993 in one seed). | The restored ledger gave version 2 of a grant other routes than the lost ledger had. The relay took that for a reused identifier and removed the flow before installing it, which ended the session. It now compares only name and specification. |
| A relay counted a flow as down for over 2 s. | Its neighbor had restarted and was still `starting`. The leader drops its requests at each change of network, and announces itself again. Relays then repeated their operations, but kept a registration with the same planner until its 4 s timeout. |

The others that we traced were errors of the model: a relay that a removal had cut off could never obtain the version that listed its link again; a leader
without a quorum counted as a leader; flows that a restore rightly closes ended as `down`. Our first guess for the second row, the two 1 s
timeouts of a staged switch, was wrong; the history showed rejections for exactly 4 s.

One effect remains. A restore returns a flow to the backup's routes. If a link of its only route was removed since, it is down until
the repair: 9 ms and one rejected message in one of 400 seeds. Holding back the relays' reads until the first repairs have committed would avoid it, but would
delay every restarted relay. The simulated history records the restore as a renewed cut of the removed links.
