# 9.4: a memory snapshot repeats AES-GCM nonces

**Problem.** Every nonce is a counter: the cell index on a link, a packet number in the control transport, a fragment count end to end. A snapshot
rolls them back together with the keys. With AES-GCM, two cells with one index give an observer the XOR of their plaintexts, which against padding is the
plaintext itself, and the authentication key. A model reviewer found it by reading.

**Reproduced** by two forwarders with equal keys and clocks (`idle_cells_with_a_repeated_index_share_no_ciphertext`), and by two ciphers with one key
(`repeated_nonce_shares_no_key_stream_and_permits_no_forgery`). Both fail with AES-GCM.

## Options

| Option | Verdict |
|---|---|
| Detect the restore (VM generation counter) and rekey | Not every hypervisor has one, and a snapshot between the check and the seal defeats it |
| 32 random bits in each nonce, from the CPU | Sound if drawn after the slot's inputs are read, and nearly free. But the cell and the envelope have no spare bytes: 4 more would overbook every stored ledger, and outside checkers read the 8-byte index. The kernel's generator is rolled back with the memory, so it needs `RDRAND` |
| **AES-256-GCM-SIV everywhere** | Chosen. Same sizes, one rule for all three users, and no caller has to argue that its nonces are unique |

Nanoseconds to seal + open, best of 201 batches of 100, on an Intel Xeon with AVX-512 and vector AES:

| Bytes | AES-256-GCM, `aws-lc-rs` | AES-256-GCM-SIV, `aws-lc-rs` | AES-128-GCM-SIV | `aes-gcm-siv` 0.12, seal only |
|---|---|---|---|---|
| 64 | 121 + 105 | 149 + 189 | 131 + 169 | 636 |
| 488 | 131 + 139 | 325 + 299 | 279 + 263 | 838 |
| 1,400 | 228 + 236 | 576 + 525 | 488 + 452 | 1,167 |
| 8,940 | 867 + 868 | 2,660 + 2,246 | 2,129 + 1,811 | 3,624 |

**Cost.** 0.35 µs more for a 512-byte cell in and out, of about 3.3 µs. The pacer's estimates for each KiB rose by that much (fill from 1.0 to 1.6 µs, read from 2.0 to 2.5).
The second AES-GCM implementation, for CPUs without AVX-512, is deleted. The host speed test keeps AES-GCM, so that stated speeds stay valid.

Measured afterwards on an AMD EPYC host, alternately and with the release's other changes, the highest rate of `bench relay` fell from 304,000, 281,000 and 281,000 cells a second to 244,000, 244,000 and 215,000.
That is 13 to 24%, where I had estimated 10%. The random nonce would win it back on links, if a later cell format has the 4 bytes.

**What SIV alone leaves.** Equal plaintexts under one nonce give equal ciphertexts, and idle cells are mostly equal, so an observer would learn which of the repeated cells were
idle both times. The padding therefore ends in a salt. My first idea was the fill time, but the pacer spins to a cut-off from a generator that is rolled back too, so that repeats to
tens of nanoseconds. The neighbor's latest cell index does not repeat, so the salt has both. With SIV and no salt the link test still fails.

**Left open, and [fixed later](12.4-snapshot-cuts-off-relay.md).** The neighbors drop the restored relay's cells as replays until its indices have caught up, so it stays cut off for as long as the snapshot was old, unless it is restarted. It could exit
when a neighbor acknowledges a cell that it never sent, but then one compromised relay could stop its neighbors.
On a host with a VM generation counter it now exits; see [K28](K28-snapshot-with-memory.md#the-generation-counter).

## X25519 (9.8)

`snow` accepted a static key of low order (`low_order_static_key_starts_no_handshake` failed), and does not zero its copies of private keys. It now gets X25519 from `aws-lc-rs`
through its resolver interface, which rejects such keys and zeroes on drop. The zeroing has no test. `snow` still keeps its chaining key unzeroed.
