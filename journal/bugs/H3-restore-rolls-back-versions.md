# H3: `restore` rolls the grid back to an old version

- **Found by** a model tester, in an attempt to break the fix of 2.10. A planner's host had the file of version 2, which had replaced a planner. The relays
  ran version 3. After a restore there, with the relay stopped, all relays restarted on version 2 and a circuit was closed.
- **Cause.** `restore` took the file for a replacement of lost planners, and signed its proof with the rank of the new epoch, which exceeds all others.
- **Fix.** The proof keeps the ledger's rank. A later version then wins by its number, and the leader adopts it. Only a version that conflicts
  with the file makes the leader raise the rank.
- **Test.** `restore_with_an_old_file_that_changes_the_planners_keeps_the_later_versions`.
- **Cost.** It caused Q5.
