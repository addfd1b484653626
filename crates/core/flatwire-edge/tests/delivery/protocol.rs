//! Input that the client library and a correct transit relay never produce.

use flatwire_control::messages::Operation;
use flatwire_edge::ConnectionId;
use flatwire_flow::api::*;
use flatwire_model::{AgeExcess, FlowChange, FlowPut, NS_PER_MS};

use crate::harness::*;

/// Sends `requests` on a new connection of `endpoint` and returns the relay's events.
fn exchange_requests(
    harness: &mut Harness,
    endpoint: &str,
    requests: impl IntoIterator<Item = ClientRequest>,
) -> Vec<RelayEvent> {
    exchange_requests_at(harness, 0, endpoint, requests)
}

fn exchange_requests_at(
    harness: &mut Harness,
    relay: usize,
    endpoint: &str,
    requests: impl IntoIterator<Item = ClientRequest>,
) -> Vec<RelayEvent> {
    let attach = ClientRequest::Attach {
        protocol_version: PROTOCOL_VERSION,
        endpoint: endpoint.into(),
        client_ns: 0,
        confirms_pauses: false,
    };
    for request in std::iter::once(attach).chain(requests) {
        harness.queue_input(relay, 0, RelayInput::Request(ConnectionId(harness.now_ns), request));
    }
    harness.run_ms(1);
    std::mem::take(&mut harness.unrouted_events)
}

/// Claims the flow and sends a message with each of `origins_ns`.
fn build_requests(origins_ns: impl Iterator<Item = u64>) -> impl Iterator<Item = ClientRequest> {
    let messages = origins_ns.zip(0..).map(|(origin_ns, sequence)| Message {
        flow: FLOW,
        sequence,
        predecessor_distance: 1,
        predecessor_gap_ns: 0,
        timestamp: None,
        is_provisional: false,
        age_excess_ns: None,
        included_pause_ns: 0,
        receivers: Box::default(),
        is_sole_home: false,
        excluded_leg_mask: 0,
        origin_ns,
        payload: "raw".into(),
    });
    let rank =
        SessionRank { generation: 0, session: 1, started_ns: i64::MAX, kind: Default::default() };
    std::iter::once(ClientRequest::Claim {
        flow: FLOW,
        rank,
        names: Vec::new(),
        is_sole_home: false,
        names_receivers: false,
        awaits_forwarding: false,
        follows_circuits: false,
    })
    .chain(messages.map(ClientRequest::Send))
}

#[test]
fn transit_relay_can_neither_read_nor_modify_nor_replay() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.send(SENDER, "open breaker").unwrap();
    harness.run_ms(3_000);
    let body = harness.records[0].body.clone();
    assert!(!body.windows(7).any(|window| window == b"breaker"));
    let receiver = harness.start_receiver();
    harness.run_ms(100);
    let mut bodies = vec![body.clone()];
    for bit in 0..8 * body.len() {
        let mut modified = body.clone();
        modified[bit / 8] ^= 1 << (bit % 8);
        bodies.extend([modified, body[..bit / 8].to_vec()]);
    }
    let expected_count = bodies.len() as u64;
    for body in bodies {
        harness.queue_input(
            2,
            0,
            RelayInput::Record { origin_ns: harness.now_ns, age_excess: AgeExcess::NONE, body },
        );
    }
    harness.run_ms(100);
    assert!(harness.get_payloads(receiver).is_empty());
    assert_eq!(harness.relays[2].edge.get_status().counters.invalid_fragment_count, expected_count);
}

#[test]
fn false_timestamps_cannot_exceed_the_booked_demand() {
    let mut harness = Harness::start(build_single_homed_grant());
    let relay_ns = harness.now_ns + harness.relays[0].offset_ns;
    exchange_requests(
        &mut harness,
        "source",
        build_requests((0..1_000).map(|index| relay_ns - 50 * NS_PER_MS + index * NS_PER_MS)),
    );
    let starts = harness.get_nominal_starts_ns(&[0, 2]);
    assert!((5..=10).contains(&starts.len()));
    for (index, start_ns) in starts.iter().enumerate() {
        assert!(index as u64 <= 4 + (start_ns - starts[0] + 5_000) / 9_995_000);
    }
}

#[test]
fn another_endpoint_can_neither_send_on_a_flow_nor_fence_it() {
    let mut harness = Harness::start(build_single_homed_grant());
    let events =
        exchange_requests(&mut harness, "local_sink", build_requests([u64::MAX].into_iter()));
    assert_eq!(
        events.last(),
        Some(&RelayEvent::Rejected { flow: FLOW, sequence: 0, rejection: Rejection::NotOpen })
    );
    harness.send(SENDER, "genuine").unwrap();
    harness.run_ms(10);
    assert_eq!(harness.get_payloads(RECEIVER), ["genuine"]);
}

