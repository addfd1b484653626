//! Fills admission at random, lets every flow send its whole contract beside one kind of traffic that has no
//! booking, and checks the wait and the order of every message and of all that it causes.

use std::collections::BTreeMap;

use flatwire_attachment::Service;
use flatwire_flow::Outcome;
use flatwire_flow::api::{
    Acknowledgement, ClientRequest, FlowOperation, Message, OutcomeReport, Priority, RelayEvent,
    RequestId, Verdict,
};
use flatwire_model::{
    EndpointId, FlowClass, FlowId, FlowSpec, FrameDeadline, FrameDirections, FrameLoad, Grant,
    NS_PER_MS, NS_PER_S, Protection, REPLY_DEADLINE_NS, TokenBucket,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Attachment, BOOKABLE_BYTES_PER_MS, create_attach};

const SEED_COUNT: u64 = 12;
const STREAM_COUNT: usize = 6;
const SEND_TICK_COUNT: u64 = 1_500;
/// Exceeds the longest window and the replies that follow it.
const DRAIN_TICK_COUNT: u64 = 1_600;
const MAX_PING_WAIT_NS: u64 = 10 * NS_PER_MS;
/// The endpoint behind the attachment.
const LOCAL_ENDPOINT: EndpointId = EndpointId(0);
/// The flow of the client that misbehaves or stalls. It has a booking in each direction.
const OFFENDING_FLOWS: [FlowId; 2] = [FlowId(1 << 52), FlowId(1 << 52 | 1)];

/// The traffic beside the contracts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Interference {
    None,
    Exports,
    Planner,
    Bulk,
    Operations,
    Pings,
    Acknowledgements,
    Subscriptions,
    SenderOverContract,
    ExpiredMessages,
    SpareCopies,
}

struct Flow {
    grant: Grant,
    deadline: FrameDeadline,
    stream_index: usize,
    bucket: TokenBucket,
    /// The flow sends nothing before this time, so that bursts meet at random.
    resume_ns: u64,
    sent_count: u64,
    received_count: u64,
}

impl Flow {
    fn compute_max_wait_ns(&self) -> u64 {
        self.deadline.get_window_ns() + self.deadline.compute_spacing_delay_ns(&self.grant.spec)
    }
}

fn draw_grant(flow: FlowId, is_outgoing: bool, random: &mut ChaCha8Rng) -> Grant {
    let deadline_ns = [20, 40, 40, 100, 200, 1_000, 2_000].choose(random).unwrap() * NS_PER_MS;
    let max_message_bytes = *[1, 128, 128, 500, 2_000].choose(random).unwrap();
    let burst_bytes = random.random_range(0..deadline_ns / NS_PER_MS * 400);
    let remote = (1..=random.random_range(1..=4)).map(EndpointId);
    let spec = FlowSpec {
        source: if is_outgoing { LOCAL_ENDPOINT } else { EndpointId(1) },
        destinations: if is_outgoing { remote.collect() } else { vec![LOCAL_ENDPOINT] },
        class: *[FlowClass::Trip, FlowClass::Alarm, FlowClass::Telemetry].choose(random).unwrap(),
        deadline_ns,
        max_message_bytes,
        burst_messages: 1 + (burst_bytes / (u64::from(max_message_bytes) + 56)) as u32,
        message_interval_ns: NS_PER_S / [1, 10, 100, 500].choose(random).unwrap(),
        protection: Protection::None,
    };
    let name = "n".repeat(random.random_range(1..=128));
    Grant { flow, version: 1, name, bound_ns: deadline_ns, spec, legs: Vec::new() }
}

