# Changed checks of 0.15.0: the pacer, plans for small hosts and the lab

| Check | Change | Verdict |
|---|---|---|
| The pacer's tests, and `tests/admission/hosts.rs` | Only additions, in virtual time or deterministic | As strict as before |
| `HostsRun` in `tests/lab/multihost.rs` | The number of relay hosts is a parameter | As strict: the existing tests still have three |
| The lab's check "no planner leads" | It is skipped on a host with every relay but not every planner | The old check was wrong, since it asked only local planners. Other layouts keep it |
| `storm_host.py` | It declares measured least latencies by default | It changes the conditions of a storm, so a comparison with earlier runs needs `--measure-s 0` |
