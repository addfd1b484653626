# An open took effect twice, or after its cancellation

**Found.** By model testers, with a close that raced the open, a lost reply, and an open that ended `pending`.

**Cause.** The client answered `StaleGeneration` by reopening, also when its own attempt had created that generation. A higher request epoch stopped only the attempts that had not started. The leader also resubmitted aborted opens with the newest epoch.

**Fix.** Each open has a random identifier, which the ledger keeps with the flow and its tombstone. An open whose flow was closed fails. An epoch that follows an abandoned attempt cancels the endpoint's opens in progress: they are not booked, or are aborted before an ingress is enabled, unless a later attempt waits for them. Only clients repeat requests.

**Test.** The first two tests of `crates/daemons/flatwire-planner/tests/cluster/request_order.rs`.

**Cost.** 16 bytes for each flow in the ledger. An abandoned attempt makes the endpoint's other opens in progress start again.

**Rejected.** Cancelling on every higher epoch would let a stream of new processes starve slow opens. Comparing the tombstone's age with the call's would fail a reopen after an election, in which the ledger's clock stands still.

**Remaining.** An earlier release's client sends no identifier, so its retry after a lost reply can still reopen the name.
