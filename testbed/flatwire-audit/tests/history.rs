//! Plants one fault at a time in a correct history and expects exactly the matching violations.

use flatwire_audit::history::ViolationKind::*;
use flatwire_audit::history::*;

const MS: u64 = 1_000_000;
const START_NS: u64 = 50_000 * MS;
const PATHS: &str = "a>b>d|a>c>d";

/// One protected trip flow over a diamond, with a message every 2 s.
struct Run {
    scenario: Scenario,
    admissions: Vec<Admission<'static>>,
    rows: Vec<Row<&'static str>>,
}

fn create_scenario() -> Scenario {
    let create_link =
        |relays| Link { relays, latency_ns: MS, shared_risk_groups: Vec::new(), loss_rate: 0.0 };
    Scenario {
        relays: ["a", "b", "c", "d"]
            .map(|name| Relay { name: name.into(), site: name.into() })
            .into(),
        links: [[0, 1], [1, 3], [0, 2], [2, 3]].map(create_link).into(),
        endpoints: [("source", 0), ("sink", 3)]
            .map(|(name, relay)| Endpoint { name: name.into(), home_relays: vec![relay] })
            .into(),
        planners: ["x", "y", "z"].map(String::from).into(),
        flows: vec![Flow {
            name: "f".into(),
            source: 0,
            destinations: vec![1],
            class: "trip".into(),
            deadline_ns: 40 * MS,
            max_message_bytes: 100,
            burst_messages: 2,
            message_interval_ns: 100 * MS,
            protection: Protection::Full,
            open_time_ns: 0,
            close_time_ns: None,
            is_standing: false,
        }],
        messages: (1..=4)
            .map(|index| Message { time_ns: index * 2_000 * MS, flow_index: 0, size_bytes: 100 })
            .collect(),
        ..Scenario::default()
    }
}

fn create_row(
    time_ms: u64,
    event: Event,
    message_index: Option<u64>,
    detail: &'static str,
) -> Row<&'static str> {
    let time_ns = START_NS + time_ms * MS;
    Row { time_ns, event, flow: "f", message_index, endpoint: "sink", crc32: Some(7), detail }
}

fn create_grant(bound_ms: u64, protection: Protection, paths: &str) -> Decision<'_> {
    Decision::Admitted { bound_ns: bound_ms * MS, protection, paths }
}

impl Run {
    fn new() -> Self {
        let events = [
            (0, Event::Offered),
            (1, Event::Accepted),
            (5, Event::Delivered),
            (20, Event::Confirmed),
        ];
        let rows = (0..4).flat_map(|index| {
            events.map(|(delay_ms, event)| {
                create_row((index + 1) * 2_000 + delay_ms, event, Some(index), "")
            })
        });
        let decision = create_grant(40, Protection::Full, PATHS);
        let admission = Admission {
            flow: "f",
            decision,
            requested_ns: START_NS + MS,
            decided_ns: START_NS + 9 * MS,
        };
        Self { scenario: create_scenario(), admissions: vec![admission], rows: rows.collect() }
    }

    fn get_row(&mut self, message_index: u64, event: Event) -> &mut Row<&'static str> {
        let mut rows = self.rows.iter_mut();
        rows.find(|row| row.message_index == Some(message_index) && row.event == event).unwrap()
    }

    fn remove_row(&mut self, message_index: u64, event: Event) {
        self.rows.retain(|row| row.message_index != Some(message_index) || row.event != event);
    }

    fn fail_message(&mut self, message_index: u64) {
        self.remove_row(message_index, Event::Delivered);
        self.get_row(message_index, Event::Confirmed).event = Event::Failed;
    }

    fn reject_message(&mut self, message_index: u64) {
        self.remove_row(message_index, Event::Delivered);
        self.remove_row(message_index, Event::Confirmed);
        self.get_row(message_index, Event::Accepted).event = Event::Rejected;
    }

    fn add_event(&mut self, time_ms: u64, event: Event, detail: &'static str) {
        self.rows.push(create_row(time_ms, event, None, detail));
    }

    fn audit_history(&self) -> HistoryReport {
        let mut auditor = HistoryAuditor::new(&self.scenario, 0);
        self.admissions.iter().for_each(|row| auditor.add_admission(row).unwrap());
        self.rows.iter().for_each(|row| auditor.add_row(row).unwrap());
        auditor.finish()
    }
}

