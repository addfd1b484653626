# A planner that moved to a host with an outdated relay exited

- **Found by** a model tester, as a lead from a random run. A version moved a planner, with a new key, to a host that was cut off. The planner exited with "no *.key file has the public key".
- **Cause.** Its `network_file` had no commit proof, so it adopted the relay's older version, which lists its previous key. It waited for only one version from the relay.
- **Fix.** It keeps waiting for the relay's versions while `network_file` is later, and lists a key that the host has. A key that no version lists is still an error.
- **Test.** `planner_with_only_the_key_of_its_network_file_waits_for_its_outdated_relay`, and the move on real processes.
- **Cost.** If that `network_file` is never published, the planner logs one warning and waits, instead of exiting.
