# Q5: a restore with new planners never resumes admission

- **Found by** a model tester, in an attempt to break the fix of H3. The grid had been restored before, a version was published after the backup, and the
  restoring host's relay was stopped.
- **Cause.** The replacement got the backup's rank, which was below that of the relays' version, so they ignored it.
- **Fix.** A newly restored planner signs it again with the rank that its relay reports, if `restore` would have done so with a running relay.
- **Rejected.** Refusing a replacement while the relay is stopped: that restore is documented, and usually works.
- **Test.** `second_restore_with_a_stopped_relay_replaces_the_planners`.
- **A second case.** A rebuilt host whose relay has a new key has no link over which to pass the version on. The manual now names the host to restore on.
