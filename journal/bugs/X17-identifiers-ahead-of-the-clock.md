# X17: flow identifiers ran ahead of the wall clock

- **Found by** a CI failure of `rollback_of_every_disk_reuses_no_identifier_and_closes_the_lost_flow`, and a model reviewer. Only release 0.11.0 has the bug.
- **Cause.** Egresses install a flow before its commit, so each leader skips a gap past its predecessor's proposals. That gap was 125 to 250 ms of the wall clock.
  A leader that started sooner than that ran ahead of the clock. The next planner took its own clock to be behind, and skipped over an hour. A rollback of every disk then assigned lower identifiers.
- **Fix.** One rule: no leader assigns an identifier before its clock has reached it. The gap is 31 to 63 ms, since a leader now installs early only within 2^15 identifiers of the last commit.
  A leader that starts sooner waits for the rest of the gap. So does one whose clock is up to 250 ms behind the ledger, as it is after a leader of 0.11.0. Past that, the clock counts as wrong, and the random skip of [K27](K27-rollback-with-cut-off-relays.md) applies.
- **Tests.** `identifiers_exceed_lost_ones_after_leaders_in_quick_succession`, which was the expected failure and now draws 1,000 sequences, and `identifiers_exceed_lost_ones_after_a_rollback_across_quick_failovers` with five planners on a simulated wall clock.
- **Cost.** None in an ordinary failover. A second one within 63 ms of the first leader's start ends at those 63 ms. With a clock that lags by nearly the previous leader's whole tenure, the wait is up to 313 ms.

| Rejected | Why |
|---|---|
| A residue class for each term, in the low bits | A predecessor of 0.11.0 uses every residue, so the gap would stay. It also thins out the 18 bits of a record's flow hint |
| A fixed gap, and no early installation until the leader's first commit | The first setups after every failover would take one more round trip |
| A bounded lead over the clock, which each process skips at its start | A lagging planner that has run for long can lead after the others' rollback |
| Skipping 2^32 from the last revision, where it is from the last flow | It passed the next epoch's floor, and `repeated_restores_of_one_backup_reuse_no_flow_identifier` failed |

**Unchanged.** A wrong clock, or a second new epoch within about two hours, puts identifiers ahead of the clock on purpose. A rollback across that assigns lower ones, which differ from the lost ones by the clock or at random.

## A client's lost revision

The independent check then got one identifier assigned twice, in three of three runs of `quick-rollbacks`. After several rollbacks the identifiers lead the clock, and a new leader's random skip can end below the lost ones.
A client that had run through the rollback stated a lost revision, and the leader continued at exactly the next, which the lost ledger had used too. It now skips 2^32 or more past such a revision.
The test is `identifiers_skip_those_that_can_follow_a_lost_revision`.
