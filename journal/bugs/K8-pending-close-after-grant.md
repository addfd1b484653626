# A pending close ended a flow that was granted since

**Found.** Known from retried-requests.md; a model tester showed it with a paused home.

**Cause.** Only a new process's open cancelled earlier requests for its name, and a close by name ended whichever generation it found.

**Fix.** An open that finds its flow open cancels the earlier requests for that name before it is answered. A close by name first learns the open generation, and then closes that one.

**Test.** `grant_to_a_running_process_cancels_the_pending_close_of_another` in `crates/daemons/flatwire-planner/tests/cluster/request_order.rs`.

**Cost.** A close without a sender session takes one more round trip to the leader, and so does the next request for a name after a repeated open.

**Rejected.** Cancelling with every answer would make each close raise the client's epoch, and its other requests stale.

**Remaining.** An earlier release's close by name can still end a later generation. A grant that a relay gives without a planner cancels nothing.
