# A revoked certificate kept its connection

**Found.** By a model tester, who saw the TLS connection established 30 s after the revocation.

**Cause.** A new network version ended only the attached streams.

**Fix.** The TLS listener compares its connections with the policy every 500 ms, and closes a revoked one in the next round. The delay lets the streams report the reason. Requests are refused from the moment that the version arrives.

**Test.** The last assertion of `certificate_grants_only_its_permissions_until_it_is_revoked` in `crates/tools/flatwire/tests/access_control.rs`.

**Cost.** One table lookup for each TLS connection, twice a second.
