//! `lab bundle`, `lab host` and `lab merge`, with loopback addresses as the hosts.

use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use crate::commands::{create_lab_command, read_safe_report};
use crate::load::write_loaded_scenario;

const PREPARATION_TIME: Duration = Duration::from_secs(15);

#[test]
#[ignore = "waits 15 s for an agreed start time; .ci/suites/lab.sh runs it"]
fn merged_history_is_safe_and_shows_the_restart_of_a_host() {
    let scenario = write_loaded_scenario("2,crash_relay,b2,");
    let [hosts_file, bundle, results, merged] =
        ["hosts.csv", "bundle", "results", "merged"].map(|name| scenario.path().join(name));
    let prefix = format!("127.255.{}", rand::random::<u8>());
    let hosts = format!("address,role\n{prefix}.1,load\n{prefix}.2,\n{prefix}.3,\n{prefix}.4,\n");
    std::fs::write(&hosts_file, hosts).unwrap();
    let output = create_lab_command("bundle", scenario.path(), &bundle)
        .arg("--hosts")
        .arg(hosts_file)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");

    let start_time = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + PREPARATION_TIME).as_secs();
    let start_host = |index: usize| {
        let mut command = create_lab_command("host", &bundle, &results);
        command
            .arg(format!("--host={prefix}.{}", index + 1))
            .arg(format!("--start-time={start_time}"));
        command
            .args(["--share-cores", "--work-directory"])
            .arg(scenario.path())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let mut children = Vec::from_iter((0..4).map(start_host));
    let status_file =
        scenario.path().join(format!("{start_time}-host2/planner-1/state/status.json"));
    while !std::fs::read_to_string(&status_file).is_ok_and(|status| status.contains("true")) {
        assert!(
            children[2].try_wait().unwrap().is_none(),
            "host 2 ended before its planner joined"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
    children[2].kill().and_then(|()| children[2].wait()).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    children[2] = start_host(2);
    for output in children.into_iter().map(|child| child.wait_with_output().unwrap()) {
        assert!(output.status.success(), "{output:?}");
    }

    let output = create_lab_command("merge", &bundle, &merged).arg(results).output().unwrap();
    let report = read_safe_report(&output, &merged);
    assert_eq!(report["run"]["processes"].as_array().unwrap().len(), 9);
    check_open_times(&merged, start_time);
    let history = std::fs::read_to_string(merged.join("history.csv")).unwrap();
    for detail in ["crash_relay a1", "restart_planner s1", "crash_relay b2"] {
        assert_eq!(history.matches(detail).count(), 1, "{detail}");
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
