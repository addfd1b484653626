# A reused flow identifier carried a trip to another endpoint

**Found.** By a model tester: after a second restore, a trip for one breaker reached another and was confirmed.

**Cause.** The seal, the sender's claim and the grant relied on the identifier alone, and relays merged a second flow into the first one's entry.

**Fix.** The seal covers a digest of the identifier and of the names of the flow, its source and its destinations. A claim carries those names. The library refuses a grant with another name or specification. Relays replace an entry whose identifier is reused.

**Failed attempt.** Names in the seal and the claim alone did not stop the script. The ingress dropped the installation with the reused identifier as stale, and
answered the open with the grant that it held. The client took the names for its claim from that answer, so every check agreed with the wrong flow. The relay and the
library now compare the grant with the open. `1.1-reused-epochs-and-versions.md` has the fix of the reuse itself.

**Test.** `identity.rs` and `grant_of_another_flow_is_not_accepted` in `crates/core/flatwire-edge/tests/delivery/`.

**Cost.** The seal changes between releases. Each installation and claim computes one SHA-256.

**Remaining.** A client of an earlier release sends no names, so only the seal and the relay's comparison protect it.
