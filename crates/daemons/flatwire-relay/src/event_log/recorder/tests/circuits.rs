use flatwire_flow::probe::CircuitReport;
use flatwire_management::CircuitState::{
    self, Closed, Degraded, Down, Faulted, Healthy, NoGateway, Unknown,
};
use flatwire_management::HANDOVER_CAUSE;
use flatwire_model::FlowState;

use super::*;

/// Runs the recorder's timers, and sends `state` twice a second with the age that it has had since `start_ms`.
fn run_recorder(
    recorder: &mut Recorder,
    times_ms: std::ops::Range<u64>,
    report: Option<(CircuitState, u64)>,
) {
    for now_ms in times_ms.step_by(100) {
        let now_ns = now_ms * NS_PER_MS;
        if let Some((state, start_ms)) = report.filter(|_| now_ms % 500 == 0) {
            let (name, cause, age_ns) =
                ("trip".into(), String::new(), now_ns - start_ms * NS_PER_MS);
            let report = Box::new(CircuitReport { name, flow: Some(FLOW), state, cause, age_ns });
            recorder.handle_request(
                now_ns,
                SENDER,
                &ClientRequest::ReportCircuit { sent_ns: now_ns, report: report.clone() },
            );
            // Only its source reports on a flow.
            recorder.handle_request(
                now_ns,
                RECEIVER,
                &ClientRequest::ReportCircuit { sent_ns: now_ns, report },
            );
        }
        recorder.handle_tick(now_ns);
        if now_ms % 1_000 == 0 {
            recorder.expire_trips(now_ns, &Arc::default());
        }
    }
}

/// Returns the state and the age in milliseconds of each row. A gap has no state.
fn take_states(recorder: &Recorder) -> Vec<(Option<CircuitState>, u64)> {
    let rows = take_rows(recorder, EventStream::Circuits).into_iter();
    rows.map(|row| (row.state, row.age_us.unwrap() / 1_000)).collect()
}

#[test]
fn circuit_without_a_gateway_has_the_states_of_its_routes_and_a_daily_row() {
    let mut recorder = create_recorder();
    for state in [FlowState::Protected, FlowState::Degraded, FlowState::Degraded, FlowState::Down] {
        recorder.handle_routes(0, FLOW, state);
    }
    assert_eq!(take_states(&recorder), [(Some(Healthy), 0), (Some(Degraded), 0), (Some(Down), 0)]);
    run_recorder(&mut recorder, 0..86_400_100, None);
    recorder.handle_instruction(86_400 * NS_PER_S, Instruction::Remove(FLOW));
    assert_eq!(take_states(&recorder), [(Some(Down), 86_400_000), (Some(Closed), 0)]);
    assert_eq!(recorder.list_unavailable_circuits(0), []);
}

#[test]
fn stalled_gateway_cannot_deny_its_outage() {
    let mut recorder = create_recorder();
    run_recorder(&mut recorder, 0..5_000, Some((Healthy, 0)));
    run_recorder(&mut recorder, 5_000..15_000, None);
    assert_eq!(recorder.list_unavailable_circuits(15 * NS_PER_S)[0].age_ns, 10_250 * NS_PER_MS);
    run_recorder(&mut recorder, 15_000..20_000, Some((Healthy, 0)));
    run_recorder(&mut recorder, 20_000..21_000, Some((Faulted, 18_000)));
    // The routes are no evidence against the gateway's report.
    recorder.handle_routes(21 * NS_PER_S, FLOW, FlowState::Protected);
    assert_eq!(
        take_states(&recorder),
        [(Some(Healthy), 0), (Some(NoGateway), 2_250), (Some(Healthy), 0), (Some(Faulted), 2_000)]
    );
}

#[test]
fn stall_of_the_relay_is_a_gap_and_no_loss_of_the_gateway() {
    let mut recorder = create_recorder();
    run_recorder(&mut recorder, 0..1_100, Some((Healthy, 0)));
    run_recorder(&mut recorder, 10_100..15_000, Some((Down, 8_000)));
    assert_eq!(take_states(&recorder), [(Some(Healthy), 0), (None, 9_100), (Some(Down), 2_500)]);
}

#[test]
fn gateway_that_stalled_with_its_relay_cannot_fill_the_gap() {
    let mut recorder = create_recorder();
    run_recorder(&mut recorder, 0..1_100, Some((Healthy, 0)));
    run_recorder(&mut recorder, 4_500..6_000, Some((Healthy, 0)));
    assert_eq!(take_states(&recorder), [(Some(Healthy), 0), (None, 3_500), (Some(Healthy), 0)]);
}

