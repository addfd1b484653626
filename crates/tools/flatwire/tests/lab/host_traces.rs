//! `lab floor` and `lab run --host-traces`.

use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use flatwire_audit::history::HistoryReport;
use flatwire_host_trace::{CLIENT_HOST, HostRecording, InboundCells, list_neighbors};
use flatwire_lab::read_clock_ns;
use flatwire_model::NS_PER_MS;

use crate::commands::create_lab_command;
use crate::concurrency::acquire_cluster_permit;
use crate::load::write_loaded_scenario;
use crate::stalls::StallProbe;

const CLIENT_DELAY_MS: i32 = 10;

fn create_floor_command(subcommand: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flatwire"));
    command.args(["lab", "floor", subcommand]);
    command
}

#[tokio::test]
async fn recording_of_loopback_hosts_has_a_floor() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let prefix = format!("127.{}.{}", rand::random_range(240..=255), rand::random::<u8>());
    let addresses = Vec::from_iter((1..=28).map(|index| format!("{prefix}.{index}")));
    let hosts_file = directory.path().join("hosts.csv");
    std::fs::write(&hosts_file, format!("address,role\n{},load\n", addresses.join(",\n"))).unwrap();
    let (stalls, start_ns) = (StallProbe::start(), read_clock_ns());
    let start_time = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 4).to_string();
    let children = Vec::from_iter(addresses.iter().map(|address| {
        let mut command = create_floor_command("record");
        command.args([
            "--host",
            address,
            "--start-time",
            &start_time,
            "--duration-s",
            "2",
            "--hosts",
        ]);
        command.arg(&hosts_file).arg("--output-directory").arg(directory.path()).spawn().unwrap()
    }));
    let statuses = Vec::from_iter(children.into_iter().map(|mut child| child.wait().unwrap()));
    let output = create_floor_command("evaluate").arg(directory.path()).output().unwrap();
    // A host that stalls for half of the recording has too few cells.
    if stalls.find_longest_stall_ns(start_ns..read_clock_ns()) < Some(250 * NS_PER_MS) {
        assert!(statuses.iter().all(|status| status.success()), "{statuses:?}");
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(text.contains("three planes, cross-copied, with clients"), "{output:?}");
    }
}

/// Writes hosts that stall for 3 ms in every 100, and a client host whose links take `CLIENT_DELAY_MS`.
fn write_recording(directory: &Path) {
    let slots = 0..2_000;
    let lateness_us = Vec::from_iter(slots.clone().map(|slot| (3 - slot % 100).max(0) * 1_000));
    for host in 0..=CLIENT_HOST {
        let inbound = list_neighbors(host, true).into_iter().map(|sender| {
            let delay_ms = if [host, sender].contains(&CLIENT_HOST) { CLIENT_DELAY_MS } else { 1 };
            let arrivals_us =
                lateness_us.iter().map(|late_us| late_us + delay_ms * 1_000).collect();
            InboundCells { sender, read_slots: slots.clone().collect(), arrivals_us }
        });
        HostRecording { inbound: inbound.collect(), lateness_us: lateness_us.clone() }
            .write(directory, host)
            .unwrap();
    }
}

#[tokio::test]
async fn run_stalls_the_relays_and_delays_the_clients_as_recorded() {
    let _permit = acquire_cluster_permit().await;
    let scenario = write_loaded_scenario("");
    write_recording(scenario.path());
    let output_directory = scenario.path().join("output");
    let mut command = create_lab_command("run", scenario.path(), &output_directory);
    let output = command
        .args(["--capture", "0", "--share-cores", "--host-traces"])
        .arg(scenario.path())
        .output()
        .unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    let report = std::fs::read(output_directory.join("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let history: HistoryReport = serde_json::from_value(report["history"].clone()).unwrap();
    assert!(history.is_safe(), "{history}");
    let latency = history.get_class("trip").latency;
    assert!(latency.p50_ns > 2 * CLIENT_DELAY_MS as u64 * NS_PER_MS, "{history}");
    let mut relays = report["run"]["relay_timings"].as_array().unwrap().iter();
    assert!(relays.any(|relay| relay["late_slot_count"].as_u64() > Some(30)), "{report}");
}
