# 17.2: a missing column removed every pre-shared key

- **Found by** a model tester, on release 0.12.0.
- **How it showed.** The next `links.csv` lacked `pre_shared_key`. `configure` and `publish` exited 0, and every link rekeyed without its key.
- **Cause.** The guard listed four columns. The other optional ones, among them `shared_risk_group`, `mtu`, `transit`, `role` and `app_id`, fell back to their defaults.
- **Fix.** `columns.rs` compares each remaining relay, link, service and user with the previous version, and requires the column of each value that changes. It destructures the types in full, so a new
  field does not compile until it is guarded or exempt. A short or emptied row can still drop a key, so `publish` names that change and requires `--force`.
- **Rejected.** Storing the previous header beside `network.toml`: a fetched version, and one of an earlier release, has none.
- **Tests.** `absent_column_changes_no_value_of_the_previous_version`, `pre_shared_key_is_added_rotated_and_required`.
- **Cost.** To return a value to its default, the operator must keep the column for one version.
- **Not guarded.** A site's coordinates, which only the console draws, and `protection` in `flows.csv`, whose default is the strongest that the topology has.
