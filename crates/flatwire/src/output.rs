//! Printing to standard output. A closed pipe is an error here, not a panic.

use std::io::{self, Write};

use tabwriter::TabWriter;

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string(value)?)
}

/// Prints `header` and `rows` in aligned columns.
pub fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    let mut writer = TabWriter::new(io::stdout().lock());
    for row in [header.map(str::to_owned)].into_iter().chain(rows) {
        writeln!(writer, "{}", row.join("\t"))?;
    }
    writer.flush()
}

/// Formats a duration as milliseconds.
pub fn format_ms(duration_ns: u64) -> String {
    format!("{:.3}", duration_ns as f64 / 1e6)
}
