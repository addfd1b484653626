//! Printing to standard output, whose reader may leave early.

use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use tabwriter::TabWriter;

/// Prints `value` as one line of JSON. A closed pipe is an error, which ends a stream of lines.
pub fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string(value)?)
}

/// Prints `header` and `rows` in aligned columns. Like `println!`, it ignores a closed pipe.
pub fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    let mut text = Vec::new();
    let mut writer = TabWriter::new(&mut text);
    for row in [header.map(str::to_owned)].into_iter().chain(rows) {
        writeln!(writer, "{}", row.join("\t"))?;
    }
    writer.flush()?;
    print!("{}", String::from_utf8_lossy(&text));
    Ok(())
}

/// Returns whether `error` only says that the reader of standard output has left.
pub fn is_closed_output(error: &anyhow::Error) -> bool {
    let io_error = match error.downcast_ref::<csv::Error>().map(csv::Error::kind) {
        Some(csv::ErrorKind::Io(error)) => Some(error),
        _ => error.downcast_ref::<io::Error>(),
    };
    // A socket gives the same error, and that one must be shown.
    let stdout = io::stdout();
    let mut descriptors = [PollFd::new(stdout.as_fd(), PollFlags::empty())];
    io_error.is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
        && poll(&mut descriptors, PollTimeout::ZERO) == Ok(1)
}

/// Formats a duration as milliseconds.
pub fn format_ms(duration_ns: u64) -> String {
    format!("{:.3}", duration_ns as f64 / 1e6)
}
