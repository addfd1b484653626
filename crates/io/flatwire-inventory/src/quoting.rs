//! Finds stray quotation marks, with which the CSV parser would merge fields or rows.

use csv::StringRecord;

const LINE_ENDS: [char; 2] = ['\r', '\n'];

/// Checks `record` against `source`, the text that it was parsed from. A line with `min_field_count`
/// fields could be a row of the table, which has `column_count` columns.
pub(crate) fn validate_quoting(
    record: &StringRecord,
    source: &str,
    delimiter: char,
    min_field_count: usize,
    column_count: usize,
) -> Result<(), String> {
    if !source.contains('"') {
        return Ok(());
    }
    let mut remainder = source;
    for (index, field) in record.iter().enumerate() {
        if !field.contains(delimiter) && !field.contains(LINE_ENDS) {
            continue;
        }
        // The parser appends to the field the spaces that follow its closing mark.
        let opening = format!("\"{}", field.trim_end_matches(' ').replace('"', "\"\""));
        let closing = remainder.split_once(&opening).map(|(_, text)| text.trim_start_matches(' '));
        remainder = closing.and_then(|text| text.strip_prefix('"')).ok_or_else(|| {
            format!("field {} opens a quotation mark that is not closed at its end", index + 1)
        })?;
    }
    let is_complete_row = |text: &&str| text.split(delimiter).count() >= min_field_count.max(2);
    // Stray marks enclose a whole row, the first fields of the next row, or the empty or last
    // fields before a ditto mark that starts the next row.
    let may_join_rows = |field: &str| {
        field.split_once(LINE_ENDS).is_some_and(|(first_line, rest)| {
            let may_end_row = first_line.contains(delimiter) || first_line.trim().is_empty();
            is_complete_row(&field)
                || rest.contains(delimiter)
                || (may_end_row && rest.trim().is_empty())
        })
    };
    if record.len() == column_count && !record.iter().any(may_join_rows) {
        return Ok(());
    }
    match source.split(LINE_ENDS).filter(is_complete_row).count() {
        0 | 1 => Ok(()),
        row_count => Err(format!(
            "quotation marks join {row_count} lines that each have the fields of a row; remove the stray marks, or the line breaks in the field"
        )),
    }
}
