# 9.8: nine mismatches with libraries

A model reviewer found them by reading the libraries' sources. Each was first reproduced by the test named here, unless the row says otherwise.

| Library | What happened | Fix | Test |
|---|---|---|---|
| tonic | A stream that the relay did not read took the whole 1 MiB connection window, and blocked every other endpoint on that connection. The client's 5 MiB had the same fault with 20 unread streams | Both sides use the largest connection window; the stream windows limit memory | `unread_streams_do_not_block_the_others_of_their_connection` |
| redb | An intact file of another redb format was renamed as damaged, and the planner started empty | It exits and names the format | `ledger_of_another_file_format_is_kept_and_a_damaged_one_is_replaced` |
| openraft | After a version removed the leader, there was none for 504 ms | `transfer_leader` is implemented, and the removal is a failure hint: under 50 ms | `removed_leader_hands_over_without_an_election_timeout` |
| openraft | `"50ms"` doubled to 1 s | It doubles to 200 ms | `replication_backoff_stays_within_200_ms` |
| openraft | The commit index is not stored, so a restarted replica reverts to its snapshot | None needed, see below | `restarted_planners_serve_nothing_from_their_reverted_ledgers`, `storage_passes_the_suite_of_openraft`; both passed at once |
| openraft | A fabricated vote raises the term | Kept. The manifest names the tests to run after an update | `epochs.rs` |
| snow | [Low-order keys, and no zeroing](9.4-repeated-nonces.md#x25519-98) | | |

The two about Linux (transmit timestamps, and the gateway's inherited priority) were fixed with the pacer and the gateway.

## Wrong guesses

- **`transfer_leader` alone gained nothing: still 504 ms.** The followers end their sessions with a removed planner as they apply the version, before Raft's membership changes, so the handover cannot reach them.
  The hint makes them probe and elect at once. The call stays, since the handover from an isolated leader now uses it too.
- **`UpgradeRequired` does not mean an intact file.** One flipped bit turns version 3 into 2 or 1, and a later format arrives as `Corrupted`. Both commit slots state the version, so equal values tell another format from damage.
- **The backoff did not delay a restarted follower** (62 to 165 ms after an outage of 6 s), because calls to a dead peer wait for their timeout. It matters only for a peer that refuses at once. A constant 50 ms would resend large requests to it 20 times a second.

## Not changed

- **`save_committed`.** The library asks for it, or for no read before recovery. Every answer comes from a leader that has applied an entry of its own, or follows a read barrier, which is the second way. Applying more at a start would also apply entries that
  a later epoch has replaced, and such a replica must discard its ledger (TT3).
- **`soft_ttl`** follows the election timeout, and a slow line needs longer for a large request (E1).
- **`allow_log_reversion`** rests on the boot rule, which has its own model check.
