# V4: a node that missed an authority rotation never caught up

- **Found by** a model tester, on 0.6.0. An absent relay stayed at version 1, a planner with an empty disk and a rotated key exited, and `restore` of an earlier backup failed.
- **Cause.** Only the latest version is offered, and the node had missed the one that adds its signer.
- **Fix.** An authority also signs the version's number and `authority_keys` alone, as a delegation. `configure` and `drain` carry the last delegation of
  each authority forward, and a node follows those after its own version. A publication still needs an authority of the version in effect.
- **Rejected.** Keeping and serving the intermediate versions: the node may have deleted the key that those list, and a planner or `restore` would need them too.
- **Tests.** `node_follows_missed_changes_of_the_signer_but_accepts_no_revoked_one`, and on real processes
  `absent_relay_and_old_backup_follow_an_authority_rotation_without_a_fetch`.
- **Cost.** About 170 bytes for each authority. Earlier releases cannot read a file that has a delegation.
- **Remains.** A rotation that an earlier release signed has no delegation, and still needs `fetch`.
