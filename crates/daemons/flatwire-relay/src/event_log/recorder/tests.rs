mod circuits;
mod repeats;

use std::path::Path;

use flatwire_flow::Outcome;
use flatwire_flow::api::{
    Acknowledgement, Message, OutcomeReport, PROTOCOL_VERSION, Rejection, Verdict,
};
use flatwire_management::RECENT_FAILURE_WINDOW_NS;
use flatwire_model::{FlowSpec, Leg, NS_PER_MS, Protection, Route, Site};

use super::*;
use crate::event_log::run_marker::RunMarker;
use crate::event_log::{WriterGuard, start_writer};

/// In the range of the circuits.
const FLOW: FlowId = FlowId(1 << 53);
const RECEIVER: ConnectionId = ConnectionId(0);
const SENDER: ConnectionId = ConnectionId(1);
const BOUND_NS: u64 = 40 * NS_PER_MS;

/// Returns the recorder of a relay that has one trip flow, whose sender and receiver are attached.
fn create_recorder() -> Recorder {
    create_home_recorder(&["relay"], RelayId(0), false)
}

/// Like [`create_recorder`], for the first of `home_names`. The flow's route starts at `ingress`.
fn create_home_recorder(home_names: &[&str], ingress: RelayId, uses_library: bool) -> Recorder {
    let mut network = Network::default();
    let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    let homes =
        Vec::from_iter(home_names.iter().map(|name| network.add_relay(name, site).unwrap()));
    let [source, destination] =
        ["scada", "breaker"].map(|name| network.add_endpoint(name, &homes).unwrap());
    let spec = FlowSpec {
        source,
        destinations: vec![destination],
        class: FlowClass::Trip,
        deadline_ns: BOUND_NS,
        max_message_bytes: 100,
        burst_messages: 1,
        message_interval_ns: NS_PER_MS,
        protection: Protection::Full,
    };
    let route = Route { ingress, egress: ingress, paths: Vec::new() };
    let legs = vec![Leg { destination, routes: vec![route] }];
    let grant =
        Grant { flow: FLOW, version: 1, name: "trip".into(), spec, bound_ns: BOUND_NS, legs };
    let mut recorder = Recorder::new(0, EntryQueue::default(), RelayId(0), Arc::new(network));
    recorder.handle_instruction(
        0,
        Instruction::Install { grant: grant.into(), is_ingress_enabled: true },
    );
    for (connection, endpoint) in [(RECEIVER, "breaker"), (SENDER, "scada")] {
        let (protocol_version, endpoint) = (PROTOCOL_VERSION, endpoint.into());
        let attach = ClientRequest::Attach {
            protocol_version,
            endpoint,
            client_ns: 0,
            confirms_pauses: uses_library,
            is_gateway: false,
        };
        recorder.handle_request(0, connection, &attach);
    }
    recorder
}

#[test]
fn acknowledgement_before_the_slower_copy_is_its_outcome() {
    let mut recorder = create_recorder();
    let ranges = [(10, 2, true), (13, 1, false)].map(|(first_sequence, count, is_delivered)| {
        Acknowledgement { flow: FLOW, first_sequence, count, is_delivered }
    });
    recorder.handle_request(NS_PER_MS, RECEIVER, &ClientRequest::Acknowledge(ranges.to_vec()));
    recorder.expire_trips(2 * NS_PER_MS, &Arc::default());
    for sequence in 9..=13 {
        let payload = Default::default();
        let message = Message {
            flow: FLOW,
            sequence,
            predecessor_distance: 0,
            predecessor_gap_ns: 0,
            timestamp: None,
            origin_ns: 0,
            is_provisional: false,
            age_excess_ns: None,
            included_pause_ns: 0,
            receivers: Box::default(),
            is_sole_home: false,
            excluded_leg_mask: 0,
            payload,
        };
        recorder.handle_event(BOUND_NS - 1, RECEIVER, &RelayEvent::Deliver(message));
    }
    recorder.expire_trips(2 * OUTCOME_TIMEOUT_NS, &Arc::default());
    let trips = recorder.trip_counters;
    // The messages 9 and 12 were never acknowledged here, which is no evidence of a failure.
    assert_eq!([trips.delivered_count, trips.not_delivered_count], [2, 1]);
    assert_eq!([trips.unconfirmed_count, trips.slow_count], [0, 2]);
    let entries = recorder.queue.take_entries(EventStream::Trips);
    let unconfirmed = entries.iter().filter(|entry| entry.event == EventKind::Unconfirmed);
    assert_eq!(Vec::from_iter(unconfirmed.flat_map(|entry| entry.fields.sequence)), [9, 12]);
}

