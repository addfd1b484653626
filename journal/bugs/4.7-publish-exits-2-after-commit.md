# 4.7: `publish` exits 2 for a committed version

- **Found by** a model tester (`operator/publish_exits_2_after_commit`): the relay stopped while the command waited for a flow to move.
- **Cause.** Every error had exit status 2, which promises that nothing changed. `drain` had the same fault, also for a file that it could not write.
- **Fix.** After the commit, each error has exit status 1 and says that the version is committed. If the relay fails during the request
  itself, the message says that no leader answered and that the command may take effect.
- **Test.** `publish_exits_1_if_its_relay_stops_after_the_commit`.
- **Cost.** None.
