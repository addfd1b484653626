# One compare-and-swap for every change of a flow

## Problem

Release 0.8.0 gave a retried open or close one outcome with six mechanisms, each added for one bug ([history](retried-requests.md)): request epochs,
closed generations, `open_id`, `close_id`, tombstones and a cache of results. `dispatch_submission` ended in ten arms whose order mattered. There was no replace, so the
gateway closed and reopened behind a probe reservation (TE1). The fix of K9 added a withdrawal, which caused TS3 and TW1. A model reviewer proposed one compare-and-swap on the name's revision.

## Design

[The control protocol](../crates/core/flatwire-control/src/control_protocol.md#puts) has the rules. `decide_put` is six match arms. Three choices were not obvious.

| Question | Options | Choice |
|---|---|---|
| Where do revisions come from? | A counter for each name needs a read before every write, and restarts after a restore. The log index is unknown when a command is proposed | The counter of flow identifiers. It already jumps past lost entries, and a grant tells the client a revision at no cost |
| Must the revision be equal? | Equality needs one value for each name in the client, and a round trip for each name's first use | "No later than". A client keeps one number, and the open of a new name needs no read |
| How does the next request for *another* name cancel a pending one, as P4 promises? | A no-op put for each pending name grows with an outage, and would hold back an open that a relay can answer alone | A flag that raises the endpoint's floor once. The floor exists anyway, for expired entries |

A put that changes no flow needs no comparison, so the restarted sender's open costs one commit and no further round trip. It still writes, which cancels a pending close.

The wire field `epoch` carries the revision above 10 bits that count abandoned requests. A 0.8.0 library adds 1 when it abandons an attempt and adopts `stale_epoch`, so it is a correct client of the new rule,
and so is a plain gRPC client. I first planned to use `closed_flow` and `stale_generation`. That would have taken the cancellation across names from every existing client.

## What stayed

| Kept | Why |
|---|---|
| The request identifier | The comparison alone cannot tell "my attempt took effect and was closed since" from "it never ran". The model finds a second effect without it |
| The abort of a new flow that nobody has seen | Without it, every open in the 100 ms between a crash and its link state would be granted through the dead relay: 11 of 40 in the script of K9. A check of the relays before the commit would add a round trip to every setup. Installing before the commit would leave orphans at each leader change. Neither was built |
| A derived identifier for a close that has none | Plain gRPC clients may omit `close_id` |

A replace is never aborted. A failure that the link state does not show yet would have hit the old flow too.

## Model check

`ledger/decision/model.rs` runs `decide_put` and the client's `ExpectedRevision` under stateright. It has three calls by two processes, every kind in each position, with and without an open flow: 768 models.
Attempts are never removed, which covers any delay or repetition at either home. Answers are lost, leaders change, entries expire, and one restore happens. A call has two attempts at most.

| Rule left out | Property that fails |
|---|---|
| A refusal or no-op is a write | No effect after an answer |
| The comparison is repeated at the commit | The same |
| An expiry raises the floor | The same |
| A restore raises the floor | The same |
| The flag raises the floor | The same |
| The request identifier | At most once |

With all rules, no property fails in 20.9 million states, which takes 282 s. The ordinary test run checks 8 of the models and the planted defects.
The model has one name, and treats a commit and its answer as one step. It checks no liveness.

## What failed

- My first model kept absolute revisions, and used 5 GB without finishing. Replacing each by its rank left 300 to 165,000 states for each model of a sample.
- **A livelock, which the model does not check.** A close that found nothing raised the revision, was queued behind a concurrent open, and raised it again when it resumed. That made the open stale, for ever.
  The existing test `close_that_races_an_abort_reports_no_flow_that_the_open_never_got` found it. A put now raises the revision once.
- An open became one command in place of two, so snapshots came later and `snapshots_restore_restarted_and_wiped_planners` failed. A command with a grant now weighs two.
- The first edge test of a failure after the commit waited only 0.5 s, and then 1.5 s, for a session whose other home had crashed unseen. It now waits 5 s, like the test that it replaces.

## Costs

- A client whose revision is older than its endpoint's floor needs one more round trip to the leader, and no commit. That is a new process, or one whose last request was a close or refusal over 60 s ago.
- Refusals and no-ops are now log commands, and ledger entries for 60 s. They already waited for a commit.
- A process that repeats no-op puts of one name [starved](bugs/same-name-starvation.md) a more distant process's change of that name, which took a timer to fix. Other names need none, unlike before (TM1).
- A close that format 1 has committed has no identifier. If a client repeats it across an upgrade from release 0.3.0, the flow stays closed, but the answer is "was not open".
  Recognizing it needed the request epochs, which are gone.
- A 0.8.0 library learns revisions only from `stale_epoch`, so most of its closes take one more round trip.

## A script that the format affects

`known_k7_damaged_last_transaction` stops in its set-up, because it expects a flow's name once in the ledger's file, and one put now stores it twice, 49 bytes apart. A copy that flips a bit in the first of them passed in both of its runs.
