//! Plants faults in a capture, the probes and the history, and expects the report to show them.

use std::collections::BTreeMap;

use flatwire_audit::capture::{Capture, Cell, Schedule, Window};
use flatwire_audit::history::{
    ClassReport, HistoryReport, Occurrences, RelayOutage, TrafficBin, ViolationKind,
};
use flatwire_leak::{LeakReport, LeakVerdict, run_leak_test};
use flatwire_scenario::generate::{GenerateOptions, generate_scenario};

use crate::captures::{LeakTestOptions, audit_capture_files, list_captures, read_schedules};
use crate::html::render_page;
use crate::{
    CoreProbe, LinkReport, ProbeResult, RelayTiming, Report, RunInfo, RunQueueWait, Verdict,
    Verdicts,
};

const MS: u64 = 1_000_000;
const SCHEDULE: Schedule = Schedule {
    cell_bytes: 512,
    period_ns: MS,
    cells_per_slot: 1,
    serialization_ns: 0,
    sender_address: None,
    inventory_address: None,
};

/// The index of a host, a core, and the start and end of its stall in milliseconds.
type Stall = (usize, usize, u64, u64);

fn audit_link(
    get_time_ms: impl Fn(u64) -> Option<u64>,
    stalls: &[Stall],
    outages: &[RelayOutage],
) -> LinkReport {
    audit_link_with_waits(get_time_ms, stalls, outages, Vec::new())
}

/// Audits 10 s of the link from relay `a`, which runs on cores 0 and 1 of host 0.
fn audit_link_with_waits(
    get_time_ms: impl Fn(u64) -> Option<u64>,
    stalls: &[Stall],
    outages: &[RelayOutage],
    run_queue_waits: Vec<RunQueueWait>,
) -> LinkReport {
    let create_cell = |cell_index| {
        let time_ns = get_time_ms(cell_index)? * MS;
        Some(Cell { time_ns, cell_index, size_bytes: 512, ..Cell::default() })
    };
    let cells = (0..10_000).filter_map(create_cell).collect();
    let core_probes = stalls.iter().map(|&(host_index, core, start_ms, end_ms)| {
        let stalls = Vec::from_iter(std::iter::once(start_ms * MS..end_ms * MS));
        CoreProbe { host_index, core, result: ProbeResult { stalls, ..ProbeResult::default() } }
    });
    let relay = RelayTiming {
        name: "a".to_owned(),
        cores: vec![0, 1],
        run_queue_waits,
        ..RelayTiming::default()
    };
    let run = RunInfo {
        core_probes: core_probes.collect(),
        relay_timings: vec![relay],
        ..RunInfo::default()
    };
    let windows = [Window { start_ns: 0, end_ns: 10_000 * MS, is_storm: true }];
    let capture = Capture { cells, ..Capture::default() };
    LinkReport::new("a__b", &capture, &SCHEDULE, &windows, outages, &run)
}

#[test]
fn late_cells_need_a_simultaneous_stall_of_one_core_of_the_sender() {
    let get_time_ms = |index| Some(if (100..105).contains(&index) { 105 } else { index });
    for (stalls, expected_count) in [
        (&[(0, 1, 100, 105)][..], 0),
        (&[(0, 2, 100, 105)], 4),
        (&[(1, 0, 100, 105)], 4),
        (&[(0, 0, 200, 300)], 4),
        (&[(0, 0, 100, 102), (0, 1, 102, 104)], 3),
    ] {
        let link = audit_link(get_time_ms, stalls, &[]);
        let expected = if expected_count == 0 { Verdict::HostLimited } else { Verdict::Violated };
        let actual = (link.get_verdict(), link.stalls.unexplained_cell_count);
        assert_eq!(actual, (expected, expected_count), "{stalls:?}");
    }
}

#[test]
fn run_queue_wait_excuses_only_its_own_duration_outside_the_stall_of_a_core() {
    let get_time_ms = |index| Some(if (100..105).contains(&index) { 105 } else { index });
    for (stall_ms, wait_interval_ms, wait_ms, expected) in [
        (0..0, 99..106, 5, Verdict::NotChecked),
        (0..0, 99..106, 1, Verdict::Violated),
        (0..0, 90..99, 8, Verdict::Violated),
        (0..0, 105..120, 14, Verdict::Violated),
        (100..103, 102..106, 2, Verdict::NotChecked),
        (100..105, 102..106, 2, Verdict::HostLimited),
        (100..103, 100..103, 3, Verdict::Violated),
    ] {
        let wait = RunQueueWait {
            interval_ns: wait_interval_ms.start * MS..wait_interval_ms.end * MS,
            duration_ns: wait_ms * MS,
            own_cpu_ns: wait_ms * MS,
        };
        let stalls = [(0, 0, stall_ms.start, stall_ms.end)];
        let link = audit_link_with_waits(get_time_ms, &stalls, &[], vec![wait.clone()]);
        assert_eq!(link.get_verdict(), expected, "{stall_ms:?}, {wait:?}");
    }
}

