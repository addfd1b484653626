//! `flatwire doctor` on this host. The verdict itself depends on the host's stalls.

use std::process::Command;

#[test]
fn doctor_measures_cells_and_its_exit_status_follows_the_verdict() {
    let arguments = ["doctor", "--duration-s", "2", "--cells-per-second", "4000", "--json"];
    let output = Command::new(env!("CARGO_BIN_EXE_flatwire")).args(arguments).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let (rate, _) = report["findings"][0]["detail"].as_str().unwrap().split_once(' ').unwrap();
    assert!(rate.parse::<u64>().unwrap() > 0, "{report}");
    assert_eq!(output.status.code(), Some((report["verdict"] == "failure").into()));
}
