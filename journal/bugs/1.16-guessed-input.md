# 1.16: the inventory is silently misread

- **Found by** a model tester (`engineer/link_address_sets_decimal_mark`, `engineer/misspelled_class_becomes_other`): 2.125 ms was signed as 2,125 ms, and the class `trips` as `other`.
- **Cause.** The first field of any column that was a number under one mark only decided the decimal mark, and `192.168.100.101` is one. `flows.csv` took any class, as scenarios may.
- **Fix.** Only columns whose name ends in a unit decide. If they use both marks, a value with two readings is refused. An inventory's class must be one of the five.
- **Tests.** `only_numeric_columns_decide_the_decimal_mark` (`table.rs`); a row of `errors_name_the_file_line_and_cause` (`configure.rs`).
- **Cost.** Each table is now scanned to its end before its rows are converted. An inventory with its own labels must write `other`.
