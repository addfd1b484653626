# TH5: TD5's fix refused valid group names, and missed some columns

A model tester found it by reading that fix. Thai and Hindi names were refused, because a combining mark is not alphanumeric.
A full-width digit still split a group, and the columns `SharedRiskGroup2` and `Conduit 2` were still ignored.

Fix: names are compared in Unicode's NFKC form and may have combining marks. A numbered column that resembles `shared_risk_group` is an error.
A column without a name stays ignored, like any other unknown one.

Tests: `equivalent_unicode_forms_are_one_group`, and two more cases of TD5's test. Cost: none.
The new version for an unchanged inventory with two spellings came from TD6's first fix, which was replaced.