/// Attaches another gateway as the flow's source, which sends one report of `state` at `now_ms`.
fn report_from_successor(recorder: &mut Recorder, now_ms: u64, state: CircuitState, cause: &str) {
    let (now_ns, connection) = (now_ms * NS_PER_MS, ConnectionId(2));
    let attach = ClientRequest::Attach {
        protocol_version: PROTOCOL_VERSION,
        endpoint: "scada".into(),
        client_ns: 0,
        confirms_pauses: true,
        is_gateway: true,
    };
    recorder.handle_request(now_ns, connection, &attach);
    let (name, cause) = ("trip".into(), cause.into());
    let report = Box::new(CircuitReport { name, flow: Some(FLOW), state, cause, age_ns: 0 });
    let request = ClientRequest::ReportCircuit { sent_ns: now_ns, report };
    recorder.handle_request(now_ns, connection, &request);
}

#[test]
fn restart_or_takeover_is_an_outage_however_short_and_a_handover_is_none() {
    for (now_ms, cause, outage_ms) in
        [(2_100, "", Some(50)), (3_000, "", Some(750)), (2_600, HANDOVER_CAUSE, None)]
    {
        let mut recorder = create_recorder();
        recorder.has_stored_failures = true;
        run_recorder(&mut recorder, 0..2_100, Some((Healthy, 0)));
        report_from_successor(&mut recorder, now_ms, Unknown, cause);
        let outage = outage_ms.map(|age_ms| (Some(NoGateway), age_ms));
        let expected = [Some((Some(Healthy), 0)), outage, Some((Some(Unknown), 0))];
        assert_eq!(take_states(&recorder), Vec::from_iter(expected.into_iter().flatten()));
        assert_eq!(recorder.has_failure_gap(RECENT_FAILURE_WINDOW_NS), outage.is_some());
        assert!(!recorder.has_failure_gap(RECENT_FAILURE_WINDOW_NS + now_ms * NS_PER_MS));
    }
}

#[test]
fn stall_of_the_gateway_that_ends_before_its_report_expires_is_an_outage() {
    let mut recorder = create_recorder();
    run_recorder(&mut recorder, 0..1_100, Some((Healthy, 0)));
    run_recorder(&mut recorder, 1_100..2_500, None);
    run_recorder(&mut recorder, 2_500..4_000, Some((Healthy, 0)));
    assert_eq!(
        take_states(&recorder),
        [(Some(Healthy), 0), (Some(NoGateway), 1_250), (Some(Healthy), 0)]
    );
}

#[test]
fn restarted_relay_expects_the_gateway_of_its_earlier_run_until_an_application_sends() {
    let directory = tempfile::tempdir().unwrap();
    let start_recorder = || {
        let mut recorder = create_recorder();
        let (queue, guard) = start_writer(0, directory.path(), &recorder.network).unwrap();
        recorder.queue = queue;
        recorder.handle_routes(0, FLOW, FlowState::Protected);
        assert_eq!(recorder.list_unavailable_circuits(0)[0].state, Unknown);
        while !recorder.has_stored_failures {
            std::thread::yield_now();
            recorder.handle_tick(0);
        }
        (recorder, guard)
    };
    let list_states = |recorder: &Recorder| {
        Vec::from_iter(recorder.list_unavailable_circuits(0).iter().map(|status| status.state))
    };
    let (mut recorder, guard) = start_recorder();
    assert_eq!(list_states(&recorder), []);
    run_recorder(&mut recorder, 0..1_000, Some((Healthy, 0)));
    drop(guard);
    assert_eq!(list_states(&start_recorder().0), [Unknown]);
    let (mut recorder, guard) = start_recorder();
    run_recorder(&mut recorder, 0..7_000, None);
    assert_eq!(list_states(&recorder), [NoGateway]);
    let claim = ClientRequest::Claim {
        flow: FLOW,
        rank: Default::default(),
        names: Vec::new(),
        is_sole_home: false,
        names_receivers: false,
        awaits_forwarding: false,
    };
    recorder.handle_request(7 * NS_PER_S, SENDER, &claim);
    drop(guard);
    assert_eq!(list_states(&recorder), []);
    assert_eq!(list_states(&start_recorder().0), []);
}

#[test]
fn fault_of_a_lan_makes_the_failed_trips_a_lower_limit_and_a_cut_does_not() {
    for (state, cause, expected) in [(Faulted, "service a: no carrier", true), (Down, "", false)] {
        let mut recorder = create_recorder();
        recorder.has_stored_failures = true;
        report_from_successor(&mut recorder, 0, Unknown, "service a: not heard yet");
        report_from_successor(&mut recorder, 500, state, cause);
        assert_eq!(recorder.has_failure_gap(NS_PER_S), expected);
    }
}
