//! `lab bundle`, `lab host` and `lab merge`, with loopback addresses as the hosts.

use std::path::{Path, PathBuf};
use std::process::{Child, Output, Stdio};
use std::time::{Duration, SystemTime};

use serde_json::Value;
use tempfile::TempDir;

use crate::commands::{create_lab_command, read_safe_report};
use crate::load::write_loaded_scenario;
use crate::stalls::StallProbe;

const PREPARATION_TIME: Duration = Duration::from_secs(15);

/// A run on one load host and three relay hosts.
struct HostsRun {
    scenario: TempDir,
    bundle: PathBuf,
    results: PathBuf,
    merged: PathBuf,
    /// The first three bytes of every host's address.
    prefix: String,
    start_time: u64,
    children: Vec<Child>,
    stalls: StallProbe,
}

impl HostsRun {
    fn start(fault_rows: &str) -> Self {
        Self::start_with(fault_rows, &[])
    }

    fn start_with(fault_rows: &str, bundle_arguments: &[&str]) -> Self {
        let scenario = write_loaded_scenario(fault_rows);
        let [hosts_file, bundle, results, merged] =
            ["hosts.csv", "bundle", "results", "merged"].map(|name| scenario.path().join(name));
        let prefix = format!("127.{}.{}", rand::random_range(240..=255), rand::random::<u8>());
        let hosts =
            format!("address,role\n{prefix}.1,load\n{prefix}.2,\n{prefix}.3,\n{prefix}.4,\n");
        std::fs::write(&hosts_file, hosts).unwrap();
        let output = create_lab_command("bundle", scenario.path(), &bundle)
            .arg("--hosts")
            .arg(hosts_file)
            .args(bundle_arguments)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let start_time = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + PREPARATION_TIME).as_secs();
        let mut run = Self {
            scenario,
            bundle,
            results,
            merged,
            prefix,
            start_time,
            children: Vec::new(),
            stalls: StallProbe::start(),
        };
        run.children = (0..4).map(|index| run.start_host(index)).collect();
        run
    }

    fn start_host(&self, index: usize) -> Child {
        create_lab_command("host", &self.bundle, &self.results)
            .arg(format!("--host={}.{}", self.prefix, index + 1))
            .arg(format!("--start-time={}", self.start_time))
            .args(["--share-cores", "--work-directory"])
            .arg(self.scenario.path())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    fn kill_host_after_planner_joined(&mut self, index: usize) {
        let status_file =
            format!("{}-host{index}/planner-{}/state/status.json", self.start_time, index - 1);
        let (status_file, child) =
            (self.scenario.path().join(status_file), &mut self.children[index]);
        while !std::fs::read_to_string(&status_file).is_ok_and(|status| status.contains("true")) {
            assert!(
                child.try_wait().unwrap().is_none(),
                "host {index} ended before its planner joined"
            );
            std::thread::sleep(Duration::from_millis(50));
        }
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    fn merge_results(&self) -> Output {
        create_lab_command("merge", &self.bundle, &self.merged).arg(&self.results).output().unwrap()
    }

    /// Waits for the hosts, and returns the merged report and history.
    fn wait_and_merge(&mut self) -> (Value, String) {
        for output in self.children.drain(..).map(|child| child.wait_with_output().unwrap()) {
            assert!(output.status.success(), "{output:?}");
        }
        let report = read_safe_report(&self.merge_results(), &self.merged, &self.stalls);
        (report, std::fs::read_to_string(self.merged.join("history.csv")).unwrap())
    }

    fn remove_journal(&self, index: usize) {
        let directory = self.results.join(format!("{}-host{index}-0", self.start_time));
        std::fs::remove_dir_all(directory).unwrap();
    }
}

#[test]
#[ignore = "waits 15 s for an agreed start time; .ci/suites/lab.sh runs it"]
fn merged_history_is_safe_and_shows_the_restart_of_a_host() {
    let mut run = HostsRun::start("2,crash_relay,b2,");
    run.kill_host_after_planner_joined(2);
    std::thread::sleep(Duration::from_secs(2));
    run.children[2] = run.start_host(2);
    let (report, history) = run.wait_and_merge();
    assert_eq!(report["run"]["processes"].as_array().unwrap().len(), 9);
    check_open_times(&run.merged, run.start_time);
    for detail in ["crash_relay a1", "restart_planner s1", "crash_relay b2"] {
        assert_eq!(history.matches(detail).count(), 1, "{detail}");
    }

    run.remove_journal(3);
    let report = read_safe_report(&run.merge_results(), &run.merged, &run.stalls);
    let prefix = &run.prefix;
    let expected = format!("{prefix}.4: it answered its neighbors, so no crash is assumed");
    assert_eq!(report["run"]["lost_hosts"], serde_json::json!([expected]));
    run.remove_journal(0);
    let error = String::from_utf8(run.merge_results().stderr).unwrap();
    assert!(error.contains(&format!("host {prefix}.1 was found; it ran clients")), "{error}");
}

#[test]
#[ignore = "waits 15 s for an agreed start time; .ci/suites/lab.sh runs it"]
fn nodes_of_a_host_without_a_journal_count_as_crashed() {
    let mut run = HostsRun::start("");
    run.kill_host_after_planner_joined(2);
    run.children.remove(2).wait().unwrap();
    run.remove_journal(2);
    let (report, history) = run.wait_and_merge();
    let expected = format!("{}.3: its nodes count as crashed", run.prefix);
    assert!(
        report["run"]["lost_hosts"][0].as_str().unwrap().starts_with(&expected),
        "{}",
        report["run"]
    );
    for detail in ["crash_relay a1", "crash_relay b1", "crash_planner s1"] {
        assert_eq!(history.matches(detail).count(), 1, "{detail}");
    }
}

#[test]
#[ignore = "waits 15 s for an agreed start time; .ci/suites/lab.sh runs it"]
fn load_host_runs_the_planners_and_endpoints_behind_proxies() {
    let mut run = HostsRun::start_with("", &["--paced-attachments"]);
    let (_, history) = run.wait_and_merge();
    assert!(history.contains("delivered"));
    for (host, planner) in (0..4).flat_map(|host| (0..3).map(move |planner| (host, planner))) {
        let ledger = format!("{}-host{host}/planner-{planner}/state/ledger.redb", run.start_time);
        assert_eq!(run.scenario.path().join(&ledger).exists(), host == 0, "{ledger}");
    }
}

/// Asserts that none of the 4 initial flows was requested before its share of the default lead time.
fn check_open_times(output_directory: &Path, start_time: u64) {
    const LEAD_MS: u64 = 10_000;
    const STEP_MS: usize = 1_800;
    let admissions = std::fs::read_to_string(output_directory.join("admissions.csv")).unwrap();
    let earliest_times_ms = (start_time * 1_000 - LEAD_MS..).step_by(STEP_MS);
    for (row, earliest_ms) in admissions.lines().skip(1).take(4).zip(earliest_times_ms) {
        let requested_ns: u64 = row.rsplit(',').nth(1).unwrap().parse().unwrap();
        assert!(requested_ns / 1_000_000 >= earliest_ms, "{row}");
    }
}
