# 1.5: an unclosed quotation mark closes circuits

- **Found by** a model tester (`engineer/unclosed_quote_closes_circuits`): three of four circuits were closed, with exit status 0.
- **Cause.** The CSV parser accepts any quoting, so the rest of the file became one field of an ignored column. The opening mark of a later row, or two ditto marks, hide rows in the same way.
- **Fix.** A field that contains a delimiter or a line break must stand in the text with correct quoting. A record with two lines that each have the fields of a row is refused as ambiguous.
- **Test.** `stray_quotation_marks_merge_no_rows_or_fields` (`table.rs`).
- **Cost.** A note of several lines, one of which has as many delimiters as a row, is refused with its line.
