# 3.1: two changes by other programs got past the checks of a watched link

Leads of a model tester who read the fix of 3.1.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A routing rule on `dport` diverted the cells with no fault | The route query named only the addresses | It also names the protocol and both ports | `check_diverted_routes` in the deployment suite |
| A foreign `accept` stayed in the table | Any comment that began with `relay ` marked another relay's rule | Only the statements that a relay writes count, with a numeric owner | `each_difference_from_the_required_rules_is_corrected` |