#[test]
fn wait_is_the_hosts_only_beyond_the_cpu_time_of_the_relays_other_threads() {
    let get_time_ms = |index| Some(if (100..105).contains(&index) { 105 } else { index });
    for (own_cpu_ns, expected) in [(MS / 2, Verdict::HostLimited), (MS, Verdict::NotChecked)] {
        let wait = RunQueueWait { interval_ns: 99 * MS..106 * MS, duration_ns: 5 * MS, own_cpu_ns };
        let link = audit_link_with_waits(get_time_ms, &[], &[], vec![wait]);
        assert_eq!(link.get_verdict(), expected, "own_cpu_ns = {own_cpu_ns}");
    }
}

#[test]
fn stall_before_the_due_time_counts_only_if_it_delayed_the_previous_cell() {
    let delay_one = |index| Some(if (100..102).contains(&index) { 102 } else { index });
    assert_eq!(audit_link(delay_one, &[(0, 0, 98, 100)], &[]).get_verdict(), Verdict::Violated);
    let delay_two = |index| {
        Some(if index == 98 {
            99
        } else if (99..101).contains(&index) {
            101
        } else {
            index
        })
    };
    assert_eq!(audit_link(delay_two, &[(0, 0, 97, 100)], &[]).get_verdict(), Verdict::HostLimited);
}

#[test]
fn stall_explains_neither_a_lasting_delay_nor_a_second_one() {
    // The stall ends at 110 ms. Each case gives the delay of the cells from then on.
    type GetDelay = fn(u64) -> u64;
    let cases: [(GetDelay, _); 3] = [
        (|_| 0, Verdict::HostLimited),
        (|index| 400_u64.saturating_sub(index).min(2), Verdict::Violated),
        (|index| [1, 1, 3, 2, 1].get(index as usize - 110).map_or(0, |&ms| ms), Verdict::Violated),
    ];
    for (get_delay_ms, expected) in cases {
        let get_time_ms = |index| match index {
            0..100 => Some(index),
            100..110 => Some(110),
            _ => Some(index + get_delay_ms(index)),
        };
        assert_eq!(audit_link(get_time_ms, &[(0, 0, 99, 110)], &[]).get_verdict(), expected);
    }
}

#[test]
fn punctual_cells_are_not_early_if_waits_explain_the_late_majority() {
    let get_time_ms = |index: u64| Some(index.next_multiple_of(5));
    let create_wait = |index: u64| RunQueueWait {
        interval_ns: (5 * index + 1) * MS..(5 * index + 5) * MS,
        duration_ns: 4 * MS,
        own_cpu_ns: 0,
    };
    for (wait_count, is_explained) in [(2_000, true), (1_999, false), (0, false)] {
        let waits = (0..wait_count).map(create_wait).collect();
        let link = audit_link_with_waits(get_time_ms, &[], &[], waits);
        assert_eq!(link.stalls.unexplained_cell_count == 0, is_explained, "{wait_count} waits");
    }
}

#[test]
fn early_cells_are_never_excused() {
    let get_time_ms = |index| Some(if (100..103).contains(&index) { 100 } else { index });
    let link = audit_link(get_time_ms, &[(0, 0, 0, 10_000)], &[]);
    assert_eq!((link.get_verdict(), link.stalls.unexplained_cell_count), (Verdict::Violated, 1));
}

#[test]
fn skipped_slots_need_a_stall_and_never_excuse_the_rate() {
    for (skipped_ms, has_stall, expected) in [
        (100..100, false, Verdict::Held),
        (100..101, false, Verdict::Violated),
        (100..150, false, Verdict::Violated),
        (100..150, true, Verdict::HostLimited),
        (100..600, true, Verdict::Violated),
        (9_950..10_000, false, Verdict::Violated),
    ] {
        let stall = has_stall.then_some((0, 0, skipped_ms.start, skipped_ms.end));
        let get_time_ms = |index| (!skipped_ms.contains(&index)).then_some(index);
        let verdict = audit_link(get_time_ms, stall.as_slice(), &[]).get_verdict();
        assert_eq!(verdict, expected, "{skipped_ms:?}, has_stall {has_stall}");
    }
}