/// Passes a message through the ingress and the egress, whose receiver answers `is_delivered`.
fn carry_message(
    recorder: &mut Recorder,
    now_ns: u64,
    sequence: u64,
    payload: &[u8],
    is_delivered: bool,
) {
    let (flow, payload) = (FLOW, payload.to_vec().into());
    let message = Message { flow, sequence, origin_ns: now_ns, payload, ..Message::default() };
    recorder.handle_request(now_ns, SENDER, &ClientRequest::Send(message.clone()));
    recorder.handle_event(now_ns, SENDER, &RelayEvent::Accepted { flow, sequence });
    recorder.handle_event(now_ns, RECEIVER, &RelayEvent::Deliver(message));
    let range = Acknowledgement { flow, first_sequence: sequence, count: 1, is_delivered };
    recorder.handle_request(now_ns, RECEIVER, &ClientRequest::Acknowledge(vec![range]));
    let verdict = if is_delivered { Verdict::Delivered } else { Verdict::NotDelivered };
    recorder.handle_event(
        now_ns,
        SENDER,
        &RelayEvent::Receipt { flow, sequence, leg_index: 0, verdict },
    );
}

fn take_rows(recorder: &Recorder, stream: EventStream) -> Vec<crate::event_log::EventRow> {
    recorder.queue.take_entries(stream).iter().map(Entry::to_row).collect()
}

#[test]
fn only_the_probes_of_a_gateway_have_no_rows() {
    use EventKind::{Accepted, Confirmed, Delivered, Rejected};
    for (is_gateway, expected) in
        [(true, &[][..]), (false, &[Accepted, Delivered, Confirmed, Rejected])]
    {
        let mut recorder = create_recorder();
        recorder.clients.values_mut().for_each(|client| client.is_gateway = is_gateway);
        carry_message(&mut recorder, 0, 1, &flatwire_flow::probe::PROBE_PREFIX, true);
        let (payload, rejection) =
            (flatwire_flow::probe::PROBE_PREFIX.to_vec().into(), Rejection::Expired);
        recorder.handle_request(
            0,
            SENDER,
            &ClientRequest::ReportRejection { flow: FLOW, origin_ns: 0, payload, rejection },
        );
        count_outcomes(&mut recorder);
        assert_eq!(recorder.list_failed_flows(0).is_empty(), is_gateway);
        let rows = take_rows(&recorder, EventStream::Trips);
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.event)), expected);
        assert!(recorder.submitted_probes.is_empty());
    }
}

#[test]
fn fenced_gateway_fails_only_the_trips_from_before_the_fence() {
    for (is_gateway, expected_count) in [(true, 1), (false, 3)] {
        let mut recorder = create_recorder();
        recorder.clients.values_mut().for_each(|client| client.is_gateway = is_gateway);
        let (flow, rival) = (FLOW, Default::default());
        recorder.handle_event(10, SENDER, &RelayEvent::SenderFenced { flow, rival });
        for origin_ns in [9, 11] {
            let (payload, rejection) = (Default::default(), Rejection::Expired);
            let report = ClientRequest::ReportRejection { flow, origin_ns, payload, rejection };
            recorder.handle_request(20, SENDER, &report);
        }
        let message = Message { flow, sequence: 1, origin_ns: 19, ..Message::default() };
        recorder.handle_request(20, SENDER, &ClientRequest::Send(message));
        let rejection = Rejection::Fenced;
        recorder.handle_event(20, SENDER, &RelayEvent::Rejected { flow, sequence: 1, rejection });
        let (name, result) = ("trip".into(), Err(rejection));
        let report = OutcomeReport { flow, name, sequence: 1, leg_index: 0, result };
        recorder.handle_request(20, SENDER, &ClientRequest::ReportOutcome(report));
        count_outcomes(&mut recorder);
        assert_eq!(take_rows(&recorder, EventStream::Trips).len(), expected_count);
    }
}

