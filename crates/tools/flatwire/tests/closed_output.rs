//! Commands whose output goes to a pipe that has no reader, as after `| head -1`.

use std::path::Path;
use std::process::{Command, Stdio};

/// Returns the exit code and, unless `is_stderr_closed`, the standard error.
fn run_flatwire(arguments: &[&str], is_stderr_closed: bool) -> (Option<i32>, String) {
    let (_, pipe) = std::io::pipe().unwrap();
    let stderr = if is_stderr_closed { pipe.try_clone().unwrap().into() } else { Stdio::piped() };
    let mut command = Command::new(env!("CARGO_BIN_EXE_flatwire"));
    command.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples"));
    let output = command.args(arguments).stdout(pipe).stderr(stderr).output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn closed_pipe_causes_no_panic_and_loses_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let output_directory = directory.path().to_str().unwrap();
    let plan = ["plan", "inventory", "--output-directory", output_directory];
    assert_eq!(run_flatwire(&plan, true).0, Some(0));
    for name in ["schedule.csv", "admissions.csv", "upgrades.csv"] {
        assert!(directory.path().join(name).exists(), "{name}");
    }
    assert_eq!(run_flatwire(&["completions", "bash"], false), (Some(141), String::new()));
    assert_eq!(run_flatwire(&["check", "missing.toml"], true).0, Some(2));
}
