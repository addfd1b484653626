//! `flatwire plan` and `flatwire bench capacity`.

use std::path::Path;
use std::process::Command;

/// Writes two two-hop paths from `a` to `b`, one of which has a T1 link, and `alarm_count` alarms.
fn write_inventory(directory: &Path, alarm_count: usize) {
    let alarms: String =
        (0..alarm_count).map(|index| format!("alarm{index},x,y,alarm,40,200,1,1\n")).collect();
    let flows = "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,\
                 peak_messages_per_second\ntrip,x,y,trip,40,100,3,10\nurgent,x,y,trip,2,100,1,1\n";
    let links = "a,b,latency_ms,capacity_bps,shared_risk_group\n\
                 a,m,1,1e8,\nm,b,1,1544000,\na,n,1,1e8,\nn,b,1,1e8,\n";
    for (name, text) in [
        ("sites.csv", "name,kind,x_km,y_km\nwest,control_center,0,0\neast,substation,9,0\n"),
        ("relays.csv", "name,site\na,west\nb,east\nm,east\nn,east\n"),
        ("links.csv", links),
        ("endpoints.csv", "name,home_relays\nx,a\ny,b\n"),
        ("flows.csv", &[flows, &alarms].concat()),
    ] {
        std::fs::write(directory.join(name), text).unwrap();
    }
}

/// Returns the standard output and standard error of a run that exits with `expected_code`.
fn run_flatwire(directory: &Path, arguments: &str, expected_code: i32) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flatwire"));
    let output = command.current_dir(directory).args(arguments.split(' ')).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    text
}

#[test]
fn plan_names_the_limiting_link_and_its_upgrade() {
    let directory = tempfile::tempdir().unwrap();
    write_inventory(directory.path(), 60);
    let summary = run_flatwire(directory.path(), "plan . --output-directory out", 0);
    assert!(summary.contains("would admit 61 of 62 flows"), "{summary}");
    let read = |name| std::fs::read_to_string(directory.path().join("out").join(name)).unwrap();
    assert_eq!(read("schedule.csv").lines().count(), 9);
    let admissions = read("admissions.csv");
    for expected in
        ["trip,admitted,,40000,full,", "least feasible deadline", "alarm59,refused,link m>b"]
    {
        assert!(admissions.contains(expected), "{admissions}");
    }
    let upgrades = read("upgrades.csv");
    assert!(upgrades.lines().count() == 2 && upgrades.contains("m,b,1544000,"), "{upgrades}");
}

#[test]
fn plan_from_a_previous_plan_keeps_its_circuits() {
    let directory = tempfile::tempdir().unwrap();
    write_inventory(directory.path(), 10);
    let read = |name: &str| std::fs::read_to_string(directory.path().join(name)).unwrap();
    let write_flows =
        |text: &str| std::fs::write(directory.path().join("flows.csv"), text).unwrap();
    let flows =
        read("flows.csv").replace('\n', ",yes,\n").replacen(",yes,", ",standing,protection", 1);
    write_flows(&flows);
    run_flatwire(directory.path(), "plan . --output-directory first", 0);
    write_flows(&(flows + "added,x,y,alarm,40,200,1,1,yes,none\n"));
    let summary =
        run_flatwire(directory.path(), "plan . --previous first --output-directory second", 0);
    assert!(
        summary.contains("alarm: 10 of 11 flows admitted with full protection, 1 on one route"),
        "{summary}"
    );
    let (first, second) = (read("first/circuits.csv"), read("second/circuits.csv"));
    let (added, kept): (Vec<_>, Vec<_>) = second.lines().partition(|row| row.starts_with("added,"));
    assert_eq!((added.len(), kept.len()), (1, 1 + 2 * 11));
    assert_eq!(kept, Vec::from_iter(first.lines()));
}

#[test]
fn dry_run_accounts_for_the_whole_bound_or_names_the_refusal() {
    let directory = tempfile::tempdir().unwrap();
    write_inventory(directory.path(), 0);
    let run = |arguments, code| {
        run_flatwire(directory.path(), &format!("plan . --dry-run {arguments}"), code)
    };
    let text = run("--flow trip", 0);
    let terms = text
        .lines()
        .filter(|line| !line.ends_with(" bound"))
        .filter_map(|line| line.split_once(" ms "));
    let sum_ms: f64 = terms.map(|(term_ms, _)| term_ms.trim().parse::<f64>().unwrap()).sum();
    assert!((sum_ms - 2.0 * 40.0).abs() < 0.02 && text.contains("m>b"), "{text}");
    assert!(run("--source y --destinations x", 0).contains("b>m"));
    assert!(run("--source y --destinations x --deadline-ms 5", 1).contains("least feasible"));
    assert!(run("--flow missing", 2).contains("flows.csv"));
}

#[test]
fn admitted_flows_lie_between_the_baselines_and_the_lp_bound() {
    let arguments = "bench capacity --json --relays 20 --grids 1 --cover-mbps 3";
    let report: serde_json::Value =
        serde_json::from_str(&run_flatwire(Path::new("."), arguments, 0)).unwrap();
    let get_ratio = |key| report[key].as_f64().unwrap();
    assert!(get_ratio("ratio_to_fifo") > 1.0 && get_ratio("ratio_to_wfq") > 1.0, "{report}");
    assert!(get_ratio("ratio_to_lp_bound") <= 1.0, "{report}");
    assert!(get_ratio("planned_ratio_to_lp_bound") <= 1.0, "{report}");
}

#[test]
fn comma_separated_shared_risk_groups_each_prevent_full_protection() {
    let directory = tempfile::tempdir().unwrap();
    write_inventory(directory.path(), 0);
    // The first link of one path has the list, and that of the other path has `group`.
    for (group, expected) in [("duct-1", "relay"), ("duct-2", "relay"), ("duct-3", "full")] {
        let links = format!(
            "a,b,latency_ms,capacity_bps,shared_risk_group\n\
             a,m,1,1e8,\"duct-1, duct-2\"\nm,b,1,1e8,\na,n,1,1e8,{group}\nn,b,1,1e8,\n"
        );
        std::fs::write(directory.path().join("links.csv"), links).unwrap();
        run_flatwire(directory.path(), "plan . --output-directory out", 0);
        let text = std::fs::read_to_string(directory.path().join("out/admissions.csv")).unwrap();
        assert!(text.contains(&format!("trip,admitted,,40000,{expected},")), "{group}: {text}");
    }
}
