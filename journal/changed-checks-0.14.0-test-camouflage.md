| Check | Change | Verdict |
|---|---|---|
| `routine_changes.rs`, `nodes_with_a_rotated_key_and_an_empty_disk_catch_up` | Expects the suffix `its links can reveal its load` | Stricter. The local planner causes the suffix on any host, and a fault would still break the match |
| `.ci/deployment/host_faults.sh`, `interface_stacks.sh` | `ready$` permits that suffix | As strict: the text for faults precedes the suffix. Whether it appears depends on the host's cores and priority |
| `ports.rs` | The veth test's table moved into a helper | Unchanged assertions |
| `cpu_budget.rs`, `cpu_quota.rs` | Their four tests are deleted | They went with [their code](bugs/22.50-quota-pause-loses-trips.md), which no release had |