#[track_caller]
fn assert_violations(
    expected: &[ViolationKind],
    plant_fault: impl FnOnce(&mut Run),
) -> ClassReport {
    let mut run = Run::new();
    plant_fault(&mut run);
    let report = run.audit_history();
    assert_eq!(Vec::from_iter(report.violations.0.keys().copied()), expected, "{report}");
    report.get_class("trip")
}

#[test]
fn correct_history_passes() {
    let trips = assert_violations(&[], |_| {});
    assert_eq!((trips.conforming_count, trips.owed_count, trips.missed_count), (4, 4, 0));
    assert_eq!(trips.latency.max_ns, 5 * MS);
}

#[test]
fn only_the_crash_of_every_home_counts_a_miss_as_homeless_and_excludes_a_down_flow() {
    for (fault, expected) in [("crash_relay d", (1, 0)), ("crash_relay b", (0, 1))] {
        let mut run = Run::new();
        run.fail_message(0);
        run.add_event(7_000, Event::Fault, fault);
        run.add_event(7_100, Event::Down, "");
        run.fail_message(3);
        let trips = run.audit_history().get_class("trip");
        assert_eq!((trips.missed_without_home_count, trips.down_flow_count), expected, "{fault}");
        assert_eq!((trips.missed_count, trips.eight_hop_conforming_count), (2, 0));
    }
}

#[test]
fn weaker_grants_are_detected() {
    for (expected, decision) in [
        (BoundAboveDeadline, create_grant(41, Protection::Full, PATHS)),
        (WeakerProtection, create_grant(40, Protection::Relay, PATHS)),
        (InvalidPath, create_grant(40, Protection::Full, "a>d|a>c>d")),
        (RoutesNotDisjoint, create_grant(40, Protection::Full, "a>b>d|a>b>d")),
        (RoutesNotDisjoint, create_grant(40, Protection::Full, "a>b>d")),
    ] {
        assert_violations(&[expected], |run| run.admissions[0].decision = decision);
    }
    assert_violations(&[RoutesNotDisjoint], |run| {
        run.scenario.links[0].shared_risk_groups.push("conduit".into());
        run.scenario.links[3].shared_risk_groups.push("conduit".into());
    });
}

#[test]
fn routes_may_share_a_home_relay_only_while_the_other_has_failed() {
    assert_violations(&[RoutesNotDisjoint], |run| run.scenario.endpoints[1].home_relays.push(2));
    assert_violations(&[], |run| {
        run.scenario.relays.push(Relay { name: "e".into(), site: "e".into() });
        run.scenario.endpoints[1].home_relays.push(4);
        run.add_event(0, Event::Fault, "crash_relay e");
    });
}

#[test]
fn refusal_is_a_miss_and_needs_a_cause() {
    for (reason, expected) in [("link a>b is full", &[][..]), ("", &[RefusalWithoutCause])] {
        let trips = assert_violations(expected, |run| {
            run.admissions[0].decision = Decision::Refused { reason };
            (0..4).for_each(|index| run.reject_message(index));
        });
        assert_eq!(trips.miss_counts, [(MissCause::Refused, 4)].into());
    }
}

#[test]
fn delivery_faults_are_detected() {
    assert_violations(&[Duplicate], |run| run.rows.push(run.rows[2].clone()));
    assert_violations(&[Reordering], |run| run.rows.swap(2, 6));
    assert_violations(&[Corruption], |run| run.get_row(1, Event::Delivered).crc32 = Some(8));
    assert_violations(&[], |run| run.get_row(1, Event::Delivered).time_ns += 35 * MS);
    assert_violations(&[LateDelivery], |run| {
        run.get_row(1, Event::Delivered).time_ns += 35 * MS + 1
    });
    assert_violations(&[UnexpectedDelivery], |run| {
        run.rows.push(Row { endpoint: "source", ..run.rows[2].clone() });
    });
    assert_violations(&[UnexpectedDelivery, ConflictingOutcome, OwedRejection], |run| {
        run.get_row(1, Event::Accepted).event = Event::Rejected;
    });
}

#[test]
fn outcome_faults_are_detected() {
    assert_violations(&[SilentLoss], |run| run.remove_row(1, Event::Confirmed));
    assert_violations(&[MissingOffer], |run| run.rows.truncate(12));
    assert_violations(&[ConflictingOutcome], |run| run.rows.push(run.rows[3].clone()));
    assert_violations(&[LateOutcome], |run| run.get_row(1, Event::Confirmed).time_ns += 1_021 * MS);
    assert_violations(&[FalseOutcome, OwedMiss], |run| run.remove_row(1, Event::Delivered));
    assert_violations(&[FalseOutcome], |run| {
        let row = run.get_row(1, Event::Confirmed);
        (row.event, row.detail) = (Event::Failed, "not_delivered");
    });
}