#[test]
fn failed_trips_are_counted_until_the_window_ends() {
    let mut recorder = create_recorder();
    let (flow, payload, rejection) = (FLOW, Default::default(), Rejection::Expired);
    let report = ClientRequest::ReportRejection { flow, origin_ns: 0, payload, rejection };
    // Only the flow's source can report a rejection.
    recorder.handle_request(0, RECEIVER, &report);
    assert_eq!(recorder.list_failed_flows(0), []);
    recorder.handle_request(0, SENDER, &report);
    recorder.handle_event(0, SENDER, &RelayEvent::Rejected { flow, sequence: 1, rejection });
    recorder.handle_event(0, SENDER, &RelayEvent::Accepted { flow, sequence: 2 });
    let mut count_failures = |now_ns| {
        recorder.expire_trips(now_ns, &Arc::default());
        let flows = recorder.list_failed_flows(now_ns);
        flows.first().map(|flow| (flow.unsent_count, flow.failed_count))
    };
    assert_eq!(count_failures(BOUND_NS), Some((1, 0)));
    assert_eq!(count_failures(60 * NS_PER_S), Some((1, 2)));
    assert_eq!(count_failures(RECENT_FAILURE_WINDOW_NS), Some((0, 2)));
    assert_eq!(count_failures(RECENT_FAILURE_WINDOW_NS + 60 * NS_PER_S), None);
}

#[test]
fn stop_leaves_a_gap_only_while_an_outcome_is_pending() {
    let mut recorder = create_recorder();
    recorder.record_stop();
    recorder.handle_event(0, SENDER, &RelayEvent::Accepted { flow: FLOW, sequence: 1 });
    recorder.record_stop();
    let entries = recorder.queue.take_entries(EventStream::Trips);
    let events = Vec::from_iter(entries.iter().map(|entry| entry.event));
    assert_eq!(events, [EventKind::Accepted, EventKind::Gap]);
}

fn report_result(recorder: &mut Recorder, sequence: u64, result: Result<Outcome, Rejection>) {
    let report = OutcomeReport { flow: FLOW, name: "trip".into(), sequence, leg_index: 0, result };
    recorder.handle_request(0, SENDER, &ClientRequest::ReportOutcome(report));
}

/// Returns the counts of confirmed, rejected, undelivered and unconfirmed trips once all have timed
/// out, and the failures for the console.
fn count_outcomes(recorder: &mut Recorder) -> ([u64; 4], u32) {
    recorder.expire_trips(2 * OUTCOME_TIMEOUT_NS, &Arc::default());
    let trips = recorder.trip_counters;
    (
        [
            trips.confirmed_count,
            trips.rejected_count,
            trips.not_delivered_count,
            trips.unconfirmed_count,
        ],
        recorder.list_failed_flows(0).iter().map(|flow| flow.failed_count).sum(),
    )
}

#[test]
fn result_of_the_sender_replaces_the_view_of_one_home() {
    let (flow, sequence, rejection) = (FLOW, 1, Rejection::NoRoute);
    for answer in [
        RelayEvent::Rejected { flow, sequence, rejection },
        RelayEvent::Accepted { flow, sequence },
    ] {
        for (result, expected) in [
            (Ok(Outcome::Confirmed), ([1, 0, 0, 0], 0)),
            (Err(rejection), ([0, 1, 0, 0], 1)),
            (Ok(Outcome::NotDelivered), ([0, 0, 1, 0], 1)),
            (Ok(Outcome::Unconfirmed), ([0, 0, 0, 1], 1)),
        ] {
            let mut recorder = create_recorder();
            recorder.handle_event(0, SENDER, &answer);
            report_result(&mut recorder, sequence, result);
            assert_eq!(count_outcomes(&mut recorder), expected, "{answer:?}, {result:?}");
        }
    }
}

