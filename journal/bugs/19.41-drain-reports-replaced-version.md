# 19.41: `drain` exited 0 for a version that a later one had replaced

- **Found by** a model tester, on release 0.12.0.
- **How it showed.** `drain --undo` ended with an unknown outcome, and the operator ran `drain`. That exited 0 while the `--undo` took effect, and a new flow crossed the relay.
- **Cause.** An edit that changed nothing at the local relay was not sent to the leader, and any later version counted as the completion of an earlier one.
- **Fix.** Every edit goes to the leader, which refuses an outdated version. A command whose version is replaced while it waits says so and exits 1.
- **Test.** `later_version_does_not_complete_an_earlier_one`. The request to the leader is shown only by the tester's script, with its `--one-way` trigger.
- **Cost.** A repeated `drain` needs a leader.
