# K10: a revoked circuit delivers again (open)

- **Found** in the journal, and shown by a model tester (`recorder/known_k10_revoked_circuit_revives`).
- **Cause.** Every relay of the route starts on the installed version, which lists the circuit, and none reaches a node that has a later one.

## No fix exists

**Claim.** No protocol keeps both of these for a set R of relays that includes a whole route and reaches no other node:

1. After a cold start without planners, a circuit of the version in effect delivers within 1 s, however long R was stopped.
2. A deleted circuit delivers nothing, even if the disks of R return to an earlier state.

**Proof.** A relay's behavior depends only on its files, its clocks, its random numbers and the messages that it receives. Let D be the files of R at a
time when the circuit is in effect. In run A, R stops then, and starts at time t. In run B, R runs on, a version deletes the circuit, the files return to D, and R starts
at t. Give both runs the same random numbers, delays and client requests from t on. The states of R at t are equal, and every later input comes from R or those clients, so by induction
on the events both runs are equal from t on. By 1, A delivers. So B delivers, against 2. Empty disks are the case in which D is the installation.

Nothing here depends on flatwire. An escape needs an input that differs between the runs: a counter that cannot be rolled back, as in a TPM, or a node or client that
remembers the deletion. A client is no such witness: it is not told of a deletion while it is stopped, and keeps nothing across its own restart.

| Rejected | Why |
|---|---|
| Run circuits only from a stored version | An old disk has one too. It would also end the first start without planners |
| Give each version an expiry | A long outage of the planners would then stop the trips |
| Read the stored version of a planner on the same host | It helps only where that disk survived and its planner is not started |

One surviving copy ends the circuit: a running planner, any connected relay, or a `network_file` from `flatwire fetch`. Until then it delays no other flow.