#[test]
fn trips_are_recorded_without_their_grant() {
    let mut recorder = create_recorder();
    recorder.handle_event(0, SENDER, &RelayEvent::Accepted { flow: FLOW, sequence: 1 });
    recorder.handle_instruction(0, Instruction::Remove(FLOW));
    let receipt =
        RelayEvent::Receipt { flow: FLOW, sequence: 1, leg_index: 0, verdict: Verdict::Delivered };
    recorder.handle_event(0, SENDER, &receipt);
    report_result(&mut recorder, 2, Err(Rejection::AwaitingPlanner));
    assert_eq!(count_outcomes(&mut recorder), ([1, 1, 0, 0], 1));
}

#[test]
fn copy_that_follows_the_acknowledgement_adds_no_outcome() {
    // The acknowledgement precedes the provisional copy, or lies between the two copies.
    for acknowledgement_index in [0, 1] {
        let mut recorder = create_recorder();
        for (index, is_provisional) in [true, false].into_iter().enumerate() {
            if index == acknowledgement_index {
                let range =
                    Acknowledgement { flow: FLOW, first_sequence: 1, count: 1, is_delivered: true };
                let request = ClientRequest::Acknowledge(vec![range]);
                recorder.handle_request(NS_PER_MS, RECEIVER, &request);
                recorder.expire_trips(NS_PER_MS, &Arc::default());
            }
            let message = Message {
                flow: FLOW,
                sequence: 1,
                predecessor_distance: 0,
                predecessor_gap_ns: 0,
                timestamp: None,
                origin_ns: 0,
                is_provisional,
                age_excess_ns: None,
                included_pause_ns: 0,
                receivers: Box::default(),
                is_sole_home: false,
                excluded_leg_mask: 0,
                payload: Default::default(),
            };
            recorder.handle_event(NS_PER_MS, RECEIVER, &RelayEvent::Deliver(message));
        }
        assert_eq!((recorder.trip_counters.delivered_count, recorder.received_trips.len()), (1, 0));
        recorder.expire_trips(2 * OUTCOME_TIMEOUT_NS, &Arc::default());
        assert!(recorder.acknowledged_trips.is_empty());
    }
}

#[test]
fn unreported_rejection_at_the_home_without_routes_is_no_failure() {
    let rejection = Rejection::NoRoute;
    for (ingress, uses_library, result, expected) in [
        (1, true, None, ([0, 0, 0, 0], 0)),
        (1, true, Some(Err(rejection)), ([0, 1, 0, 0], 1)),
        (1, true, Some(Ok(Outcome::Unconfirmed)), ([0, 0, 0, 1], 1)),
        (1, false, None, ([0, 1, 0, 0], 0)),
        (0, true, None, ([0, 1, 0, 0], 0)),
    ] {
        let mut recorder = create_home_recorder(&["a", "b"], RelayId(ingress), uses_library);
        let answer = RelayEvent::Rejected { flow: FLOW, sequence: 1, rejection };
        recorder.handle_event(0, SENDER, &answer);
        result.into_iter().for_each(|result| report_result(&mut recorder, 1, result));
        let mut network = Network::clone(&recorder.network);
        network.endpoints[0].home_relays.remove(0);
        recorder.handle_network(0, Arc::new(network));
        recorder.handle_disconnect(SENDER);
        assert_eq!(
            count_outcomes(&mut recorder),
            expected,
            "{ingress}, {uses_library}, {result:?}"
        );
    }
}

#[test]
fn stall_expires_no_trip_before_its_report_is_read() {
    let mut recorder = create_recorder();
    recorder.handle_tick(0);
    for sequence in [1, 2] {
        recorder.handle_event(0, SENDER, &RelayEvent::Accepted { flow: FLOW, sequence });
    }
    let resume_ns = 60 * NS_PER_S;
    for tick_index in 0..TIMEOUT_TICK_COUNT as u64 {
        let now_ns = resume_ns + tick_index * Recorder::TICK_INTERVAL.as_nanos() as u64;
        recorder.handle_tick(now_ns);
        recorder.expire_trips(now_ns, &Arc::default());
        if tick_index == 5 {
            report_result(&mut recorder, 1, Ok(Outcome::Confirmed));
        }
    }
    assert_eq!(count_outcomes(&mut recorder), ([1, 0, 0, 1], 1));
}

