# Which missed messages break the promise

## Problem

A delivery is owed while some admitted route survives. A history holds only what clients saw, and
clients see the first routes of a flow but not their replacements. The auditor must decide from that
whether a miss is a violation.

## Options

| Rule | Weakness |
|---|---|
| Every miss is a violation | A single-homed sender whose relay has crashed fails every run. |
| Owed if a first route is healthy at that moment | A route that failed and recovered may have been replaced meanwhile. |
| Owed only while a first route has never failed | After the first faults nothing is owed, so recovery goes unchecked. |
| Owed unless the sender was told `down` | A product that says `down` too readily excuses itself. |

The auditor combines the last two. A route that never failed makes the delivery owed, whatever the
product says. Beyond that, the state that the sender was told binds the product once the grid has been
quiet for 1 s, and `protected` also binds it through one further relay crash.

## Result

In the first 3,000 random simulations, about 61% of the offered messages were owed. The rest were
outside their contract, on flows that were refused, or excused by a fault. Both halves were needed. The
first caught a repair that broke an intact route. The second caught flows that were reported
`protected` and lost messages, for four different causes (see `simulator.md`).

Under the literal promise, any loss rate on a link excuses every miss on it, so a scenario with a
background loss of 10^-5 would check nothing. Loss up to 0.1% therefore excuses no miss while both
routes are otherwise intact.

The first rule assumed that a working route is never replaced. Once the planner moved healthy flows to
make room, 2 of 31 simulations with full links and faults raised false violations: the flow had left
its first route, and the fault met the new one. The client library now reports each reroute, and the
history records it.

## Loss anywhere

Up to 0.3.0 the rules for replacement routes were switched off by any loss, pause, drift or added latency anywhere in
the grid. With a background loss rate, a rerouted flow was owed nothing for the rest of the run, and the text report
did not show the owed count, so nobody saw it.

| Option | Outcome |
|---|---|
| Record each replacement route in the history | Not built. It would be exact, but the history would carry a relay's statement about itself. |
| Ignore links too far away to lie on a route within the bound | Not built. Propagation is a small part of a 40 ms bound, so nearly every link qualifies. |
| Count impaired elements against the flow's state | Chosen. `protected` claims two disjoint routes, so one impaired element anywhere leaves one, and light loss everywhere is treated as in the first rule. |

What remains unowed under loss is a rerouted flow that is `degraded` or unprotected, since its one route is unknown.
