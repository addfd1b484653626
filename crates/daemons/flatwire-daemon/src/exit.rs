//! The exit status of a command.

use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

/// Exit status for bad input and for any other error that prevents a verdict.
const EXIT_BAD_INPUT: u8 = 2;
/// What a shell reports for a program that SIGPIPE ended.
const EXIT_CLOSED_OUTPUT: u8 = 141;

/// Prints the error of `result`, if any, and returns the exit status.
pub fn report_result(result: anyhow::Result<ExitCode>) -> ExitCode {
    result.unwrap_or_else(|error| {
        if is_closed_output(&error) {
            return ExitCode::from(EXIT_CLOSED_OUTPUT);
        }
        let _ = writeln!(io::stderr(), "error: {error:#}");
        ExitCode::from(EXIT_BAD_INPUT)
    })
}

/// Returns whether `error` only means that the reader of standard output has closed it.
fn is_closed_output(error: &anyhow::Error) -> bool {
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
