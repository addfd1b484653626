# 9.6: a removed Unix account kept its role after `publish`

- **Cause.** `configure` put certificates into the signed version, but accounts into each `relay.toml`, which a relay reads only at its start. Nothing told the operator that half of `users.csv` was not published.
- **Fix.** Accounts are part of the signed version (network format 3). A version replaces them as it does certificates: streams are detached at once, and connections close within 1 s.
  Names are looked up off the event loop, since a directory service can block for seconds. An account that the host lacks is a fault, and is looked up each second.
- **Rejected.** Adding the version's accounts to those of `relay.toml`: the files that earlier releases wrote would keep every removed account. They apply only while the version has no list.
- **Tests.** `version_adds_and_removes_the_permissions_of_an_account`, `removed_account_loses_access_although_the_configuration_lists_it`. They use a field that 0.8.0 lacks, so they were not run on it.
- **Cost.** A deployment with a `users.csv` must move hand-written entries of `relay.toml` into it. The first `configure` after the upgrade gives a new version.
- **A reused user ID.** A model tester created an account again with another user ID. A later version gave its role to the new owner of the old ID, because the relay looked up each name only once.
  Every version now looks up all names. A failed lookup keeps the known ID, so that a directory outage detaches no gateway. The test is `account_follows_its_new_user_id_and_outlasts_a_failed_lookup`.
