# Changed checks of the link protocol and of ages

A model tester compared each change with `C`, the serialization of one reverse cell, which the bound now has for each hop.

| Check | Change | Size of the term | Verdict |
|---|---|---|---|
| proto `Harness::send_record` | Adds `C` for each hop | The same function | Exact |
| proto `serialization_adds_one_reverse_cell_...` | Allows `C` on both kinds of line | 1 ms if the line serializes, and none if it is policed | Too loose for the policed line; restored. The old assertion also runs at cluster version 3 |
| ladder.rs, eight E1 lines | 40 to 45 and 48 ms | 8.1 and 9.5 ms | Stricter than before |
| ladder.rs, tight trip | 38 to 46 ms | 8.1 ms | Exact |
| ladder.rs, jittery line | Limit 1.95 to 1.85 ms | 0.093 ms for each hop | Exact within 0.01 ms |
| scarcity.rs, eight lines | 3 Mbit/s in place of E1 | 8.1 ms or more | No plan for E1 lines was tested any more; restored at 48 ms |
| scarcity.rs, tight trips | 1.5 ms more | 1.0 to 1.5 ms for cells of 192 to 320 bytes | At most one step of the sweep too loose, and its steps still cover the same range; kept |
| sim, eight E1 lines | 3 Mbit/s, and another period | 8.1 ms | No trip crossed E1 lines any more; restored at 45 ms |
| sim recorded_hosts.rs | 0.49 ms more | 8 × 0.0613 ms | Exact |
| Two session tests; `pause_within_twice_the_jitter_...` | 3.5 s in place of 61 s; no expected failure | | Stricter |
| gateway arrival.rs | First sample 3 ms earlier, not 5 | | As strict: 5 ms are now a stall |
| planner claims.rs | Waits for the routes to leave, and shrinks the link further | | The test is new in this release. It asserts the same cause, but for a larger overbooking; kept |

The old assertions were right for the old bound. The new link tests run in virtual time.
