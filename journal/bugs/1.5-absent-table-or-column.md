# 1.5: a missing `flows.csv` or a misspelled header closed every circuit

A lead of a model tester. `configure` exited 0, and the next `publish` removed all circuits.

- **Cause.** An absent optional table or column gave the default to every row. A missing `users.csv` likewise revoked every certificate.
- **Fix.** While the previous version has circuits or certificates, their table and column are required. In any table, a header that is one edit
  from an absent optional column of at least 7 characters is an error.
- **Tests.** `absent_table_or_column_removes_no_circuit_or_certificate`, and two cases of `errors_name_the_file_line_and_cause`.
- **Cost.** An unrelated column such as `projection` needs an empty `protection` beside it. Shorter names are not compared, since `stage` or `z_km` is no misspelling.
