# Why the ledger keeps its code for replaced circuits

Once a [name had a revision](../flow-name-revisions.md), the paths in `ledger/circuits.rs` that keep a replaced circuit open looked redundant. They are not.

| Code | Why a compare-and-swap does not replace it |
|---|---|
| `demote_circuit`, `replaced_circuits` and the leader's `Predecessors` | A put has a client, which moves when it gets the answer. A version replaces a circuit with no request, and each relay applies it at its own time. The old circuit must stay booked until its sender has moved, or a change of a contract loses trips |
| Several predecessors of one name | Versions can follow each other within one handover of 5 s, while the sender still runs the oldest |
| `stop_older_predecessors` | It runs only for entries of ledger formats before 3, which must replay to the same state |
| `append_replaced_circuits` | It names the cause when those bookings refuse a version |

The first two also decide the state after entries that planners of 0.11.0 apply. Removing them would need a gate on the cluster version, and the old rule would stay beside the new one.

I removed the call of `demote_circuit` as an experiment. A replaced circuit then closes with the version, and six cluster tests of documented behavior fail, among them
`predecessor_of_a_circuit_runs_for_the_handover_and_is_then_closed` and `replaced_circuit_stays_while_a_failure_makes_its_successor_worse`.

## The other open rows outside the gateway

Each has an expected-failure test, and an argument that two runs with different right answers give the deciding process the same inputs. I reread them for a safe fix and found none.

| Row | What a fix would weaken |
|---|---|
| [K9](K9-grant-starts-degraded.md) | A withdrawal by the next leader could close a flow that another request has seen |
| [K10](K10-revoked-circuit-revives.md) | Circuits would not run after a cold start without planners |
| [1.2](1.2-cut-off-home-grants.md) | No close could be confirmed while a home is down |
| [M9](M9-receiver-at-other-home.md) | A flow without protection would need a second booked route |
| [V5](V5-sender-exits-before-its-home-returns.md) | A trip alert would fire for every restart of a home, since a relay cannot tell a lost trip from none |
