# 17.2: a revoked client kept the key of a pair's heartbeats

**Found by** a model that surveyed the journal of 0.12.0.

**How it showed.** By reading: a client whose row was deleted could forge heartbeats, and decrypt the messages in a handover, until a home's node key was rotated.

**Cause.** The key derived only from the homes' keys and the endpoint's name. A gateway also accepted a replaced key for 60 s.

**Fix.** The key also covers each certificate and each Unix account that may attach as the endpoint at a home. A gateway accepts a replaced key for 1 s, but still signs with it for 60 s, for a partner that lacks the new one.
It forgets the nonce that it accepted under that key, since a forged high nonce would otherwise block the partner for good.

**Tests.** `each_revocation_changes_the_key_of_only_that_endpoint`, `replaced_key_is_valid_only_during_the_overlap` and `nonce_of_a_replaced_key_does_not_block_the_partner`.

**Cost.** It needs cluster version 4, since both homes must derive the same key. Two gateways that share no home change roles once if their homes get such a version over a second apart.

**Left.** The key stays valid while a home still runs the old version, which also still admits the client. An account that only `relay.toml` or a proxy's `--user` names is in no version, so removing it changes no key.
