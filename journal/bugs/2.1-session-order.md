# Fencing left no session, or the replaced one

**Found.** By model testers, with sessions that start together, and after a reboot of the relays.

**Cause.** Each home compared start times that were converted with its own clock offset and saturated at zero.

**Fix.** Homes compare a generation and a random number. Only the outranked client compares start times, which are signed, and raises its generation if it started later. The highest rank is never fenced.

**Test.** `sessions.rs` in `crates/core/flatwire-edge/tests/delivery/`, with 200 seeded histories; the unit test of `rank.rs`.

**Cost.** About half of all replacements take another round trip. `relay.proto` gains optional fields; clients without them keep the rule of start times.

**Remaining.** An attach to a respecified circuit does not fence the sender of its predecessor.