/// Installs random flows while they fit, after the offending ones on the last stream.
fn admit_flows(attachment: &mut Attachment, random: &mut ChaCha8Rng) -> BTreeMap<FlowId, Flow> {
    let (mut load, mut flows) = (FrameLoad::default(), BTreeMap::new());
    let limit =
        FrameDirections { to_relay: BOOKABLE_BYTES_PER_MS, to_proxy: BOOKABLE_BYTES_PER_MS };
    for index in 0..300 {
        let mut grant = draw_grant(FlowId(1 << 52 | index), index % 2 == 0, random);
        let is_offending = OFFENDING_FLOWS.contains(&grant.flow);
        if is_offending {
            let spec = &mut grant.spec;
            (spec.class, spec.max_message_bytes, spec.burst_messages) = (FlowClass::Trip, 500, 1);
            spec.message_interval_ns = NS_PER_S / 10;
        }
        let mut candidate = load.clone();
        let deadline = match random.random_bool(0.5) || is_offending {
            true => (&grant.spec).into(),
            false => FrameDeadline::from_slack(&grant.spec, random.random_range(0..grant.bound_ns)),
        };
        candidate.add_flow(&grant.name, &grant.spec, deadline, |id| *id == LOCAL_ENDPOINT);
        if candidate.compute_bytes_per_ms().exceeds_limit(limit) {
            continue;
        }
        load = candidate;
        let stream_index =
            if is_offending { STREAM_COUNT } else { random.random_range(0..STREAM_COUNT) };
        attachment.deadlines.insert(grant.flow, deadline);
        match grant.spec.source == LOCAL_ENDPOINT {
            true => attachment.install_flow(stream_index, grant.clone()),
            false => attachment.announce_flow(stream_index, grant.clone()),
        }
        let bucket = TokenBucket::new(grant.spec.burst_messages, grant.spec.message_interval_ns, 0);
        let resume_ns = random.random_range(0..2) * random.random_range(0..NS_PER_S);
        let flow = Flow {
            grant,
            deadline,
            stream_index,
            bucket,
            resume_ns,
            sent_count: 0,
            received_count: 0,
        };
        flows.extend((!is_offending).then_some((flow.grant.flow, flow)));
    }
    flows
}

fn create_message(grant: &Grant, sequence: u64, origin_ns: u64) -> Message {
    Message {
        flow: grant.flow,
        sequence: 1 << 55 | sequence,
        predecessor_distance: 1,
        predecessor_gap_ns: NS_PER_MS,
        origin_ns,
        payload: vec![0; grant.spec.max_message_bytes as usize].into(),
        ..Message::default()
    }
}

/// Adds more than the frames carry of `interference` for one tick.
fn add_interference(attachment: &mut Attachment, interference: Interference, tick_index: u64) {
    let [outgoing, incoming] = OFFENDING_FLOWS.map(|flow| attachment.grants[&flow].clone());
    let now_ns = attachment.now_ns;
    for sequence in tick_index * 6..(tick_index + 1) * 6 {
        match interference {
            Interference::Operations => {
                let operation = FlowOperation::Find { name: "n".repeat(500) };
                let request = ClientRequest::Operation { request: RequestId(sequence), operation };
                attachment.send_request(STREAM_COUNT, request, Priority::Normal);
            }
            Interference::Pings => (0..40).for_each(|_| {
                let ping = ClientRequest::Ping { client_ns: now_ns };
                attachment.send_request(STREAM_COUNT, ping, Priority::Urgent);
            }),
            Interference::Acknowledgements => {
                let range = Acknowledgement {
                    flow: incoming.flow,
                    first_sequence: sequence,
                    count: 1,
                    is_delivered: true,
                };
                attachment.send_request(
                    STREAM_COUNT,
                    ClientRequest::Acknowledge(vec![range; 40]),
                    Priority::Normal,
                );
            }
            Interference::Subscriptions => {
                for _ in 0..40 {
                    attachment.send_request(STREAM_COUNT, create_attach(), Priority::Urgent);
                }
                if sequence % 600 == 0 {
                    let request = ClientRequest::Send(create_message(&outgoing, sequence, now_ns));
                    attachment.send_request(STREAM_COUNT, request, Priority::Urgent);
                }
            }
            Interference::SenderOverContract | Interference::ExpiredMessages => {
                let is_expired = interference == Interference::ExpiredMessages;
                let origin_ns = now_ns - u64::from(is_expired) * 5 * NS_PER_S;
                let request = ClientRequest::Send(create_message(&outgoing, sequence, origin_ns));
                attachment.send_request(STREAM_COUNT, request, Priority::Urgent);
                let event = RelayEvent::Deliver(create_message(&incoming, sequence, origin_ns));
                attachment.send_event(STREAM_COUNT, event, Priority::Urgent);
            }
            _ => {}
        }
    }
}

