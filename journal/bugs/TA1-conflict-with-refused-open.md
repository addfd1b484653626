# TA1: an open conflicts with a flow that was never open (open)

- **Found by** a model tester, as a non-linearizable history. Also in 0.6.0.
- **Symptom.** A client opens a name as its egress crashes, and is refused. A concurrent open of that name to a healthy destination is refused as "already open with another specification". No list shows the name, and a retry after the first refusal is granted.
- **Cause** (by reading). The leader (`leader/operations.rs`) answers `Conflict` from a record that is still in `outbox.new_flows` and can be aborted. `finish_booking` releases deferred opens before the installation ends.
- **Fix.** None: found shortly before the release. Untried: defer the second open until the installation ends.
- **Test** (expected failure). `open_does_not_conflict_with_a_concurrent_open_that_is_refused`.
