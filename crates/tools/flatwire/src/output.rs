//! Printing to standard output, whose reader may leave early.

use std::io::{self, Write};

use tabwriter::TabWriter;

/// Prints `value` as one line of JSON. A closed pipe is an error, which ends a stream of lines.
pub(crate) fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string(value)?)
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
        writeln!(writer, "{}", row.join("\t"))?;
    }
    writer.flush()?;
    Ok(String::from_utf8_lossy(&text).into_owned())
}

/// Keeps a spreadsheet from evaluating a name that an endpoint chose.
pub(crate) fn escape_formula(text: &mut String) {
    if text.trim_start().starts_with(['=', '+', '-', '@']) {
        text.insert(0, '\'');
    }
}

/// Formats a duration as milliseconds.
pub(crate) fn format_ms(duration_ns: u64) -> String {
    format!("{:.3}", duration_ns as f64 / 1e6)
}
