# 11.2: a gateway ran the rows of a refused version

- **Found by** a model tester, on release 0.12.0.
- **How it showed.** `publish` refused version 2, and the operator published another version 2. A new site's gateway kept the refused rows, and sent 40 of 40 commands to the
  wrong device. A second form needed no reused number: a dual-homed gateway preferred the higher number of a new relay, whose version was never committed.
- **Cause.** The gateway and the console compared only version numbers, and a relay did not say whether its version had a commit proof.
- **Fix.** A relay states a `NetworkIdentity`: the proof's rank, the number and the digest. One function, `may_replace`, keeps a client on a committed version.
- **Sibling call sites.** The gateway's poll, its paging of the rows (pages of two versions with one number were joined), the fetch after the poll, and the console.
  A gateway also no longer follows its only home back to an old disk's version, until a leader has served that home.
- **Rejected.** Serving no rows without a proof: a new site must run its circuits without a planner.
- **Tests.** The three of the gateway's `table.rs`, and the console's `network_follows_the_digest_and_never_leaves_a_committed_version_for_an_unproven_one`.
- **Cost.** One more local status query at the console for each version. The identity crosses no link.
- **Limit.** A gateway that starts while only an unproven home answers runs that version, until its first poll of a home with a proof.
