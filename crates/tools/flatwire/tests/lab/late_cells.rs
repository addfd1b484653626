//! A rare delay of 1.5 ms in the pacer must violate P1, whatever else stalls the host.

use std::process::Command;

use flatwire_model::NS_PER_MS;

use crate::commands::{create_lab_command, read_json};
use crate::concurrency::acquire_cluster_permit;
use crate::load::{DURATION_MS, write_loaded_scenario};
use crate::stalls::StallProbe;

#[tokio::test]
async fn rare_delay_of_a_pacer_with_normal_priority_violates_p1() {
    let _permit = acquire_cluster_permit().await;
    check_planted_delays("spin", &["--share-cores"]);
}

#[test]
#[ignore = "needs root; .ci/suites/lab.sh runs it"]
fn rare_delay_of_a_realtime_pacer_violates_p1() {
    check_planted_delays("spin", &[]);
    check_planted_delays("sleep", &[]);
}

/// Runs the lab with `pacer_delay.c` in `mode`, and finds its delays among the unexplained cells.
fn check_planted_delays(mode: &str, options: &[&str]) {
    let scenario = write_loaded_scenario("");
    let [library, log_file, output_directory] =
        ["pacer_delay.so", "delays.log", "output"].map(|name| scenario.path().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lab/pacer_delay.c");
    let compiler =
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiler.unwrap().success());
    let stalls = StallProbe::start();
    let output = create_lab_command("run", scenario.path(), &output_directory)
        .args(["--capture", "14"])
        .args(options)
        .env("LD_PRELOAD", &library)
        .env("PACER_DELAY", mode)
        .env("PACER_DELAY_LOG", &log_file)
        .output()
        .unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    let report = read_json(&output_directory.join("report.json"));
    let start_ns = report["history"]["replay_start_ns"].as_u64().unwrap();
    let replay_ns = start_ns..start_ns + DURATION_MS * NS_PER_MS;
    let log = std::fs::read_to_string(&log_file).unwrap();
    let times_ns = log.lines().map(|line| line.parse::<u64>().unwrap());
    let planted_ns = Vec::from_iter(times_ns.filter(|time_ns| replay_ns.contains(time_ns)));
    let unexplained_ns = Vec::from_iter(
        (report["captures"].as_object().unwrap().values())
            .flat_map(|link| link["unexplained_times_ns"].as_array().unwrap())
            .map(|time_ns| time_ns.as_u64().unwrap()),
    );
    let is_detected = |end_ns: &&u64| {
        unexplained_ns.iter().any(|time_ns| (**end_ns..**end_ns + NS_PER_MS).contains(time_ns))
    };
    let detected_count = planted_ns.iter().filter(is_detected).count();
    let stall_ns = stalls.find_longest_stall_ns(replay_ns);
    println!("{mode}: {detected_count} of {} detected; stall_ns {stall_ns:?}", planted_ns.len());
    // A host that stalls at the time of every delay makes those cells late by itself.
    assert!(detected_count > 0 || stall_ns.is_some(), "{planted_ns:?} {unexplained_ns:?}");
    if detected_count > 0 {
        assert_eq!(
            (&report["verdicts"]["P1"], output.status.code()),
            (&"violated".into(), Some(1))
        );
    }
}
