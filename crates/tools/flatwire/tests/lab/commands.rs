//! `lab run` and `lab up` as a user calls them.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use flatwire_audit::history::HistoryReport;
use serde_json::Value;

use crate::concurrency::acquire_cluster_permit;
use crate::load::write_loaded_scenario;
use crate::stalls::StallProbe;

pub(crate) fn create_lab_command(
    subcommand: &str,
    input: &Path,
    output_directory: &Path,
) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flatwire"));
    command.args(["lab", subcommand]).arg(input).arg("--output-directory").arg(output_directory);
    command
}

pub(crate) fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Asserts that a run reached a verdict and has a history that is valid for `stalls`, and returns its report.
pub(crate) fn read_safe_report(
    output: &Output,
    output_directory: &Path,
    stalls: &StallProbe,
) -> Value {
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    let report = read_json(&output_directory.join("report.json"));
    let history: HistoryReport = serde_json::from_value(report["history"].clone()).unwrap();
    stalls.assert_valid_history(&history);
    report
}

#[tokio::test]
async fn loopback_run_writes_and_audits_the_output_directory() {
    let _permit = acquire_cluster_permit().await;
    check_run("loopback");
}

#[test]
#[ignore = "needs root; .ci/suites/lab.sh runs it"]
fn netns_run_captures_only_cells_through_a_relay_crash() {
    check_run("netns");
}

fn check_run(network: &str) {
    let scenario = write_loaded_scenario("1.5,crash_relay,b1,");
    let output_directory = scenario.path().join("output");
    let stalls = StallProbe::start();
    let output = create_lab_command("run", scenario.path(), &output_directory)
        .args(["--capture", "14", "--share-cores", "--network", network])
        .output();
    let report = read_safe_report(&output.unwrap(), &output_directory, &stalls);
    let captures = report["captures"].as_object().unwrap();
    assert_eq!(captures.len(), 14);
    for (name, capture) in captures {
        assert!(capture["total"]["cell_count"].as_u64().unwrap() > 0, "{name} has no cell");
        assert!(
            capture["foreign_packet_count"] == 0 && capture["wrong_size_count"] == 0,
            "{name}: {capture}"
        );
    }
    let audit = std::process::Command::new(env!("CARGO_BIN_EXE_flatwire"))
        .args(["audit", "capture"])
        .arg(&output_directory)
        .output()
        .unwrap();
    assert!(audit.stderr.is_empty(), "the audit refuses the lab's captures: {audit:?}");
    assert_eq!(report["leak_test"]["untested_links"].as_array().unwrap().len(), 14);
    assert_eq!(report["run"]["processes"].as_array().unwrap().len(), 9);
    assert!(report["run"]["timer_probe"]["tick_count"].as_u64().unwrap() > 0);
    let relay_timings = report["run"]["relay_timings"].as_array().unwrap();
    assert_eq!(relay_timings.len(), 6);
    assert!(relay_timings.iter().any(|timing| timing["slot_count"].as_u64().unwrap() > 0));
    assert_eq!(report["shares_cores"], true);
    let outages = std::fs::read_to_string(output_directory.join("outages.csv")).unwrap();
    assert!(outages.lines().nth(1).unwrap().starts_with("b1,"), "{outages}");
    for name in ["schedule.csv", "admissions.csv", "history.csv", "windows.csv", "report.html"] {
        assert!(output_directory.join(name).metadata().unwrap().len() > 0, "{name} is empty");
    }
}

#[test]
fn unsupported_fault_action_is_bad_input() {
    let scenario = write_loaded_scenario("1,flood_site,s1,");
    let output = create_lab_command("run", scenario.path(), &scenario.path().join("output"))
        .output()
        .unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2));
    assert!(message.contains("faults.csv") && message.contains("flood_site"), "{message}");
}

#[test]
fn leak_benchmark_refuses_host_traces_with_added_relays() {
    for option in ["--cells-per-second=48000", "--watch=idle"] {
        let output = Command::new(env!("CARGO_BIN_EXE_flatwire"))
            .args(["bench", "leak", "--host-traces=traces", option])
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2));
        assert!(message.contains("--host-traces cannot be used with"), "{message}");
    }
}

#[test]
fn node_executable_replaces_the_binary_of_the_nodes() {
    let scenario = write_loaded_scenario("");
    let output = create_lab_command("run", scenario.path(), &scenario.path().join("output"))
        .args(["--share-cores", "--node-executable", "/bin/false"])
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("planner init failed"), "{output:?}");
}

