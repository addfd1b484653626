# 1.1: a restore reuses an epoch or a version number

- **Found by** a model tester (`operator/second_restore_reuses_epoch`, `operator/restore_forks_version_number`): a trip for one breaker
  reached another and was `confirmed`.

## Epochs

- **Cause.** The next epoch was the backup's plus 4,096 while the clock was behind that. A leader took a relay for foreign only if it
  had never registered, and a backup holds the registrations.
- **Fix.** A relay must have registered in the current epoch. It also reports the latest ledger state that it has applied, which reveals an old
  disk. Either mismatch starts an epoch after the relay's. The step also varies with the clock, for the case that no reachable relay remembers.
- **Tests.** `repeated_restores_of_one_backup_reuse_no_flow_identifier`, with a stopped clock, and `sole_planner_with_an_old_disk_reuses_no_flow_identifier`.
- **Cost.** A restarted sole planner waits up to 1 s for a silent relay before its first search.
- **Remains.** If only cut-off relays know the lost identifiers, see [K27](K27-rollback-with-cut-off-relays.md).

## Versions

- **Cause.** Nodes compared versions by number. A sole planner that is restored while cut off cannot know which numbers are taken.
- **Fix.** Committed versions have a total order: the proof's rank (the epoch of the publication), the number, the digest. Every node moves to the
  greatest, and restarts within its process if that is no successor. A leader that meets a greater version which conflicts with its own publication raises
  its rank. Until then it does not serve a relay whose identifiers have other meanings.
- **Rejected.** Refusing `publish` until every relay has answered would let one dead relay block its own removal. Accepting a rank from any planner
  that the offered version lists would let a revoked key bring back an old version, so the signer must be a planner of the node's version too.
- **Tests.** `version_published_after_an_isolated_restore_replaces_the_lost_ones` and `relay_whose_version_gives_identifiers_another_meaning_gets_no_flow`.
- **Cost.** The lost versions' changes are undone, and their relays restart. Earlier releases cannot read a proof with a rank.
- **Remains.** Branches with no common planner key or authority do not converge. The relay shows the fault `network update`, and needs `fetch`.
