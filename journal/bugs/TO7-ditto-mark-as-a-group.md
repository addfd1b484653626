# TO7: a ditto mark became a shared-risk group of its own

- **Found by** a model tester, with `"` under `duct-1` in `links.csv`.
- **Showed as** a `protected` flow with both routes in that conduit, and no message from `configure`.
- **Cause:** no table defines the groups, and any ASCII punctuation was a valid name.
- **Fix:** a name of symbols only, with a quotation mark or caret, is refused with its line, and so is the word "ditto".
- **Test:** three cases in `no_shared_risk_is_lost_in_a_second_column_or_a_pasted_character`, which failed before the fix.
- **Cost:** none at run time. Other words for "as above" still read as names.
