# K13 and K23: misses and refusals that were never traced

**Open.** A model ran plans of `tests/promises` on 8e92739, on four cores that compilers and other clusters shared. That load, the plans' own pauses
and recorder stalls of up to 1.6 s were the only stalls: none was injected separately. `five-failover`, `slower-network` and repeated relay starts were not run.

| Plan | Seeds | Violations |
|---|---|---|
| `late-restore` | 1, 7101 | `cell_rate` in both; `capacity_leak` with seed 1, not traced |
| `circuits` | 1, 7101 | With 7101, one owed delivery 5.9 s after a transit relay's return. The nearest recorded stall was 0.5 s earlier; not traced |
| `power-loss` | 1, 7101 | `cell_rate` in both |
| `disks` | 7101 | `cell_rate`; `capacity_leak`, whose probe was refused because links were out of service |
| `clock-pauses` | 1, 7101, 7102 | `recovery` and `cell_rate` with 1 and 7101; `standby_expiry` with 1; `rate_rejections` with 7102 |
| `clock-pauses`, no real-time relay | 1, 7101, 7103, 7104 | Only `rate_rejections` |
| `upgrade`, `upgrade-restore`, from 0.5.0 | 7102 | None |
| Four clusters at once | 7101 | None of eight was ready in 60 s |

**One probable cause.** The lab denies its relays real-time priority, but a relay that a plan restarts takes it, and starves the others on a small host.
Their links are 93% full, so they cannot catch up: in one capture restarted relays sent 500 cells a second, and the others as few as 205, which is `HighLoss`.
`clock-pauses` now restarts relays without that priority. The other plans still mix priorities.

**K23.** No run reported a relay that hung at its start, or routes that were not disjoint.
