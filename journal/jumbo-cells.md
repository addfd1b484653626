# Jumbo cells

**Problem.** A small host pays for each slot, then for bytes, and least for a cell's size. In an earlier probe on 20 two-core hosts, four links with one cell of 8,960 bytes had 4.2% of their cells over 5 ms slow at the far end.
Seven cells of 1,280 bytes had 6.8%, and one of 1,400 had 3.9%. Cells ended at 1,472 bytes, and a segment header had only 11 bits for its length.

| Header for 8,972 bytes | Verdict |
|---|---|
| Four bytes of bit fields | Rejected: each cell loses a byte, which overbooks every stored ledger |
| A new segment every 2,047 bytes | Rejected: the capacity formula and its proof would need a term for each |
| **Three bytes in mixed radix** | Chosen. Length, kind and continuation need 25 bits as fields, but only 8,972 × 4 × 464 values. Records must stay under 463 bytes, which the compiler checks |

Limits and cost estimates that counted cells now count a jumbo cell once for each 1,472 bytes. A relay with small cells gains one buffer of 7.5 kB; all others follow its schedules.
A link without an `mtu` keeps the old limit. The header's cost was not timed by itself.
