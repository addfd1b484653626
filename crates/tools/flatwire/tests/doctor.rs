//! `flatwire doctor` on this host. The verdict itself depends on the host's stalls.

use std::process::{Command, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

#[test]
fn doctor_measures_cells_and_its_exit_status_follows_the_verdict() {
    let arguments = ["doctor", "--duration-s", "2", "--cells-per-second", "4000", "--json"];
    let output = Command::new(env!("CARGO_BIN_EXE_flatwire")).args(arguments).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let (rate, _) = report["findings"][0]["detail"].as_str().unwrap().split_once(' ').unwrap();
    assert!(rate.parse::<u64>().unwrap() > 0, "{report}");
    assert_eq!(output.status.code(), Some((report["verdict"] == "failure").into()));
}

#[test]
fn stall_that_outlasts_the_measurement_fails_the_cell_rate() {
    let arguments = ["doctor", "--duration-s", "5", "--cells-per-second", "4000", "--json"];
    let mut command = Command::new(env!("CARGO_BIN_EXE_flatwire"));
    let child = command.args(arguments).stdout(Stdio::piped()).spawn().unwrap();
    for (delay_s, signal) in [(3, Signal::SIGSTOP), (5, Signal::SIGCONT)] {
        std::thread::sleep(Duration::from_secs(delay_s));
        kill(Pid::from_raw(child.id().cast_signed()), signal).unwrap();
    }
    let output = child.wait_with_output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["findings"][0]["severity"], "failure", "{report}");
}

#[test]
fn two_doctors_measure_their_limits_against_each_other() {
    let ip = format!("127.238.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    let children = [[4_800, 4_900], [4_900, 4_800]].map(|[local_port, peer_port]| {
        Command::new(env!("CARGO_BIN_EXE_flatwire"))
            .args(["doctor", "--duration-s", "1", "--cells-per-second", "4000", "--json"])
            .args([format!("--local={ip}:{local_port}"), format!("--peer={ip}:{peer_port}")])
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    });
    for output in children.map(|child| child.wait_with_output().unwrap()) {
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let limits: flatwire_model::HostLimits =
            serde_json::from_value(report["limits"].clone()).unwrap();
        assert!(limits.to_array().iter().all(|&limit| limit > Some(0)), "{report}");
    }
}