#[test]
fn unknown_or_foreign_endpoint_is_detached_with_the_cause() {
    let mut harness = Harness::start(build_single_homed_grant());
    for (endpoint, reason) in [
        ("nobody", r#"unknown endpoint "nobody""#),
        ("sink", r#"relay "r0" is not a home relay of endpoint "sink""#),
    ] {
        assert_eq!(
            exchange_requests(&mut harness, endpoint, []),
            [RelayEvent::Detached { reason: reason.into() }]
        );
    }
}

#[test]
fn close_without_an_identifier_is_recognizable_after_a_restart_of_the_relay() {
    let mut harness = Harness::start(build_single_homed_grant());
    let name = harness.grant.name.clone();
    let (change, expected) = (FlowChange::Close(Some(FLOW)), Default::default());
    let operation = FlowOperation::Put(FlowPut {
        name,
        change,
        expected,
        request_id: None,
        is_sole_home: true,
    });
    let mut request_ids = Vec::new();
    for _ in 0..2 {
        let request =
            ClientRequest::Operation { request: RequestId(0), operation: operation.clone() };
        exchange_requests(&mut harness, "source", [request]);
        let Some((_, Operation::Put { put, .. })) = harness.operations.pop() else {
            panic!("no put")
        };
        request_ids.push(put.request_id.unwrap());
        harness.restart_relay(0);
    }
    assert_eq!(request_ids[0], request_ids[1]);
}

/// Starts a sender session that sends one message, and returns the answer to that.
fn send_in_new_session(harness: &mut Harness, session: u64, sequence: u64) -> RelayEvent {
    let relay_ns = harness.now_ns + harness.relays[0].offset_ns;
    let requests = build_requests([relay_ns].into_iter()).map(|mut request| {
        match &mut request {
            ClientRequest::Claim { rank, .. } => {
                (rank.session, rank.started_ns) = (session, relay_ns as i64)
            }
            ClientRequest::Send(message) => {
                (message.sequence, message.predecessor_distance) = (sequence, 0)
            }
            _ => {}
        }
        request
    });
    let answer = exchange_requests(harness, "source", requests).pop().unwrap();
    harness.run_ms(2_000);
    answer
}

#[test]
fn sequence_number_is_rejected_unless_it_fits_the_envelope() {
    let mut harness = Harness::start(build_single_homed_grant());
    let (flow, sequence, rejection) = (FLOW, 1 << 56, Rejection::OutOfSequence);
    let answers =
        [1, 2].map(|session| send_in_new_session(&mut harness, session, sequence + 1 - session));
    let expected = [
        RelayEvent::Rejected { flow, sequence, rejection },
        RelayEvent::Accepted { flow, sequence: sequence - 1 },
    ];
    assert_eq!((answers, harness.get_payloads(RECEIVER).len()), (expected, 1));
}

#[test]
fn session_that_starts_below_an_earlier_one_is_delivered_or_rejected() {
    for other_count in 0..8 {
        let mut harness = Harness::start(build_single_homed_grant());
        for index in 0..=other_count {
            send_in_new_session(&mut harness, 1 + index, 1_000 + index * 2 * SESSION_RADIUS);
        }
        let answer = send_in_new_session(&mut harness, 100, 5);
        let is_delivered = harness.get_payloads(RECEIVER).len() as u64 == other_count + 2;
        let (flow, sequence, rejection) = (FLOW, 5, Rejection::OverlappingSession);
        let expected = match is_delivered {
            true => RelayEvent::Accepted { flow, sequence },
            false => RelayEvent::Rejected { flow, sequence, rejection },
        };
        assert_eq!((answer, is_delivered), (expected, other_count > 4));
    }
}

#[test]
#[should_panic(expected = "known issue TE2")]
fn restarted_ingress_delivers_or_rejects_a_session_that_starts_below_an_earlier_one() {
    let mut harness = Harness::start(build_single_homed_grant());
    send_in_new_session(&mut harness, 1, 1_000);
    assert_eq!(harness.get_payloads(RECEIVER).len(), 1);
    harness.restart_relay(0);
    harness.run_ms(200);
    let answer = send_in_new_session(&mut harness, 2, 5);
    let is_rejected = matches!(answer, RelayEvent::Rejected { .. });
    assert!(is_rejected || harness.get_payloads(RECEIVER).len() == 2, "known issue TE2");
}

#[test]
fn session_that_a_receiver_takes_for_an_expired_one_gets_a_failure_notice() {
    let mut harness = Harness::start(build_single_homed_grant());
    send_in_new_session(&mut harness, 1, 1_000);
    harness.restart_relay(0);
    harness.run_ms(200);
    send_in_new_session(&mut harness, 2, 5);
    let (flow, verdict) = (FLOW, Verdict::NotDelivered);
    let expected = RelayEvent::Receipt { flow, sequence: 5, leg_index: 0, verdict };
    assert!(harness.unrouted_events.contains(&expected), "{:?}", harness.unrouted_events);
}

#[test]
fn withheld_copy_with_a_false_age_is_neither_delivered_again_nor_reported_as_failed() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[1][3].loss_percent = 100;
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(2_000);
    let record = harness.records.iter().find(|record| record.relays == [1, 3]).unwrap();
    let (origin_ns, body) = (harness.now_ns, record.body.clone());
    harness.queue_input(3, 0, RelayInput::Record { origin_ns, age_excess: AgeExcess::NONE, body });
    harness.run_ms(2_000);
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
    assert_eq!(harness.get_outcomes(SENDER), [flatwire_flow::Outcome::Confirmed]);
}

#[test]
fn senders_without_a_session_number_are_separate_sessions() {
    let mut harness = Harness::start(build_single_homed_grant());
    for sequence in [1 << 55, 1 << 50] {
        send_in_new_session(&mut harness, 0, sequence);
    }
    assert_eq!(harness.get_payloads(RECEIVER).len(), 2);
}

#[test]
fn receivers_without_a_session_number_at_different_homes_take_a_trip_once() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_client(RECEIVER);
    for relay in [2, 3] {
        let started_ns = (harness.now_ns + harness.relays[relay].offset_ns) as i64;
        let rank = SessionRank { generation: 0, session: 0, started_ns, kind: Default::default() };
        let subscribe = ClientRequest::Subscribe { rank, confirms_subscription: false };
        exchange_requests_at(&mut harness, relay, "dual_sink", [subscribe]);
        harness.run_ms(500);
    }
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(10);
    let events = &harness.unrouted_events;
    assert_eq!(events.iter().filter(|event| matches!(event, RelayEvent::Deliver(_))).count(), 1);
    assert!(events.contains(&RelayEvent::ReceiverFenced { rival: None }));
}
