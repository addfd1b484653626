//! `flatwire console-password`.

use std::io::{IsTerminal, Write, stdin, stdout};
use std::process::ExitCode;

use anyhow::ensure;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Read a password from the terminal or standard input, and print a line for the console's password file
    ConsolePassword {
        /// The name with which the user logs in
        name: String,
    },
}

pub(crate) fn run_command(Command::ConsolePassword { name }: Command) -> anyhow::Result<ExitCode> {
    let password = if stdin().is_terminal() {
        let password = rpassword::prompt_password("Password: ")?;
        ensure!(password == rpassword::prompt_password("Repeat it: ")?, "the passwords differ");
        password
    } else {
        stdin().lines().next().transpose()?.unwrap_or_default()
    };
    writeln!(stdout(), "{}", flatwire_console::format_password_line(&name, &password)?)?;
    Ok(ExitCode::SUCCESS)
}
