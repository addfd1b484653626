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

## Two gaps that release 0.1.0 left

Both were known and documented, and both could open a flow after a final answer. `574471a` closes them, with a test in
virtual time for each.

**Another process's close.** A request that ended as `pending` was cancelled only by the same client's later request, so
a flow could appear after another process had been told `not open`.

| Option | Assessment |
|---|---|
| A close that finds nothing advances the endpoint's epoch. | Rejected for 0.1.0: a stream of such closes could keep every open of the endpoint stale. |
| The same, and the leader exempts the other names in memory. | Chosen. The ledger needs no new command or field. Losing the exemptions, at an election or after 65,536 names, only makes more requests stale. |

The increment is 2³², because the other process may have incremented its epoch without reaching a planner. The test
`delayed_open_does_not_reopen_a_closed_flow` changed with this: after a second close, its delayed open gets `StaleEpoch`.
It now checks `StaleGeneration` after the first.

**A relay's own refusal.** During a network update, one home could refuse a destination as unknown while an abandoned copy
at the other home was valid. Only a planner can cancel that copy. At any epoch above 0, the relay therefore submits the
open with an endpoint identifier that no network defines, and puts its own message into the planner's refusal. A conflict
means that the abandoned copy may have opened the flow, so it is reported as `pending`.

## The next process

Release 0.2.0 documented that another process's pending request could still take effect. A history with that effect is
linearizable, since `pending` is no result. It is wrong for the user all the same, because the other process is usually the
application before its restart, or the previous run of `flatwire flow open`:

| Sequence, with the first process's request in a paused home relay | Wrong result |
|---|---|
| A close is pending. The next process opens the name and is granted the flow. | The flow is closed under it. |
| An open is pending. The next process repeats it, as the manual says, and is refused. | The refused flow is reserved. |
| An open is pending. The next process opens and closes the name, and 60 s pass. | The flow is open again. |

A planner cannot tell a delayed first request from a new one without a round trip to the client.

| Option | Assessment |
|---|---|
| Start each client's epoch at the wall clock. | Three lines, but wrong after a clock step or on a replacement host, and no help to existing clients. |
| Answer every first request with `StaleEpoch`. | Adds a round trip and a commit to the first open of every process, trips included. |
| Advance the epoch with every result. | Every close would take a second round trip. |
| A request below epoch 2³² cancels its name, in the same log entry. Only a second use of a name is answered with a new epoch. | Chosen, and the only one built. A first open costs nothing more, and a process pays once. |

The new epoch is committed before the client learns it. Otherwise two processes could be given the same one, and the
second would cancel nothing. The cluster tests' harness now repeats an operation after `StaleEpoch`, as clients always had to.

## Leaving a silent home

A home relay that loses power leaves its connection open, and a request waited there for 4 s. The simulated grids of
`6f1a581` had slowest setups of 4.2 and 4.4 s around a relay crash, with no known cause. A client already took a home's
routes out of service after 400 ms of silence. It now moves its requests at the same time, if the other home answers; the
epoch makes that safe. That alone gave a grant after 674 ms in the cluster test. Starting the reply timeout at
submission brought it under the 500 ms that the test requires.

## A close across the upgrade from 0.3.0

The upgrade plans of the independent check found closes that 0.3.0 had committed, and whose repetition was answered "was not open". Neither that
release's ledger nor its client has an identifier for a close. My first fix used the generation as one. It passed its tests and failed the
check with 15 violations, because those clients close by name.

By name, two histories are equal at the planner: the close is repeated, or it was answered and the application closes the name a second time. No rule is right in both.
"Was not open" would report the loss of a granted flow, and "was open" for a second close harms nothing. So a migrated tombstone answers "was open" for its
remaining 60 s, unless the request's epoch is 0, which proves a first attempt. The generation still identifies an older client's close at another relay.

## What remains

- Of two processes that run at the same time, one cancels the other's request only by a close that finds nothing.
- After an election, a process that has never learned an epoch pays its round trip and commit on its next request.
- A client whose epoch is above 0 needs a planner to learn that a destination is unknown. Without one it gets `pending`.
- Both gaps stay open during an upgrade while the leader, or the refusing relay, runs 0.1.0.
- The cost of the epoch increment to a close that finds nothing was not timed.
