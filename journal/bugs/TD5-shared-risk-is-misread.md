# TD5: a shared-risk group was silently lost

A model tester put a group in an added column `Shared risk group 2`, or spelled it with a typographic dash or an invisible character.
`configure` signed a `full` trip circuit that used one conduit twice.

Cause: similar columns were sought only if `shared_risk_group` was absent, and a group's name could hold any character.

Fix: a second such column is an error, and so is any character but letters, digits, spaces and ASCII punctuation. The error names its code point.
Comparing only letters and digits was rejected, since it would merge `duct-1-2` and `duct-12`. Look-alike letters of two scripts remain two groups, as a typing error does.

Test: `no_shared_risk_is_lost_in_a_second_column_or_a_pasted_character`.

Cost: an inventory that uses such a character consistently must be edited.