#[test]
fn stall_that_ends_before_a_skipped_slot_does_not_excuse_it() {
    let get_time_ms = |index| (index != 100).then_some(index);
    for (start_ms, expected) in [(99, Verdict::Violated), (100, Verdict::HostLimited)] {
        let stalls = [(0, 0, start_ms, start_ms + 1)];
        assert_eq!(audit_link(get_time_ms, &stalls, &[]).get_verdict(), expected, "{start_ms}");
    }
}

#[test]
fn only_an_outage_of_the_sender_excuses_its_silence() {
    for (relay, expected) in [("a", Verdict::Held), ("b", Verdict::Violated)] {
        let outage = RelayOutage { relay: relay.to_owned(), time_ns: 99 * MS..590 * MS };
        let get_time_ms = |index| (!(100..600).contains(&index)).then_some(index);
        assert_eq!(audit_link(get_time_ms, &[], &[outage]).get_verdict(), expected);
    }
}

#[test]
fn catch_up_takes_no_longer_than_its_line_requires() {
    // The sender resumes 50 ms late, and then sends a slot every `interval_us`.
    for (serialization_us, interval_us, expected) in [
        (0, 700, Verdict::Held),
        (0, 800, Verdict::Violated),
        (750, 800, Verdict::Violated),
        (800, 800, Verdict::Held),
        // This takes 450 ms, so the sender had to skip slots.
        (900, 900, Verdict::Violated),
    ] {
        let create_cell = |cell_index: u64| {
            let release_ns = cell_index
                .checked_sub(550)
                .map_or(0, |count| 600 * MS + count * interval_us * 1_000);
            Cell {
                time_ns: release_ns.max(cell_index * MS),
                cell_index,
                size_bytes: 512,
                ..Cell::default()
            }
        };
        let cells = (0..100).chain(550..10_000).map(create_cell).collect();
        let link = LinkReport::new(
            "a__b",
            &Capture { cells, ..Capture::default() },
            &Schedule { serialization_ns: serialization_us * 1_000, ..SCHEDULE },
            &[Window { start_ns: 0, end_ns: 10_000 * MS, is_storm: true }],
            &[RelayOutage { relay: "a".to_owned(), time_ns: 99 * MS..599 * MS }],
            &RunInfo::default(),
        );
        assert_eq!(
            link.get_verdict(),
            expected,
            "serialization_us = {serialization_us}, interval_us = {interval_us}"
        );
    }
}

#[test]
fn catch_up_belongs_to_the_pause_that_caused_it() {
    // Slots 550 to 599 are 50 ms old at most, and leave at twice the scheduled rate.
    let get_time_ms = |index: u64| match index {
        100..550 => None,
        550..650 => Some(600 + (index - 550) / 2),
        _ => Some(index),
    };
    let outages = [RelayOutage { relay: "a".to_owned(), time_ns: 99 * MS..599 * MS }];
    assert_eq!(audit_link(get_time_ms, &[], &outages).get_verdict(), Verdict::Held);
    let delay_later_cell =
        |index| if (700..703).contains(&index) { Some(703) } else { get_time_ms(index) };
    assert_eq!(audit_link(delay_later_cell, &[], &outages).get_verdict(), Verdict::Violated);
    // A lateness of 3 ms takes at most 7 ms to catch up, not 150 ms.
    let delay_catch_up = |index: u64| match index {
        100..597 => None,
        597..750 => Some((index + 3).min(750)),
        _ => Some(index),
    };
    assert_eq!(audit_link(delay_catch_up, &[], &outages).get_verdict(), Verdict::Violated);
}

#[test]
fn promises_without_evidence_are_not_checked() {
    use Verdict::{Held, NotChecked};
    for (admitted_flow_count, offered_count, has_planner_fault, expected) in [
        (0, 0, true, [NotChecked, NotChecked, NotChecked]),
        (1, 0, false, [Held, NotChecked, NotChecked]),
        (1, 1, true, [Held, Held, Held]),
    ] {
        let trips = ClassReport { admitted_flow_count, offered_count, ..ClassReport::default() };
        let classes = [("trip".to_owned(), trips)].into();
        let history = HistoryReport { classes, has_planner_fault, ..HistoryReport::default() };
        let verdicts = Verdicts::new(&history, &BTreeMap::new(), false);
        assert_eq!([verdicts.p2, verdicts.p3, verdicts.p4], expected);
    }
}

