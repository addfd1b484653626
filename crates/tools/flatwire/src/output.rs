//! Printing to standard output, whose reader may leave early.

use std::io::{self, Write};

use tabwriter::TabWriter;

/// Prints `value` as one line of JSON. A closed pipe is an error, which ends a stream of lines.
pub(crate) fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    // JSON requires an escape only for the control characters below the space.
    let escape = |character: char| format!("\\u{:04x}", u32::from(character));
    writeln!(io::stdout(), "{}", escape_controls(&serde_json::to_string(value)?, escape))
}

/// Replaces the control characters in `text`, which a terminal would execute.
fn escape_controls(text: &str, escape: impl Fn(char) -> String) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() {
            true => escaped.push_str(&escape(character)),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Prints `header` and `rows` in aligned columns. Like `println!`, it ignores a closed pipe.
pub(crate) fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    print!("{}", format_table(header, rows)?);
    Ok(())
}

/// Returns the text that [`print_table`] prints.
pub(crate) fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<String> {
    let mut text = Vec::new();
    let mut writer = TabWriter::new(&mut text);
    for row in [header.map(str::to_owned)].into_iter().chain(rows) {
        let row =
            row.map(|text| escape_controls(&text, |control| control.escape_default().collect()));
        writeln!(writer, "{}", row.join("\t"))?;
    }
    writer.flush()?;
    Ok(String::from_utf8_lossy(&text).into_owned())
}

/// Keeps a spreadsheet or a terminal from evaluating a CSV cell whose text an endpoint or a device chose.
pub(crate) fn escape_cell(text: &mut String) {
    if text.trim_start().starts_with(['=', '+', '-', '@']) {
        text.insert(0, '\'');
    }
    *text = escape_controls(text, |control| match control {
        '\n' | '\t' => control.into(),
        _ => control.escape_default().collect(),
    });
}

/// Formats a duration as milliseconds.
pub(crate) fn format_ms(duration_ns: u64) -> String {
    format!("{:.3}", duration_ns as f64 / 1e6)
}