#[test]
fn late_rejection_is_a_late_outcome() {
    for (delay_ms, expected) in
        [(1_039, &[OwedRejection][..]), (1_040, &[LateOutcome, OwedRejection])]
    {
        assert_violations(expected, |run| {
            run.reject_message(1);
            run.get_row(1, Event::Rejected).time_ns += delay_ms * MS;
        });
    }
}

#[test]
fn absent_admission_row_hides_no_owed_miss() {
    assert_violations(&[MissingAdmission], |run| {
        run.fail_message(1);
        run.admissions.clear();
    });
}

#[test]
fn only_a_pause_of_the_sender_excuses_a_late_outcome() {
    for (fault, expected) in [
        ("pause_endpoint_ms source 1100", &[][..]),
        ("disconnect_endpoint_ms source 1100", &[LateOutcome]),
    ] {
        assert_violations(expected, |run| {
            run.add_event(4_010, Event::Fault, fault);
            run.get_row(1, Event::Confirmed).time_ns += 1_100 * MS;
        });
    }
}

#[test]
fn miss_is_owed_while_one_route_survives() {
    let cases: [(&[&'static str], bool); 9] = [
        (&[], true),
        (&["crash_relay b"], true),
        (&["crash_relay b", "set_clock_drift_ppm c 100", "step_clock_ms c 5000"], true),
        (&["crash_planner all"], true),
        (&["crash_relay b", "set_clock_drift_ppm c 101"], false),
        (&["set_loss_rate a>b 0.5", "set_latency_ms c>d 2"], false),
        (&["crash_site d"], false),
        (&["pause_relay_ms a 1100"], false),
        (&["pause_endpoint_ms sink 1100"], false),
    ];
    for (faults, is_owed) in cases {
        let trips = assert_violations(if is_owed { &[OwedMiss] } else { &[] }, |run| {
            faults.iter().for_each(|fault| run.add_event(3_000, Event::Fault, fault));
            run.fail_message(1);
        });
        assert_eq!(trips.miss_counts, [(MissCause::Failed, 1)].into());
    }
}

#[test]
fn second_crash_excuses_nothing_once_protection_is_restored() {
    let trips = assert_violations(&[OwedMiss], |run| {
        run.add_event(2_500, Event::Fault, "crash_relay b");
        run.add_event(2_550, Event::Degraded, "");
        run.add_event(2_700, Event::Protected, "");
        run.add_event(6_001, Event::Fault, "crash_relay c");
        run.fail_message(2);
    });
    assert_eq!(trips.restoration_time.max_ns, 200 * MS);
}

#[test]
fn state_change_before_the_replay_is_no_restoration() {
    let trips = assert_violations(&[], |run| {
        run.rows.iter_mut().for_each(|row| row.time_ns += 1_000 * MS);
        run.add_event(1, Event::Down, "");
        run.add_event(6, Event::Protected, "");
    });
    assert_eq!(trips.restoration_time.sample_count, 0);
}

#[test]
fn rerouted_flow_is_owed_until_a_fault_can_have_met_its_new_routes() {
    for (has_fault, expected) in [(false, &[OwedMiss][..]), (true, &[])] {
        assert_violations(expected, |run| {
            run.add_event(3_990, Event::Protected, "rerouted");
            if has_fault {
                run.add_event(4_001, Event::Fault, "crash_site b");
            }
            run.fail_message(1);
        });
    }
}

#[test]
fn grant_may_lack_a_route_only_if_it_arrives_rerouted() {
    for (state, detail, expected) in [
        (Event::Degraded, "rerouted", &[][..]),
        (Event::Degraded, "", &[RoutesNotDisjoint]),
        (Event::Protected, "", &[RoutesNotDisjoint]),
    ] {
        assert_violations(expected, |run| {
            run.admissions[0].decision = create_grant(40, Protection::Full, "a>b>d");
            run.add_event(2, Event::Fault, "crash_relay c");
            run.add_event(9, state, detail);
        });
    }
}

#[test]
fn without_a_recorded_fault_only_a_repaired_circuit_that_reports_it_may_lack_protection() {
    for (is_standing, state, detail, expected) in [
        (true, Event::Degraded, "rerouted", &[][..]),
        (false, Event::Degraded, "rerouted", &[RoutesNotDisjoint]),
        (true, Event::Protected, "rerouted", &[RoutesNotDisjoint]),
        (true, Event::Degraded, "", &[RoutesNotDisjoint]),
    ] {
        assert_violations(expected, |run| {
            run.scenario.flows[0].is_standing = is_standing;
            run.admissions[0].decision = create_grant(40, Protection::Full, "a>b>d|a>b>d");
            run.add_event(9, state, detail);
        });
    }
}

#[test]
fn rejection_is_a_miss_only_for_a_conforming_message() {
    assert_eq!(assert_violations(&[OwedRejection], |run| run.reject_message(2)).missed_count, 1);
    let oversized = assert_violations(&[], |run| {
        run.scenario.messages[2].size_bytes = 101;
        run.reject_message(2);
    });
    let too_frequent = assert_violations(&[], |run| {
        run.scenario.flows[0].message_interval_ns = 5_000 * MS;
        run.reject_message(2);
    });
    assert_eq!((oversized.conforming_count, oversized.missed_count), (3, 0));
    assert_eq!((too_frequent.conforming_count, too_frequent.missed_count), (3, 0));
}

#[test]
fn pause_of_the_sender_shifts_its_token_bucket() {
    for (pause_ms, fault, expected) in [
        (0, "pause_endpoint_ms source 1", &[OwedRejection][..]),
        (500, "pause_endpoint_ms source 501", &[]),
    ] {
        let trips = assert_violations(expected, |run| {
            let flow = &mut run.scenario.flows[0];
            (flow.burst_messages, flow.message_interval_ns) = (1, 2_000 * MS);
            run.rows[4..8].iter_mut().for_each(|row| row.time_ns += pause_ms * MS);
            run.add_event(3_999, Event::Fault, fault);
            run.reject_message(2);
        });
        assert_eq!(trips.missed_count, 1);
    }
}

#[test]
fn only_a_planner_outage_before_a_message_exercises_p4() {
    for (time_ms, fault, expected) in [
        (0, "crash_planner x", true),
        (60_000, "crash_planner x", false),
        (0, "copy_planner_disk x", false),
        (0, "heal_planner x", false),
    ] {
        let mut run = Run::new();
        run.add_event(time_ms, Event::Fault, fault);
        assert_eq!(run.audit_history().has_planner_fault, expected, "{fault} at {time_ms} ms");
    }
}

#[test]
fn planner_faults_are_detected() {
    assert_violations(&[DuplicatedFlow], |run| run.admissions.push(run.admissions[0].clone()));
    assert_violations(&[DroppedFlow], |run| run.add_event(9_000, Event::Down, ""));
    assert_violations(&[OwedRejection, DroppedFlow], |run| {
        run.add_event(7_000, Event::Fault, "crash_planner leader");
        run.reject_message(3);
    });
    assert_violations(&[], |run| run.add_event(0, Event::Fault, "crash_planner x"));
    assert_violations(&[MinorityGrant], |run| {
        run.add_event(0, Event::Fault, "crash_planner x");
        run.add_event(0, Event::Fault, "partition_planner y");
    });
}

#[test]
fn only_a_verified_expiry_is_no_evidence_of_a_lost_grant() {
    const EXPIRED: &str = "the message was older than the flow's bound when it reached the ingress";
    const NOT_OPEN: &str = "the flow is not open for sending";
    for (rejections, expected) in [
        ([(EXPIRED, 50), (EXPIRED, 50)], &[OwedRejection][..]),
        ([(EXPIRED, 50), (EXPIRED, 36)], &[OwedRejection]),
        ([(EXPIRED, 50), (EXPIRED, 35)], &[OwedRejection, DroppedFlow]),
        ([(EXPIRED, 50), (EXPIRED, 30)], &[OwedRejection, DroppedFlow]),
        ([(EXPIRED, 50), (NOT_OPEN, 50)], &[OwedRejection, DroppedFlow]),
        ([(NOT_OPEN, 0), (EXPIRED, 50)], &[OwedRejection, DroppedFlow]),
    ] {
        let trips = assert_violations(expected, |run| {
            run.add_event(5_000, Event::Fault, "crash_planner leader");
            for (message_index, (reason, delay_ms)) in (2..).zip(rejections) {
                run.reject_message(message_index);
                let row = run.get_row(message_index, Event::Rejected);
                (row.detail, row.time_ns) = (reason, row.time_ns + delay_ms * MS);
            }
        });
        assert_eq!(trips.missed_count, 2);
    }
}

#[test]
fn policing_is_no_evidence_of_a_lost_grant_if_a_late_sender_exceeded_the_burst() {
    const POLICED: &str =
        "the message exceeds the flow's burst_messages and peak_messages_per_second";
    // The last two messages are scheduled one interval apart.
    for (delays_ms, expected) in [
        ([150, 60], &[OwedRejection][..]),
        ([0, 60], &[OwedRejection, DroppedFlow]),
        ([90, 0], &[OwedRejection, DroppedFlow]),
    ] {
        assert_violations(expected, |run| {
            run.scenario.flows[0].burst_messages = 1;
            run.scenario.messages[2].time_ns = 7_900 * MS;
            run.add_event(5_000, Event::Fault, "crash_planner leader");
            run.reject_message(3);
            run.get_row(3, Event::Rejected).detail = POLICED;
            for row in &mut run.rows {
                match row.message_index {
                    Some(2) => row.time_ns += (1_900 + delays_ms[0]) * MS,
                    Some(3) => row.time_ns += delays_ms[1] * MS,
                    _ => {}
                }
            }
        });
    }
}

#[test]
fn measured_high_latency_excuses_no_miss_and_only_a_flow_without_another_route() {
    let cases: [(&[&'static str], &[ViolationKind]); 3] = [
        (&["crash_relay b", "high_latency_ms c>d 6500"], &[OwedMiss]),
        (&["crash_relay b", "high_latency_ms c>d 2000"], &[OwedMiss, DroppedFlow]),
        (&["high_latency_ms c>d 6500"], &[OwedMiss, DroppedFlow]),
    ];
    for (faults, expected) in cases {
        assert_violations(expected, |run| {
            faults.iter().for_each(|fault| run.add_event(3_000, Event::Fault, fault));
            run.fail_message(1);
            run.add_event(9_000, Event::Down, "");
        });
    }
}

#[test]
fn rerouted_protected_flow_is_owed_under_one_partial_failure_or_light_loss() {
    let cases: [(&[&'static str], Event, bool); 9] = [
        (&["set_loss_rate a>b 0.0001", "set_loss_rate c>d 0.0001"], Event::Protected, true),
        (&["set_loss_rate a>b 0.5", "set_loss_rate b>a 0.5"], Event::Protected, true),
        (&["set_latency_ms a>b 50"], Event::Protected, true),
        (&["pause_relay_ms b 9000"], Event::Protected, true),
        (&["pause_relay_ms a 9000"], Event::Protected, false),
        (&["set_loss_rate a>b 0.5", "set_loss_rate c>d 0.5"], Event::Protected, false),
        (&["set_loss_rate a>b 0.5", "set_loss_rate c>d 0.0001"], Event::Protected, false),
        (&["set_loss_rate a>b 0.0001"], Event::Degraded, false),
        (&["set_loss_rate a>b 0.5"], Event::Degraded, false),
    ];
    for (faults, state, is_owed) in cases {
        let trips = assert_violations(if is_owed { &[OwedMiss] } else { &[] }, |run| {
            faults.iter().for_each(|fault| run.add_event(2_500, Event::Fault, fault));
            run.add_event(2_600, state, "rerouted");
            run.fail_message(1);
        });
        let expected = if is_owed { ", 4 owed" } else { ", 1 owed" };
        assert!(trips.to_string().contains(expected), "{faults:?}: {trips}");
    }
}

#[test]
fn lost_protection_is_counted_beside_admitted_protection() {
    for (states, expected) in [
        (&[][..], [1, 0, 0]),
        (&[Event::Degraded, Event::Protected], [1, 1, 0]),
        (&[Event::Degraded], [1, 1, 1]),
    ] {
        let trips = assert_violations(&[], |run| {
            (3_000..).zip(states).for_each(|(time_ms, &state)| run.add_event(time_ms, state, ""));
        });
        let counts = [
            trips.fully_protected_flow_count,
            trips.lost_protection_flow_count,
            trips.permanently_lost_protection_flow_count,
        ];
        assert_eq!(counts, expected);
    }
}

#[test]
fn corrupted_and_nonconforming_messages_are_counted() {
    let mut run = Run::new();
    run.get_row(1, Event::Delivered).crc32 = Some(8);
    run.scenario.messages[2].size_bytes += 1;
    run.reject_message(2);
    let trips = run.audit_history().get_class("trip");
    assert_eq!(trips.miss_counts, [(MissCause::Corrupted, 1)].into());
    assert_eq!(trips.failed_nonconforming_count, 1);
}
