# TB2: ditto marks in an ignored first column closed a circuit

A model tester found it by reading the fix of F4 and W4, which caused it. Two consecutive rows of `flows.csv` began with `"`.
The parser joined them into one row of full width, `configure` and `publish` succeeded, and the first row's circuit closed. 0.6.0 refused the file.

Cause: `may_join_rows` looked for delimiters only after the line break, and here all precede it.

Fix: a field of several lines is also suspect if it holds a row's worth of fields, or if it has a delimiter and its closing mark starts a line.
Refusing every such field with a delimiter would be simpler, but `"duct-1, north\nduct-2"` must be read.

Test: `no_pair_of_stray_marks_removes_a_row` tries every pair of positions, where the three earlier fixes tried examples. It failed before the fix.

Cost: in a wide table, a note that has a delimiter and ends in a line break is refused, with the cause.
