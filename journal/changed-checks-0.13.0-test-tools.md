# Changed checks: network versions, access and the operator's tools

A model tester compared each with its form in release 0.12.0.

| Check | Change | Verdict |
|---|---|---|
| Planner `quotas.rs`: `restore_keeps_every_flow_and_admits_none_past_a_lowered_max_flows` | Became four tests | The old one asserted the bug: three flows under a quota of one. All four of its fault cases remain, and still require the running flow and the refusal of a further one. Stricter |
| Planner `quotas.rs`: `list_online_names` | Omits stopping flows | Needed while a home is down. It no longer shows that a closed flow's booking ends, but the restore tests also count the ingress's flows. Slightly weaker, and accepted |
| Gateway `outdated_home_alone_takes_no_service_away` | Identities instead of numbers | All six cases remain, with one more. As strict. It no longer covered homes that state only a number ([20.10](bugs/20.10-gateway-ignores-home-of-previous-release.md)); a new test does |
| Config `files.rs`, planner `migration.rs` | One more fixture each | The earlier fixtures keep their assertions. Stricter |
| Planner `epochs.rs` | The expected failure of TT2 became a test | It also opens a flow and requires convergence. Stricter |
| `cluster_version.rs`, `stored_format.rs`, `handshake_suites.rs`, the console's metric, `tests/promises` | The next version numbers, and further cases | As strict |
| `.ci/suites/upgrades.sh` | Upgrades from 0.12.0 instead of 0.11.0 | Right for adjacent releases. No suite runs the programs of 0.11.0 any longer; its stored data is still tested |
