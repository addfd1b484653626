# F4, G1, G2: two inventories got past the fixes of 1.16 and 1.5

Two model testers found both forms independently, by reading the fixes.

- An ignored column `VLAN(s)` with the value `1,2` made latencies 1,000 times too large. The first fix took every column whose last word is a
  unit for numeric. Only the formats' own quantities, listed by name, now decide the decimal mark.
- Ditto marks in rows that omit their last, optional fields joined those rows and closed a circuit. The first fix counted a line as a row only
  if it had every column. The required columns now suffice.

Cost: a quoted note of several lines is refused sooner if those lines contain delimiters. Both are cases in `flatwire-inventory/tests/table.rs`.

That fix also refused a line break in a middle field of a wide table, since each line then has enough fields; the case `shared_risk_list_misread` showed it
in 0.6.0. A record is now read if it has the header's width, and no field of several lines is blank or has a delimiter after its first line.
`line_break_in_a_middle_field_of_a_wide_table_is_read` was the expected failure, and now passes. Other such fields are still refused, with the cause.

Wrong guess (W4): that marks in different columns always change the number of fields. A model tester closed a circuit with rows that omit their last columns;
that is now a case of `stray_quotation_marks_merge_no_rows_or_fields`.
One form of the tester's eleven still passes: the second mark ends the next row's first field, and that row omits exactly ten columns. Those bytes are also a
well-formed row of full width with a remark of two lines, which must be read.
