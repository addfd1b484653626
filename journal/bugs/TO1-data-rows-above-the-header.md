# TO1: data rows above the header were skipped as titles

- **Found by** a model tester, with `sort -o flows.csv flows.csv`.
- **Showed as** `check`, `configure` and `publish` exiting 0 while two running trip circuits were closed, because their rows sorted above `name,...`.
- **Cause:** `parse_table` skipped every row above the header unread.
- **Fix:** such a row with at least two fields goes to the table's own row parser. If that accepts it, the file is refused with its line.
- **Test:** `data_row_above_the_header_is_an_error_and_a_title_is_not`, which failed before the fix.
- **Cost:** a title that is also a valid row is now an error.
- **Rejected:** judging by the count of filled fields, which refuses export details such as `Exported,2027-01-09` in two-column tables.
- **Limit:** a row above the header that is itself invalid, or has one field, still counts as a title.

## TP4: a regression

The tester of this fix found that `sites.csv` refused nearly every title with two fields, since any `kind` is valid. That table now skips such rows again,
and `relays.csv` reports a missing site. Test: `title_with_two_fields_is_no_site`.
