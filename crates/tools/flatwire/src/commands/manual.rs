//! `flatwire completions` and `flatwire man-pages`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::CommandFactory;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the completion script for a shell
    Completions { shell: clap_complete::Shell },
    /// Write a man page for each command
    ManPages {
        /// Directory that receives the pages
        #[arg(long, value_name = "DIR")]
        output_directory: PathBuf,
    },
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let mut root = crate::Arguments::command();
    match command {
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut root, "flatwire", &mut script);
            std::io::Write::write_all(&mut std::io::stdout(), &script)?;
        }
        Command::ManPages { output_directory } => std::fs::create_dir_all(&output_directory)
            .and_then(|()| clap_mangen::generate_to(root, &output_directory))
            .with_context(|| output_directory.display().to_string())?,
    }
    Ok(ExitCode::SUCCESS)
}