#[test]
fn corrupted_or_rejected_trips_open_the_report() {
    let mut corrupted = create_report(0, false);
    let occurrences = Occurrences { count: 7, examples: Vec::new() };
    corrupted.history.violations.0.insert(ViolationKind::Corruption, occurrences);
    let mut rejected = create_report(0, false);
    rejected.history.classes.get_mut("trip").unwrap().failed_nonconforming_count = 9;
    for (report, expected) in [(corrupted, "7 messages were corrupted"), (rejected, "9 of 2588")] {
        let [(verdict, sentence), _] = report.create_headline();
        assert!(verdict == Verdict::Violated && sentence.starts_with(expected), "{sentence}");
    }
}

#[test]
fn missed_alarms_prevent_green() {
    let mut report = create_report(0, false);
    let alarms = ClassReport { conforming_count: 90, missed_count: 4, ..ClassReport::default() };
    report.history.classes.insert("alarm".to_owned(), alarms);
    let options = GenerateOptions { relay_count: 6, duration_s: 1.0, ..Default::default() };
    let page = render_page(&generate_scenario(&options).unwrap(), &report).unwrap();
    for expected in [
        r#"<p class="headline violated">No trip was missed"#,
        "4 of 90 alarm messages were missed.",
        "The missed messages violate no promise",
        r#"class="verdicts missed-trips""#,
    ] {
        assert!(page.contains(expected), "{expected}");
    }
}

#[test]
fn refused_flows_and_lost_protection_follow_the_headline() {
    let mut report = create_report(0, false);
    let class = ClassReport {
        flow_count: 100,
        refused_flow_count: 45,
        fully_protected_flow_count: 50,
        lost_protection_flow_count: 7,
        permanently_lost_protection_flow_count: 2,
        ..ClassReport::default()
    };
    report.history.classes = [("trip".to_owned(), class)].into();
    let expected = "Refused flows: 45 of 100, with 45 trip flows among them. \
        Flows that lost their full protection: 7 of 50, of which 2 did not regain it.";
    assert!(report.explain_verdicts().iter().any(|(_, text)| text == expected), "{report}");
}

#[test]
fn longest_of_several_bounds_is_not_shown_as_the_bound() {
    let mut report = create_report(0, false);
    let trips = report.history.classes.get_mut("trip").unwrap();
    (trips.min_bound_ns, trips.max_bound_ns) = (40 * MS, 400 * MS);
    assert!(report.to_string().contains("each flow's bound, 40.00 ms to 400.00 ms"), "{report}");
}

fn create_report(missed_count: u64, shares_cores: bool) -> Report {
    let trips = ClassReport {
        offered_count: 2_588,
        conforming_count: 2_588,
        missed_count,
        ..ClassReport::default()
    };
    let history = HistoryReport {
        classes: [("trip".to_owned(), trips)].into(),
        bin_ns: 100 * MS,
        traffic: vec![TrafficBin { missed_trip_count: missed_count, ..TrafficBin::default() }],
        ..HistoryReport::default()
    };
    let captures = BTreeMap::from([("a__b".to_owned(), audit_link(Some, &[], &[]))]);
    Report {
        verdicts: Verdicts::new(&history, &captures, false),
        relay_count: 6,
        endpoint_count: 6,
        history,
        captures,
        leak_test: None,
        leak_blocks: Vec::new(),
        shares_cores,
        run: RunInfo::default(),
    }
}

