# 17.5: two changes of 0.12.0 had no step in the changelog

- **Found by** a model tester.
- **A column `publisher` or `publishers` of the operator's own was refused.** Release 0.12.0 gave the first a meaning in multicast rows, and required it to be empty in all others. Those now refuse
  only an address in it, which would look like a filter. The test is `publisher_column_may_name_the_device_of_a_goose_row`.
- **A key that the changelog told the operator to set kept the earlier release from starting.** A release refuses unknown keys on purpose, and cannot be changed afterwards. The steps for going back now say to remove such keys.
  `upgrade plan --revert` does not know the hosts' files, so it prints every key that is unknown to a release that can run the cluster version in effect. Only 0.12.0 has added any.
- **`--revert` assumed that every release adds a cluster version,** so a release without one would have refused to go back. It now compares with the previous release's latest version.
  `revert_plan_accepts_the_versions_of_the_previous_release_and_names_its_unknown_keys` tests both.
