# O5: the documented way back to an earlier release never resumes admission

- **Found by** a model tester, with a planner's key rotated before the upgrade and a version published after it.
- **Cause.** The manual had each host's stored version deleted, so each ran the file of its installation.
- **Fix.** The manual installs the backup's network file on every host.
- **Test.** It needs the earlier releases, so CI has none. The upgrade and the way back were run as written from 388d85d, 74f936a and 66456ca.
