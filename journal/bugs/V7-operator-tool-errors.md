# V7: small errors of the operator's tools

**Found by** a model tester, on release 0.6.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The `detail` of a `forced_close` row began with an endpoint name such as `=E1+Q1` | The export escaped only the columns that hold one name | It escapes `detail` too | `detail_that_starts_with_a_name_is_escaped` |
| `audit history` passed a rejection that took 60 s | `LateOutcome` read only the outcomes of destinations | It reads rejections too | `late_rejection_is_a_late_outcome` |
| `drain` did not name an endpoint whose other home was dead | The list of cut-off endpoints read only the network file | It also reads the links that are out of service | `draining_cuts_off_an_endpoint_whose_other_home_is_down` |
| A version with a `max_flows` below the open flows was accepted, and `--force` closed none | Each flow was checked with a count of 0 | The ledger counts circuits first and then the oldest flows, and refuses or closes the rest. A quota that the version leaves unchanged is not applied again | `lowered_max_flows_is_refused_or_closes_the_newest_flows` |

**Cost.** Format 4 has the further command `StageNetworkWithQuotas`, since stored entries must keep their results. It parses a version once more.
