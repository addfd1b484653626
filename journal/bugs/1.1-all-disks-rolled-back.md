# 1.1: a rollback of every planner's disk reuses a flow identifier

- **Found by** a model, from a tester's lead, with real planners in virtual time.
- **Cause.** Only a sole planner waited for the relays' positions before its first search. Three old disks vouch for one another just as little.
- **Fix.** Every leader waits that has followed no other leader since its start. That includes a sole planner.
- **Test.** `group_whose_disks_are_all_old_reuses_no_flow_identifier`.
- **Cost.** After a full restart, the first open waits for a round trip to every relay, or for 1 s if one is in service and silent.
- **Remains.** If every relay that knows of the lost entries is cut off, see [K27](K27-rollback-with-cut-off-relays.md).