#[test]
fn reported_failure_counts_once_whether_or_not_the_relay_saw_the_trip() {
    for is_known in [false, true] {
        for (result, expected) in [
            (Err(Rejection::NoRoute), ([0, 1, 0, 0], 1)),
            (Ok(Outcome::NotDelivered), ([0, 0, 1, 0], 1)),
            (Ok(Outcome::Unconfirmed), ([0, 0, 0, 1], 1)),
        ] {
            let mut recorder = create_recorder();
            if is_known {
                recorder.handle_event(0, SENDER, &RelayEvent::Accepted { flow: FLOW, sequence: 1 });
            }
            for _ in 0..2 {
                report_result(&mut recorder, 1, result);
                assert_eq!(count_outcomes(&mut recorder), expected, "{is_known}, {result:?}");
            }
        }
    }
}

/// Runs a recorder that stores its rows in `state_directory`, until it has read the earlier ones.
fn start_stored_recorder(state_directory: &Path) -> (Recorder, WriterGuard) {
    let mut recorder = create_recorder();
    let (queue, guard) = start_writer(0, state_directory, &recorder.network).unwrap();
    recorder.queue = queue;
    assert!(recorder.has_failure_gap(0));
    while !recorder.has_stored_failures {
        std::thread::sleep(Duration::from_millis(1));
        recorder.handle_tick(0);
    }
    (recorder, guard)
}

#[test]
fn restarted_relay_counts_the_failures_in_its_event_log() {
    let directory = tempfile::tempdir().unwrap();
    let report_unsent = |recorder: &mut Recorder| {
        let (flow, payload, rejection) = (FLOW, Default::default(), Rejection::Expired);
        let report = ClientRequest::ReportRejection { flow, origin_ns: 0, payload, rejection };
        recorder.handle_request(0, SENDER, &report);
    };
    let (mut recorder, guard) = start_stored_recorder(directory.path());
    for sequence in (0..40).step_by(2) {
        report_result(&mut recorder, sequence, Ok(Outcome::NotDelivered));
    }
    report_unsent(&mut recorder);
    drop(guard);

    let (mut recorder, guard) = start_stored_recorder(directory.path());
    // A library repeats its latest reports after a reconnect.
    report_result(&mut recorder, 38, Ok(Outcome::NotDelivered));
    let flow = &recorder.list_failed_flows(0)[0];
    assert_eq!((flow.failed_count, flow.failed_sequences.len(), flow.unsent_count), (20, 20, 1));
    assert!(!recorder.has_failure_gap(0));
    (0..=MAX_REJECTION_COUNT).for_each(|_| report_unsent(&mut recorder));
    recorder.record_stop();
    drop(guard);

    let (mut recorder, _guard) = start_stored_recorder(directory.path());
    assert!(recorder.has_failure_gap(0), "one rejection has no row of its own");
    let end_ns = RECENT_FAILURE_WINDOW_NS;
    recorder.expire_trips(end_ns, &Arc::default());
    assert_eq!(
        (recorder.list_failed_flows(end_ns), recorder.has_failure_gap(end_ns)),
        (vec![], false)
    );
}

#[test]
fn count_after_a_crash_is_a_lower_limit() {
    let directory = tempfile::tempdir().unwrap();
    RunMarker::new(directory.path()).set().unwrap();
    assert!(start_stored_recorder(directory.path()).0.has_failure_gap(0));
}

#[test]
fn restart_is_reported_for_one_window_and_a_first_start_is_not() {
    let directory = tempfile::tempdir().unwrap();
    let (recorder, guard) = start_stored_recorder(directory.path());
    assert!(!recorder.has_restarted(0));
    recorder.record_change(EventKind::NetworkApplied, "relay started");
    drop(guard);
    let (recorder, _guard) = start_stored_recorder(directory.path());
    assert!(recorder.has_restarted(0) && !recorder.has_restarted(RECENT_FAILURE_WINDOW_NS));
}