/// The time at which each unanswered reply entered the frames, by flow, sequence number and kind.
type PendingReplies = BTreeMap<(FlowId, u64, &'static str, u8), u64>;

fn check_bounds(seed: u64, interference: Interference) {
    let (mut attachment, mut random) = (Attachment::new(), ChaCha8Rng::seed_from_u64(seed));
    (0..=STREAM_COUNT).for_each(|_| _ = attachment.attach_client());
    let mut flows = admit_flows(&mut attachment, &mut random);
    match interference {
        Interference::Exports => {
            (0..3).for_each(|_| attachment.saturate_stream(Service::Manage, Priority::Normal))
        }
        Interference::Planner => attachment.saturate_stream(Service::Planner, Priority::Normal),
        Interference::Bulk => attachment.saturate_stream(Service::Attach, Priority::Bulk),
        _ => {}
    }
    let (start_ns, mut pending) = (attachment.now_ns, PendingReplies::new());
    let mut planner_bytes = [0; 2];
    for tick_index in 0..SEND_TICK_COUNT + DRAIN_TICK_COUNT {
        let now_ns = attachment.now_ns;
        let context = format!("seed = {seed}, tick_index = {tick_index}");
        if tick_index < SEND_TICK_COUNT {
            add_interference(&mut attachment, interference, tick_index);
            for flow in flows.values_mut().filter(|flow| now_ns >= start_ns + flow.resume_ns) {
                send_contract(&mut attachment, flow, interference);
            }
            if tick_index % 250 == 0 {
                attachment.send_request(
                    0,
                    ClientRequest::Ping { client_ns: now_ns },
                    Priority::Urgent,
                );
            }
        }
        let arrivals = attachment.run_tick();
        let now_ns = attachment.now_ns;
        planner_bytes = [0, 1].map(|index| planner_bytes[index] + arrivals.planner_bytes[index]);
        if interference == Interference::Planner && tick_index % 100 == 99 {
            let byte_counts = std::mem::take(&mut planner_bytes);
            assert!(byte_counts.iter().all(|&count| count >= 3_000), "{context}: {byte_counts:?}");
        }
        let mut answered = Vec::new();
        let mut messages = Vec::new();
        for (index, request) in arrivals.requests {
            match request {
                _ if index == STREAM_COUNT => {}
                ClientRequest::Send(message) => messages.push(message),
                ClientRequest::Acknowledge(ranges) => {
                    answered.push((ranges[0].flow, ranges[0].first_sequence, "acknowledgement", 0))
                }
                ClientRequest::ReportOutcome(OutcomeReport {
                    flow, sequence, leg_index, ..
                }) => answered.push((flow, sequence, "report", leg_index)),
                ClientRequest::Ping { client_ns } => {
                    assert!(now_ns - client_ns <= MAX_PING_WAIT_NS, "{context}: the ping is late")
                }
                _ => {}
            }
        }
        for (index, event) in arrivals.events {
            match event {
                _ if index == STREAM_COUNT => {}
                RelayEvent::Deliver(message) => messages.push(message),
                RelayEvent::Accepted { flow, sequence } => {
                    answered.push((flow, sequence, "answer", 0))
                }
                RelayEvent::Receipt { flow, sequence, leg_index, .. } => {
                    answered.push((flow, sequence, "receipt", leg_index))
                }
                _ => {}
            }
        }
        for key in answered {
            let wait_ns = now_ns - pending.remove(&key).unwrap();
            // Replies come as bunched as their messages, and a report follows all messages of its flow.
            let max_wait_ns = REPLY_DEADLINE_NS + flows[&key.0].compute_max_wait_ns();
            assert!(wait_ns <= max_wait_ns, "{context}: {key:?} waited {wait_ns} ns");
        }
        for message in messages {
            let flow = flows.get_mut(&message.flow).unwrap();
            let sequence = message.sequence & !(1 << 55);
            if interference == Interference::SpareCopies && sequence < flow.received_count {
                continue;
            }
            let (wait_ns, spec) = (now_ns - message.origin_ns, &flow.grant.spec);
            let max_wait_ns = flow.compute_max_wait_ns();
            assert!(wait_ns <= max_wait_ns, "{context}: a message of {spec:?} waited {wait_ns} ns");
            assert_eq!(sequence, flow.received_count, "{context}: {spec:?}");
            flow.received_count += 1;
            send_replies(&mut attachment, flow, message.sequence, &mut pending);
        }
    }
    assert!(
        flows.values().all(|flow| flow.sent_count > 0 && flow.received_count == flow.sent_count)
    );
    assert_eq!(pending, PendingReplies::new(), "seed = {seed}");
}

/// Sends every message for which `flow` has a token.
fn send_contract(attachment: &mut Attachment, flow: &mut Flow, interference: Interference) {
    let priority = flow.grant.spec.class.into();
    while flow.bucket.try_take_token(attachment.now_ns) {
        let message = create_message(&flow.grant, flow.sent_count, attachment.now_ns);
        flow.sent_count += 1;
        if flow.grant.spec.source == LOCAL_ENDPOINT {
            assert!(attachment.send_request(
                flow.stream_index,
                ClientRequest::Send(message),
                priority
            ));
            continue;
        } else if interference == Interference::SpareCopies {
            let copy = Message { is_provisional: true, ..message.clone() };
            attachment.send_event(flow.stream_index, RelayEvent::Deliver(copy), priority);
        }
        attachment.send_event(flow.stream_index, RelayEvent::Deliver(message), priority);
    }
}

/// Sends all that message `sequence` causes.
fn send_replies(
    attachment: &mut Attachment,
    flow: &Flow,
    sequence: u64,
    pending: &mut PendingReplies,
) {
    let (Flow { grant, stream_index, .. }, now_ns) = (flow, attachment.now_ns);
    let flow = grant.flow;
    if grant.spec.source != LOCAL_ENDPOINT {
        let range =
            Acknowledgement { flow, first_sequence: sequence, count: 1, is_delivered: true };
        attachment.send_request(
            *stream_index,
            ClientRequest::Acknowledge(vec![range]),
            Priority::Normal,
        );
        pending.insert((flow, sequence, "acknowledgement", 0), now_ns);
        return;
    }
    attachment.send_event(
        *stream_index,
        RelayEvent::Accepted { flow, sequence },
        Priority::Deferrable,
    );
    pending.insert((flow, sequence, "answer", 0), now_ns);
    for leg_index in 0..grant.spec.destinations.len() as u8 {
        let receipt =
            RelayEvent::Receipt { flow, sequence, leg_index, verdict: Verdict::Delivered };
        attachment.send_event(*stream_index, receipt, Priority::Deferrable);
        pending.insert((flow, sequence, "receipt", leg_index), now_ns);
        if grant.spec.class == FlowClass::Trip {
            let (name, result) = (grant.name.clone(), Ok(Outcome::Confirmed));
            let report = OutcomeReport { flow, name, sequence, leg_index, result };
            attachment.send_request(
                *stream_index,
                ClientRequest::ReportOutcome(report),
                Priority::Normal,
            );
            pending.insert((flow, sequence, "report", leg_index), now_ns);
        }
    }
}

macro_rules! define_tests {
    ($($name:ident: $interference:ident,)+) => {$(
        #[test]
        fn $name() {
            (0..SEED_COUNT).for_each(|seed| check_bounds(seed, Interference::$interference));
        }
    )+};
}

define_tests! {
    bounds_hold_among_admitted_flows: None,
    bounds_hold_beside_exports: Exports,
    bounds_and_the_share_of_a_planner_hold_beside_that_planner: Planner,
    bounds_hold_beside_bulk_packets: Bulk,
    bounds_hold_beside_a_flood_of_operations: Operations,
    bounds_hold_beside_a_flood_of_pings: Pings,
    bounds_hold_beside_a_flood_of_acknowledgements: Acknowledgements,
    bounds_hold_beside_a_flood_of_session_requests: Subscriptions,
    bounds_hold_beside_a_flow_over_its_contract: SenderOverContract,
    bounds_hold_beside_a_backlog_of_expired_messages: ExpiredMessages,
    bounds_hold_with_a_spare_copy_of_each_delivery: SpareCopies,
}
