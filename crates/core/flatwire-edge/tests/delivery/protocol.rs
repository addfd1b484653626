//! Input that the client library and a correct transit relay never produce.

use flatwire_control::EdgeInput;
use flatwire_control::messages::{Instruction, Operation};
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
        is_gateway: false,
    };
    for request in std::iter::once(attach).chain(requests) {
        harness.queue_input(relay, 0, RelayInput::Request(ConnectionId(harness.now_ns), request));
    }
    harness.run_ms(1);
    std::mem::take(&mut harness.unrouted_events)
}

/// Returns a rank that wins against the harness's clients, and against each lower `session`.
fn create_rank(session: u64) -> SessionRank {
    SessionRank { generation: 1 << 40, session, started_ns: i64::MAX, kind: Default::default() }
}

/// Claims the flow for `session` and sends a message with each of `origins_ns`.
fn build_requests(
    session: u64,
    origins_ns: impl Iterator<Item = u64>,
) -> impl Iterator<Item = ClientRequest> {
    let rank = create_rank(session);
    let messages =
        origins_ns.zip(rank.get_first_sequence()..).map(|(origin_ns, sequence)| Message {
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
    std::iter::once(ClientRequest::Claim {
        flow: FLOW,
        rank,
        names: Vec::new(),
        is_sole_home: false,
        names_receivers: false,
        awaits_forwarding: false,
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
        build_requests(1, (0..1_000).map(|index| relay_ns - 50 * NS_PER_MS + index * NS_PER_MS)),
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
        exchange_requests(&mut harness, "local_sink", build_requests(1, [u64::MAX].into_iter()));
    let sequence = create_rank(1).get_first_sequence();
    assert_eq!(
        events.last(),
        Some(&RelayEvent::Rejected { flow: FLOW, sequence, rejection: Rejection::NotOpen })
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

/// Starts `session`, which sends one message with `sequence` or else its first number. Returns the answer.
fn send_in_new_session(harness: &mut Harness, session: u64, sequence: Option<u64>) -> RelayEvent {
    let relay_ns = harness.now_ns + harness.relays[0].offset_ns;
    let requests = build_requests(session, [relay_ns].into_iter()).map(|mut request| {
        if let ClientRequest::Send(message) = &mut request {
            message.sequence = sequence.unwrap_or(message.sequence);
            message.predecessor_distance = 0;
        }
        request
    });
    let mut events = exchange_requests(harness, "source", requests);
    let expected = create_rank(session).get_first_sequence();
    assert!(events.iter().any(
        |event| matches!(event, RelayEvent::Claimed { first_sequence, .. } if *first_sequence == expected)
    ));
    harness.run_ms(2_000);
    events.pop().unwrap()
}

#[test]
fn sessions_with_consecutive_numbers_are_delivered_also_through_a_restarted_ingress() {
    for restarts_ingress in [false, true] {
        let mut harness = Harness::start(build_single_homed_grant());
        for session in 0..10 {
            send_in_new_session(&mut harness, session, None);
            if restarts_ingress {
                harness.restart_relay(0);
                harness.run_ms(200);
            }
        }
        assert_eq!(harness.get_payloads(RECEIVER).len(), 10);
    }
}

#[test]
fn repeated_send_of_a_delivered_message_is_never_rejected() {
    for fault in ["later message", "restart", "close"] {
        let mut harness = Harness::start(build_single_homed_grant());
        let get_relay_ns = |harness: &Harness| harness.now_ns + harness.relays[0].offset_ns;
        let send_messages = |harness: &mut Harness, origins_ns: &[u64]| {
            let requests = build_requests(1, origins_ns.iter().copied());
            let mut events = exchange_requests(harness, "source", requests).into_iter();
            events.find(|event| {
                matches!(event, RelayEvent::Accepted { .. } | RelayEvent::Rejected { .. })
            })
        };
        let (sent_ns, origin_ns) = (harness.now_ns, get_relay_ns(&harness));
        let answer = send_messages(&mut harness, &[origin_ns]);
        harness.run_ms(1_500);
        assert_eq!(harness.get_payloads(RECEIVER), ["raw"]);
        match fault {
            "restart" => harness.restart_relay(0),
            "close" => harness.broadcast_control(EdgeInput::Instruction(Instruction::Remove(FLOW))),
            _ => {
                let origins_ns = [origin_ns, get_relay_ns(&harness)];
                send_messages(&mut harness, &origins_ns);
            }
        }
        harness.run_ms(1_500);
        let origin_ns = sent_ns + harness.relays[0].offset_ns;
        assert_eq!(send_messages(&mut harness, &[origin_ns]), answer, "fault = {fault}");
    }
}

#[test]
fn repeated_send_is_not_rejected_after_another_session_has_held_the_flow() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.crash_client(SENDER);
    let origin_ns = harness.now_ns + harness.relays[0].offset_ns;
    let send_message = |harness: &mut Harness, session, kind, origin_ns| {
        let mut requests = Vec::from_iter(build_requests(session, [origin_ns].into_iter()));
        if let ClientRequest::Claim { rank, .. } = &mut requests[0] {
            rank.kind = kind;
        }
        let connection = ConnectionId(harness.now_ns);
        let events = exchange_requests(harness, "source", requests);
        harness.queue_input(0, 0, RelayInput::Disconnect(connection));
        harness.run_ms(500);
        let is_accepted = |event: &RelayEvent| matches!(event, RelayEvent::Accepted { .. });
        assert!(events.iter().any(is_accepted), "session {session}: {events:?}");
    };
    use flatwire_flow::api::SessionKind::{Protected, Yielding};
    send_message(&mut harness, 1, Protected, origin_ns);
    send_message(&mut harness, 2, Yielding, origin_ns + 500 * NS_PER_MS);
    send_message(&mut harness, 1, Protected, origin_ns);
}

#[test]
fn repeated_send_of_a_delivered_message_is_never_discarded() {
    let legs = [("sink", [0, 2]), ("dual_sink", [0, 3])];
    let mut grant =
        build_grant("source", legs.map(|(name, path)| (name, vec![build_route(&[&path])])).into());
    (grant.bound_ns, grant.spec.deadline_ns) = (4_000 * NS_PER_MS, 4_000 * NS_PER_MS);
    let mut harness = Harness::start(grant);
    harness.run_ms(5_000);
    let sent_ns = harness.now_ns;
    let send_message = |harness: &mut Harness| {
        let origin_ns = sent_ns + harness.relays[0].offset_ns;
        exchange_requests(harness, "source", build_requests(1, [origin_ns].into_iter()))
    };
    send_message(&mut harness);
    harness.run_ms(100);
    assert_eq!(harness.get_payloads(RECEIVER), ["raw"]);
    harness.crash_relay(2);
    harness.restart_relay(0);
    harness.run_ms(1_500);
    let accepted_count = harness.relays[0].edge.get_status().counters.accepted_message_count;
    let mut events = send_message(&mut harness);
    harness.run_ms(4_000);
    events.append(&mut harness.unrouted_events);
    assert_eq!(
        harness.relays[0].edge.get_status().counters.accepted_message_count,
        accepted_count + 1
    );
    let is_discarded = |event: &RelayEvent| {
        matches!(event, RelayEvent::Receipt { verdict: flatwire_flow::api::Verdict::Discarded, .. })
    };
    assert!(!events.iter().any(is_discarded), "{events:?}");
}

#[test]
fn expired_message_that_a_later_one_has_overtaken_is_rejected_as_expired() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.run_ms(1_000);
    let relay_ns = harness.now_ns + harness.relays[0].offset_ns;
    let mut requests =
        Vec::from_iter(build_requests(1, [relay_ns - 500 * NS_PER_MS, relay_ns].into_iter()));
    requests.swap(1, 2);
    let sequence = create_rank(1).get_first_sequence();
    let expected = RelayEvent::Rejected { flow: FLOW, sequence, rejection: Rejection::Expired };
    let events = exchange_requests(&mut harness, "source", requests);
    assert!(events.contains(&expected), "{events:?}");
}

#[test]
fn sequence_number_is_rejected_unless_it_belongs_to_the_session() {
    let mut harness = Harness::start(build_single_homed_grant());
    let first_sequence = create_rank(1).get_first_sequence();
    let last_sequence = first_sequence + MAX_SESSION_MESSAGE_COUNT - 1;
    for sequence in [0, 5, first_sequence - 1, last_sequence + 1, 1 << 56] {
        let expected =
            RelayEvent::Rejected { flow: FLOW, sequence, rejection: Rejection::OutOfSequence };
        assert_eq!(send_in_new_session(&mut harness, 1, Some(sequence)), expected);
    }
    let answer = send_in_new_session(&mut harness, 1, Some(last_sequence));
    assert_eq!(answer, RelayEvent::Accepted { flow: FLOW, sequence: last_sequence });
    assert_eq!(harness.clients[RECEIVER].deliveries[0].1.sequence, last_sequence);
}

#[test]
fn session_that_a_receiver_takes_for_an_expired_one_gets_a_failure_notice() {
    let mut harness = Harness::start(build_single_homed_grant());
    send_in_new_session(&mut harness, 1, None);
    harness.restart_relay(0);
    harness.run_ms(200);
    send_in_new_session(&mut harness, 1, None);
    let (flow, sequence) = (FLOW, create_rank(1).get_first_sequence());
    let expected =
        RelayEvent::Receipt { flow, sequence, leg_index: 0, verdict: Verdict::NotDelivered };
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
fn grpc_receivers_at_different_homes_take_a_trip_once() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_client(RECEIVER);
    for relay in [2, 3] {
        let subscribe = ClientRequest::Subscribe { rank: create_rank(relay as u64) };
        exchange_requests_at(&mut harness, relay, "dual_sink", [subscribe]);
        harness.run_ms(500);
    }
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(10);
    let events = &harness.unrouted_events;
    assert_eq!(events.iter().filter(|event| matches!(event, RelayEvent::Deliver(_))).count(), 1);
    let is_fence =
        |event: &_| matches!(event, RelayEvent::ReceiverFenced { rival } if rival.session == 3);
    assert!(events.iter().any(is_fence));
}

#[test]
fn only_the_subscribed_connection_can_fail_a_message() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.clients[RECEIVER].is_taking = false;
    let first_sequence = harness.send(SENDER, "trip").unwrap();
    harness.run_ms(5);
    let failure = Acknowledgement { flow: FLOW, first_sequence, count: 1, is_delivered: false };
    exchange_requests_at(&mut harness, 2, "sink", [ClientRequest::Acknowledge(vec![failure])]);
    harness.run_ms(20);
    harness.clients[RECEIVER].is_taking = true;
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [flatwire_flow::Outcome::Confirmed]);
}

#[test]
fn generation_that_no_later_session_could_exceed_is_refused() {
    let mut harness = Harness::start(build_single_homed_grant());
    let rank = SessionRank { generation: i64::MAX as u64, ..create_rank(1) };
    let events = exchange_requests_at(&mut harness, 2, "sink", [ClientRequest::Subscribe { rank }]);
    assert!(
        matches!(&events[..], [_, RelayEvent::Detached { reason }] if reason.contains("generation"))
    );
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(10);
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
}

#[test]
fn client_of_an_earlier_release_is_detached_with_the_remedy() {
    let mut harness = Harness::start(build_single_homed_grant());
    let (endpoint, confirms_pauses) = ("source".into(), true);
    let attach = ClientRequest::Attach {
        protocol_version: 1,
        endpoint,
        client_ns: 0,
        confirms_pauses,
        is_gateway: false,
    };
    harness.queue_input(0, 0, RelayInput::Request(ConnectionId(1), attach));
    harness.run_ms(1);
    let [RelayEvent::Detached { reason }] = &harness.unrouted_events[..] else { panic!() };
    assert!(
        reason.contains("version 1 is not supported") && reason.contains("Rebuild"),
        "{reason}"
    );
}