#[test]
fn missed_trips_open_the_report_and_appear_in_the_plot_although_no_promise_was_violated() {
    let options = GenerateOptions { relay_count: 6, duration_s: 1.0, ..Default::default() };
    let scenario = generate_scenario(&options).unwrap();
    let [clean_page, page] =
        [0, 1_100].map(|count| render_page(&scenario, &create_report(count, false)).unwrap());
    let report = create_report(1_100, false);
    assert!(report.has_passed());
    assert!(report.to_string().starts_with("1100 of 2588 trips were missed.\n"), "{report}");
    assert!(page.contains(r#"<body><p class="headline violated">1100 of 2588 trips were missed."#));
    assert!(page.contains(r#"class="verdicts missed-trips""#));
    assert!(clean_page.contains(r#"<body><p class="headline held">No trip was missed"#));
    let count_latency_markers = |page: &str| {
        let plot = page.split_once("Slowest delivered").unwrap().1.split_once("</svg>").unwrap().0;
        plot.matches("#C42B2B").count()
    };
    assert!(count_latency_markers(&page) > count_latency_markers(&clean_page));
}

#[test]
fn headline_is_not_green_above_a_violated_promise_and_explains_it() {
    let options = GenerateOptions { relay_count: 6, duration_s: 1.0, ..Default::default() };
    let scenario = generate_scenario(&options).unwrap();
    let get_time_ms = |index| Some(if (100..105).contains(&index) { 105 } else { index });
    for (stalls, is_green, expected) in [
        (&[(0, 0, 100, 105)][..], true, "Each time, the host had kept the sender from running"),
        (&[], false, "No stall of the host accounts for 4 of them."),
    ] {
        let mut report = create_report(0, false);
        report.captures.insert("a__b".to_owned(), audit_link(get_time_ms, stalls, &[]));
        report.verdicts = Verdicts::new(&report.history, &report.captures, false);
        let page = render_page(&scenario, &report).unwrap();
        let opening = page.split_once("<body>").unwrap().1.split_once("<h1>").unwrap().0;
        assert_eq!(opening.contains("headline held"), is_green, "{opening}");
        assert_eq!(opening.contains("The run failed: it violated &quot;P1"), !is_green);
        assert!(opening.contains("4 of 10000 captured cells") && opening.contains(expected));
        assert!(report.to_string().contains(expected));
    }
}

#[test]
fn only_the_blocks_of_a_leak_test_with_a_verdict_are_shaded_as_tested() {
    let options = GenerateOptions {
        relay_count: 6,
        duration_s: 1.0,
        leak_block_count: 6,
        ..Default::default()
    };
    let scenario = generate_scenario(&options).unwrap();
    for (verdict, shares_cores, expected) in [
        (LeakVerdict::NoLeakFound, false, [3, 3, 1]),
        (LeakVerdict::Leak, true, [3, 3, 1]),
        (LeakVerdict::NoLeakFound, true, [0, 0, 4]),
        (LeakVerdict::InsufficientData, false, [0, 0, 4]),
    ] {
        let report = Report {
            leak_test: Some(LeakReport { verdict, ..run_leak_test(&[], &[]) }),
            leak_blocks: scenario.manifest.leak_blocks.clone(),
            ..create_report(0, shares_cores)
        };
        let page = render_page(&scenario, &report).unwrap();
        let plot = page.split_once("<svg").unwrap().1.split_once("</svg>").unwrap().0;
        let counts = ["#FFDD96", "#E2EEFC", "#E0E0E0"].map(|color| plot.matches(color).count());
        assert_eq!(counts, expected, "{verdict:?}, shares_cores {shares_cores}");
        assert_eq!(page.contains("Storm in the leak test"), expected[0] > 0);
    }
}

#[test]
fn untested_leaks_are_reported_with_their_cause() {
    for (shares_cores, expected) in [(false, "too little data"), (true, "had to share cores")] {
        let [_, (verdict, sentence)] = create_report(0, shares_cores).create_headline();
        assert_eq!(verdict, Verdict::NotChecked);
        assert!(sentence.contains("was not tested") && sentence.contains(expected), "{sentence}");
    }
}

#[test]
fn headline_states_the_leak_test_at_the_far_ends() {
    for (has_passed, expected) in [(true, "No test could tell"), (false, "saw the storm")] {
        let mut report = create_report(0, false);
        report.captures.clear();
        let name = crate::FAR_END_LEAK_CHECK.to_owned();
        report.run.checks.push(crate::Check { name, has_passed, detail: String::new() });
        let [_, (_, sentence)] = report.create_headline();
        assert!(sentence.contains(expected) && sentence.contains("far ends"), "{sentence}");
    }
}

/// Returns a raw-IP capture of 1 s of [`SCHEDULE`], from 10.0.0.2:7 to 10.0.0.1:7.
fn create_pcap() -> Vec<u8> {
    create_pcap_with_port(7)
}

fn create_pcap_with_port(port: u16) -> Vec<u8> {
    let mut bytes = [0xa1b2_c3d4_u32, 0x4_0002, 0, 0, 36, 101].map(u32::to_le_bytes).concat();
    for index in 0..1_000 {
        bytes.extend([1, 1_000 * index, 36, 540].map(u32::to_le_bytes).concat());
        bytes.extend([0x45, 0, 2, 28, 0, 0, 0, 0, 64, 17, 0, 0, 10, 0, 0, 2, 10, 0, 0, 1]);
        bytes.extend([port, port, 520, 0].map(u16::to_be_bytes).concat());
        bytes.extend(u64::from(index).to_be_bytes());
    }
    bytes
}

#[test]
fn capture_of_only_the_opposite_direction_shows_a_silent_sender() {
    let directory = tempfile::tempdir().unwrap();
    let schedule_file = directory.path().join("schedule.csv");
    let rows = "a,b,cell_bytes,period_us,cells_per_slot,sender_address\na,b,512,1000,1,10.0.0.1:7\nb,a,512,1000,1,10.0.0.2:7\n";
    std::fs::write(&schedule_file, rows).unwrap();
    std::fs::write(directory.path().join("line_rates.csv"), "a,b,capacity_bps\na,b,8000000\n")
        .unwrap();
    let schedules = read_schedules(&schedule_file).unwrap();
    assert!((512_000..600_000).contains(&schedules["a__b"].serialization_ns));
    for (name, expected) in [("b__a.pcap", true), ("a__b.pcap", false)] {
        let paths = [directory.path().join(name)];
        std::fs::write(&paths[0], create_pcap()).unwrap();
        let options = LeakTestOptions { measures_sensitivity: false, line_rate_bps: None };
        let audit = audit_capture_files(&paths, &schedules, &[], options).unwrap();
        assert!(audit.captures["b__a"].has_passed());
        assert_eq!(audit.has_passed(), expected, "{audit}");
        let mut other_schedules = schedules.clone();
        other_schedules.values_mut().for_each(|row| row.sender_address = "10.1.0.1:7".parse().ok());
        assert!(audit_capture_files(&paths, &other_schedules, &[], options).is_err());
    }
}

#[test]
fn inventory_or_the_opposite_file_shows_a_silent_sender() {
    let directory = tempfile::tempdir().unwrap();
    let schedule_file = directory.path().join("schedule.csv");
    let rows = "a,b,cell_bytes,period_us,cells_per_slot\na,b,512,1000,1\nb,a,512,1000,1\n";
    std::fs::write(&schedule_file, rows).unwrap();
    let paths = ["a__b.pcap", "b__a.pcap"].map(|name| directory.path().join(name));
    paths.iter().for_each(|path| std::fs::write(path, create_pcap_with_port(7_460)).unwrap());
    let audit_files = |paths: &[_]| {
        let options = LeakTestOptions { measures_sensitivity: false, line_rate_bps: None };
        audit_capture_files(paths, &read_schedules(&schedule_file).unwrap(), &[], options)
            .map(|audit| audit.has_passed())
    };
    assert!(audit_files(&paths).unwrap_err().to_string().contains("only cells from 10.0.0.2:7460"));
    // The last row's addresses are translated before the capture point, so both files are refused.
    for (addresses, expected) in [
        ("10.0.0.1:7460,10.0.0.2:7460", [Some(false), Some(true)]),
        ("10.0.0.1,10.0.0.2", [Some(false), Some(true)]),
        ("10.1.0.1:7,10.1.0.2:7", [None; 2]),
    ] {
        let rows = format!("a,b,a_address,b_address\na,b,{addresses}\n");
        std::fs::write(directory.path().join("links.csv"), rows).unwrap();
        assert_eq!([0, 1].map(|index| audit_files(&paths[index..=index]).ok()), expected);
    }
}

#[test]
fn single_direction_without_a_sender_address_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [directory.path().join("a__b.pcap")];
    std::fs::write(&paths[0], create_pcap()).unwrap();
    let schedules = ["a__b", "b__a"].map(|name| (name.to_owned(), SCHEDULE)).into();
    let options = LeakTestOptions { measures_sensitivity: false, line_rate_bps: None };
    let error = audit_capture_files(&paths, &schedules, &[], options).unwrap_err();
    assert!(error.cause.contains("only cells from 10.0.0.2:7, and no sender_address"), "{error}");
}

#[test]
fn rotated_or_compressed_capture_is_refused() {
    for (name, expected) in [
        ("a__b.PCAPNG", Some(1)),
        ("a__b.pcap.txt", Some(0)),
        ("a__b.pcap1", None),
        ("a__b.pcap.gz", None),
    ] {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(name), []).unwrap();
        assert_eq!(
            list_captures(directory.path()).ok().map(|paths| paths.len()),
            expected,
            "{name}"
        );
    }
}
