# V7: small errors of the operator's tools

**Found by** a model tester, on release 0.6.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The `detail` of a `forced_close` row began with an endpoint name such as `=E1+Q1` | The export escaped only the columns that hold one name | It escapes `detail` too | `detail_that_starts_with_a_name_is_escaped` |
| `audit history` passed a rejection that took 60 s | `LateOutcome` read only the outcomes of destinations | It reads rejections too | `late_rejection_is_a_late_outcome` |
