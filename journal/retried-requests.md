# One outcome for a retried request

## Problem

A client that gets no answer from one home relay repeats its request through the other. The first copy still exists, in
a socket buffer or on its way to a planner. We suspected that it could take effect after the second had been answered.
Five tests in virtual time (`flatwire-planner/tests/cluster/retries.rs`) all failed on their first run:

| Sequence | Wrong result |
|---|---|
| The retry of an open is refused, the quota is freed, and the paused home resumes. | The refused flow is reserved. |
| The same with a leader change before the home resumes. | The same. |
| A relay's submission is refused, and a copy of it (injected by the test) reaches the next leader. | The same. |
| The retry is granted, the flow is closed, and the home resumes 61 s later. | The closed flow is open again. |
| The retry of a close by name succeeds, the name is reopened, and the home resumes. | The new flow is closed. |

The last one was not in the original suspicion, and is the worst: it removes a granted flow. The leader did remember its
refusals, but in memory, for 10 s, and under the relay's token, which differs between the copies.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| The client closes the name after a refusal. | A close of a flow that is not open leaves no tombstone, and it could close another process's flow. |
| The relay drops a request that is older than a limit. | It can pause after the check. |
| The ledger stores each request's result. | The table needs an expiry, and a pause can outlast any expiry, as the fourth row shows. |
| The ledger stores one request epoch for each endpoint. | No clock, no expiry, and no entry for an endpoint that never retried. |

The client increments the epoch when it abandons an attempt. The leader commits the higher epoch first, and only then
handles the retry. By then the abandoned copy is either in progress, so that the retry waits for it and shares its
result, or it can never start.

The cost is one more commit for the retry. The endpoint's other requests in flight, and the first requests of each later
process, take one more round trip to the leader to learn the epoch. Neither was timed.

## A relay's own resubmissions

These copies share the client's epoch. Incrementing it at the relay would charge an extra commit to every request in
flight at an election. A submission names its term instead, which needs no ledger state. Reading this code showed one more
hole: a relay accepted a refusal from the planner that it had last submitted to, although that planner could have lost
and regained the leadership in between. Results and the leader's cache of them are now compared by term.

## What remains

- A request that ends as `pending` is cancelled only by the same client's later request. A close that finds nothing could
  advance the epoch for all processes, but a stream of such closes could then keep every open of the endpoint stale.
- A relay refuses a malformed open without the ledger. During a network update, one home can refuse a destination as
  unknown while an abandoned copy at the other home is valid.
