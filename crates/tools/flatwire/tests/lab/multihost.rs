//! `lab bundle`, `lab host` and `lab merge`, with loopback addresses as the hosts.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, SystemTime};

use flatwire_lab::Namespace;
use serde_json::Value;
use tempfile::TempDir;

use crate::commands::{create_lab_command, read_safe_report};
use crate::load::write_loaded_scenario;
use crate::stalls::StallProbe;

const PREPARATION_TIME: Duration = Duration::from_secs(15);

/// A run on one load host and on relay hosts.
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
        Self::start_with(fault_rows, 3, &["--no-proxies"])
    }

    fn start_with(fault_rows: &str, relay_host_count: usize, bundle_arguments: &[&str]) -> Self {
        let scenario = write_loaded_scenario(fault_rows);
        let [hosts_file, bundle, results, merged] =
            ["hosts.csv", "bundle", "results", "merged"].map(|name| scenario.path().join(name));
        let prefix = format!("127.{}.{}", rand::random_range(240..=255), rand::random::<u8>());
        let relay_rows = (0..relay_host_count).map(|index| format!("{prefix}.{},\n", index + 2));
        let hosts = format!("address,role\n{prefix}.1,load\n{}", String::from_iter(relay_rows));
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
        run.children = (0..=relay_host_count).map(|index| run.start_host(index)).collect();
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
    let mut run = HostsRun::start_with("", 3, &[]);
    let (_, history) = run.wait_and_merge();
    assert!(history.contains("delivered"));
    for (host, planner) in (0..4).flat_map(|host| (0..3).map(move |planner| (host, planner))) {
        let ledger = format!("{}-host{host}/planner-{planner}/state/ledger.redb", run.start_time);
        assert_eq!(run.scenario.path().join(&ledger).exists(), host == 0, "{ledger}");
    }
}

#[test]
#[ignore = "waits 15 s for an agreed start time; .ci/suites/lab.sh runs it"]
fn host_with_every_relay_expects_no_local_leader_and_outlives_the_remote_endpoints() {
    let (report, history) = HostsRun::start_with("", 1, &[]).wait_and_merge();
    assert!(history.contains("delivered"));
    assert!(!report.to_string().contains("no planner leads"), "{}", report["run"]["checks"]);
}

#[test]
#[ignore = "needs root, and waits 15 s for an agreed start time; .ci/suites/lab.sh runs it"]
fn hosts_limit_their_lines_and_observe_the_far_ends() {
    let scenario = write_loaded_scenario("2,crash_relay,b2,");
    let get_path = |name| scenario.path().join(name);
    let hosts = [(); 2].map(|()| Namespace::create().unwrap());
    let pair = format!("link add line type veth peer name line netns {}\n", hosts[1].format_path());
    hosts[0].run_batch("ip", &pair).unwrap();
    for (index, host) in hosts.iter().enumerate() {
        let setup = "link set lo up\nlink set line up gso_max_segs 1\naddress add dev line";
        host.run_batch("ip", &format!("{setup} 10.0.0.{}/24\n", index + 1)).unwrap();
    }
    std::fs::write(get_path("hosts.csv"), "address\n10.0.0.1\n10.0.0.2\n").unwrap();
    let output = create_lab_command("bundle", scenario.path(), &get_path("bundle"))
        .args(["--observe=5", "--limit-line-rates", "--capture=0", "--hosts"])
        .arg(get_path("hosts.csv"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let start_time = SystemTime::now() + PREPARATION_TIME;
    let start_time_s = start_time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs();
    let stalls = StallProbe::start();
    let children = [0, 1].map(|index| {
        let mut command = create_lab_command("host", &get_path("bundle"), &get_path("results"));
        command
            .args([format!("--host=10.0.0.{}", index + 1), format!("--start-time={start_time_s}")])
            .args(["--launch-lead-time=12", "--share-cores", "--work-directory"])
            .arg(scenario.path());
        hosts[index].run_inside(|| Ok(command.spawn()?)).unwrap()
    });
    let show_classes = || {
        let run_tc =
            || Ok(Command::new("tc").args(["-s", "class", "show", "dev", "line"]).output()?);
        String::from_utf8(hosts[0].run_inside(run_tc).unwrap().stdout).unwrap()
    };
    std::thread::sleep(start_time.duration_since(SystemTime::now()).unwrap());
    let classes = show_classes();
    assert!(
        classes.matches("class htb").count() == 4 && !classes.contains("Sent 0 bytes"),
        "{classes}"
    );
    for mut child in children {
        assert!(child.wait().unwrap().success());
    }
    assert_eq!(show_classes(), "");

    let merge_results = || {
        let mut command = create_lab_command("merge", &get_path("bundle"), &get_path("merged"));
        command.arg(get_path("results")).output().unwrap()
    };
    let report = read_safe_report(&merge_results(), &get_path("merged"), &stalls);
    let detail = report["run"]["checks"][0]["detail"].as_str().unwrap();
    assert!(detail.starts_with("5 of 5 directions were captured"), "{detail}");
    let observer = std::fs::read(get_path("merged/observer.json")).unwrap();
    for (name, capture) in
        serde_json::from_slice::<Value>(&observer).unwrap()["captures"].as_object().unwrap()
    {
        assert!(
            !name.starts_with("b2__") && capture["total"]["cell_count"].as_u64() > Some(0),
            "{name}"
        );
        assert_eq!(
            [&capture["wrong_size_count"], &capture["foreign_packet_count"]],
            [0, 0],
            "{name}"
        );
    }
    std::fs::remove_file(get_path("results").join(format!("{start_time_s}-host0-0/evidence")))
        .unwrap();
    let report = read_safe_report(&merge_results(), &get_path("merged"), &stalls);
    assert_eq!(report["run"]["checks"][0]["has_passed"], false);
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