#[test]
fn simulation_uses_the_rows_of_a_schedule_file() {
    let scenario = write_loaded_scenario("");
    let [schedule_file, output_directory] =
        ["rows.csv", "output"].map(|name| scenario.path().join(name));
    let row = "a1,b1,777,1000,3";
    std::fs::write(&schedule_file, format!("a,b,cell_bytes,period_us,cells_per_slot\n{row}\n"))
        .unwrap();
    let output = create_lab_command("simulate", scenario.path(), &output_directory)
        .arg("--schedule")
        .arg(schedule_file)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let history = &read_json(&output_directory.join("report.json"))["history"];
    assert!(history["row_count"].as_u64() > Some(0));
    assert_eq!(history["violations"], serde_json::json!({}));
    let schedule = std::fs::read_to_string(output_directory.join("schedule.csv")).unwrap();
    assert!(schedule.lines().any(|line| line == row), "{schedule}");
}

/// A running `lab up`, which is killed on drop.
struct RunningLab {
    child: Child,
    node_pids: Vec<u64>,
}

impl RunningLab {
    fn start(scenario: &Path, name: &str) -> Self {
        let output_directory = scenario.join(name);
        let mut command = create_lab_command("up", scenario, &output_directory);
        let child = command
            .arg("--share-cores")
            .env("TMPDIR", scenario)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lab = Self { child, node_pids: Vec::new() };
        let mut lines = BufReader::new(lab.child.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("is ready")), "lab up ended early");
        let summary = read_json(&output_directory.join("cluster.json"));
        let nodes = ["relays", "planners"]
            .into_iter()
            .flat_map(|kind| summary[kind].as_object().unwrap().values());
        lab.node_pids = nodes.map(|node| node["pid"].as_u64().unwrap()).collect();
        lab
    }

    fn send_signal(&self, signal: &str) {
        let script = format!("kill -{signal} {}", self.child.id());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    }

    fn count_realtime_threads(&self) -> usize {
        /// The index of `rt_priority` among the fields of `stat` that follow the thread name.
        const PRIORITY_INDEX: usize = 37;
        let pids = self.node_pids.iter().copied().chain([self.child.id().into()]);
        pids.flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/task")).unwrap())
            .filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("stat")).ok())
            .filter(|stat| {
                stat.rsplit_once(") ").unwrap().1.split(' ').nth(PRIORITY_INDEX) != Some("0")
            })
            .count()
    }

    /// A zombie, which only awaits its new parent, has no executable and does not count.
    fn count_running_nodes(&self) -> usize {
        self.node_pids
            .iter()
            .filter(|pid| std::fs::read_link(format!("/proc/{pid}/exe")).is_ok())
            .count()
    }
}

impl Drop for RunningLab {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

#[tokio::test]
async fn concurrent_labs_leave_no_process_or_directory_after_sigint_or_sigkill() {
    let _permit = acquire_cluster_permit().await;
    let scenario = write_loaded_scenario("");
    let mut labs =
        ["INT", "KILL"].map(|signal| (signal, RunningLab::start(scenario.path(), signal)));
    assert_eq!(count_work_directories(scenario.path()), 2);
    for (signal, lab) in &mut labs {
        assert_eq!(lab.count_running_nodes(), 9);
        assert_eq!(lab.count_realtime_threads(), 0, "--share-cores forbids real-time priority");
        lab.send_signal(signal);
        assert_eq!(lab.child.wait().unwrap().success(), *signal == "INT");
        wait_until("the nodes have exited", || lab.count_running_nodes() == 0);
    }
    wait_until("the directories are removed", || count_work_directories(scenario.path()) == 0);
}

#[tokio::test]
async fn sigint_during_the_launch_leaves_no_directory() {
    let _permit = acquire_cluster_permit().await;
    let scenario = write_loaded_scenario("");
    let mut command = create_lab_command("run", scenario.path(), &scenario.path().join("output"));
    let child = command.arg("--share-cores").env("TMPDIR", scenario.path()).spawn().unwrap();
    let mut lab = RunningLab { child, node_pids: Vec::new() };
    wait_until("the launch has begun", || count_work_directories(scenario.path()) == 1);
    lab.send_signal("INT");
    assert_eq!(lab.child.wait().unwrap().code(), Some(130));
    assert_eq!(count_work_directories(scenario.path()), 0);
}

fn count_work_directories(parent_directory: &Path) -> usize {
    let names =
        std::fs::read_dir(parent_directory).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().starts_with("flatwire-")).count()
}

fn wait_until(description: &str, is_satisfied: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(2));
    }
}
