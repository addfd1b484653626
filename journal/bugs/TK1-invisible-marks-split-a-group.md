# TK1: TH5's fix admitted invisible marks, and refused unrelated columns

A model tester found both by reading that fix. A variation selector is a combining mark, so it split a group again.
`Duct area (mm²)` and `Risk review 2026` were refused as second risk columns, because they end in a digit.

Fix: default-ignorable marks are refused, and a column counts as numbered only if the number directly follows a word such as `group` or `conduit`.

Tests: `unrelated_column_that_ends_in_a_digit_is_ignored`, and one more case of TD5's test. Cost: none.
