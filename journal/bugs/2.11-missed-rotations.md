# 2.11: nodes lock themselves out

All four were found by a model tester.

| Script in `operator/` | Cause | Fix |
|---|---|---|
| `relay_probes_with_planner_key` | Silence counted as a missed rotation, and every key was tried | The probe needs rejected cells in two successive polls, and skips planners' keys |
| `partitioned_relay_misses_key_rotation` | The probe ended at a boot's first answer | It never ends |
| `planner_exits_after_authority_rotation` | An unknown signer of the relay's version was fatal | The planner ignores it, and gets the version through the log |
| `fetched_file_refused_after_authority_rotation` | Only `authority_keys` counted | An authority or planner of the stored version counts too, for the installed file |

- **Rejected.** Trusting a known planner's proof for versions from neighbors as well: a planner's key alone could then replace the authorities.
- **Tests.** `nodes_that_missed_an_authority_rotation_catch_up`.
- **Cost.** A relay with an empty disk finds its rotated key about 4 s later.
