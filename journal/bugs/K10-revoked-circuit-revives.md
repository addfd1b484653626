# K10: a revoked circuit delivers again (open)

- **Found** in the journal, and shown by a model tester (`recorder/known_k10_revoked_circuit_revives`).
- **Cause.** Every relay of the route starts on the installed version, which lists the circuit, and none reaches a node that has a later one.

## No fix exists

Compare two starts of the same relays, with the same files and no planner. Before the first, nothing was published. Before the second, a version removed the
circuit, and the relays lost it with their disks. Their inputs are identical. Circuits must run after a cold start without planners, so they run in both.

| Rejected | Why |
|---|---|
| Run circuits only from a stored version | An old disk has one too. It would also end the first start without planners |
| Give each version an expiry | A long outage of the planners would then stop the trips |
| Read the stored version of a planner on the same host | It helps only where that disk survived and its planner is not started |

One surviving copy ends the circuit: a running planner, any connected relay, or a `network_file` from `flatwire fetch`. Until then it delays no other flow.
