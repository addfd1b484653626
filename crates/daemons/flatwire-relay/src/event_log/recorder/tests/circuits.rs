use flatwire_flow::probe::CircuitReport;
use flatwire_management::CircuitState::{
    self, Closed, Degraded, Down, Faulted, Healthy, NoGateway,
};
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
