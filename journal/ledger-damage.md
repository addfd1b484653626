# A flipped bit in the ledger

A planner led with a wrong flow name after one bit of `ledger.redb` was flipped. redb has a checksum on each page, but verifies it
only during a repair.

I flipped one bit in each used byte of a 72 KiB database (`tests/cluster/damage.rs`), and opened it.

| Method | Closed cleanly | After a crash |
|---|---|---|
| Open, then `check_integrity` (every 29th byte) | 135 detected, 74 harmless, **52 panics** | 55 detected, 67 harmless, 42 undid the last transaction |
| `set_check_integrity_on_open` | 5,381 detected, 2,171 harmless | 1,610 detected, 1,865 harmless, 1,261 undid the last transaction |

The panics came from the allocator state, which the open reads unverified. Checksums on our own rows would not have prevented them.

Page checksums alone are not enough either: a write copies a whole leaf under a new checksum, a row that was damaged since the
start included. So each row also has a CRC-32 of its key and value.

Undoing the last transaction is what redb must do for a torn write. Two-phase commits would tell the cases apart, at a second sync
for each entry. The boot rule already covers an old disk, so that was not built.

A damaged file is renamed, not repaired. The boot rule handles an empty disk, and a partial ledger would need a rule of its own.
