| Check | Change | Verdict |
|---|---|---|
| `cases.toml`, 14.2 and 14.3 | Expected failures became timed regression cases | Stricter; the scripts are unchanged |
| `virtual_time/grid.rs` | Records management requests, on which it panicked | As strict: only the new tests of transfers send any |
| The edge's harness, `recovery/tests.rs`, the unit test of `congestion.rs` | A counter and new fields | As strict: no assertion changed |
| `cluster/capacity.rs`, `admission/setups.rs` | Helpers gained a function and a parameter | As strict: no assertion changed |
