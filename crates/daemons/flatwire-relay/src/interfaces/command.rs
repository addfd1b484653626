//! Running `nft` and `ip`.

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};

#[derive(Default)]
pub(crate) struct CommandRunner {
    pub has_run_command: bool,
}

impl CommandRunner {
    /// Runs `program` with `input` on its standard input, and returns its standard output.
    pub(crate) fn run_command(
        &mut self,
        program: &str,
        arguments: &[&str],
        input: &str,
    ) -> anyhow::Result<Vec<u8>> {
        self.has_run_command = true;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        // If the program ends early, its own message names the cause.
        let _ = child.stdin.take().expect("stdin is piped").write_all(input.as_bytes());
        let output = child.wait_with_output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        let message = message.lines().next().unwrap_or("no message");
        ensure!(output.status.success(), "{program} failed: {message}");
        Ok(output.stdout)
    }
}
