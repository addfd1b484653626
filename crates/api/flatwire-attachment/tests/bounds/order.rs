//! What may overtake what on one stream, and what becomes of a backlog.

use flatwire_attachment::Service;
use flatwire_flow::api::{ClientRequest, IncomingFlow, Message, Priority, RelayEvent};
use flatwire_flow::timers::LEASE_NS;
use flatwire_model::timing::INGRESS_ALLOWANCE_NS;
use flatwire_model::{
    EndpointId, FlowClass, FlowId, FlowSpec, FrameDeadline, FrameDirections, FrameLoad, Grant,
    NS_PER_MS, Protection,
};

use crate::harness::{Attachment, BOOKABLE_BYTES_PER_MS, create_attach};

fn create_grant(flow: u64, class: FlowClass, bound_ms: u64, burst_messages: u32) -> Grant {
    let spec = FlowSpec {
        source: EndpointId(0),
        destinations: vec![EndpointId(1)],
        class,
        deadline_ns: bound_ms * NS_PER_MS,
        max_message_bytes: 2_000,
        burst_messages,
        message_interval_ns: NS_PER_MS,
        protection: Protection::None,
    };
    let (flow, name, legs) = (FlowId(flow), "flow".to_owned(), Vec::new());
    Grant { flow, version: 1, name, bound_ns: spec.deadline_ns, spec, legs }
}

fn create_message(flow: u64, sequence: u64, origin_ns: u64) -> Message {
    let payload = vec![0; 2_000].into();
    Message { flow: FlowId(flow), sequence, origin_ns, payload, ..Message::default() }
}

fn create_send(attachment: &Attachment, flow: u64, sequence: u64) -> ClientRequest {
    ClientRequest::Send(create_message(flow, sequence, attachment.now_ns))
}

fn collect_requests(attachment: &mut Attachment, tick_count: usize) -> Vec<ClientRequest> {
    let requests = (0..tick_count).flat_map(|_| attachment.run_tick().requests);
    requests.map(|(_, request)| request).collect()
}

#[test]
fn nothing_overtakes_attach() {
    let mut attachment = Attachment::new();
    let index = attachment.open_stream();
    let expected =
        [create_attach(), ClientRequest::Ping { client_ns: 1 }, create_send(&attachment, 1, 0)];
    for (request, priority) in
        expected.iter().zip([Priority::Normal, Priority::Urgent, Priority::Urgent])
    {
        attachment.send_request(index, request.clone(), priority);
    }
    assert_eq!(collect_requests(&mut attachment, 2), expected);
}

#[test]
fn confirm_pause_follows_the_earlier_messages_and_holds_up_no_later_one() {
    let mut attachment = Attachment::new();
    let index = attachment.attach_client();
    attachment.install_flow(index, create_grant(1, FlowClass::Telemetry, 4_000, 100));
    attachment.install_flow(index, create_grant(2, FlowClass::Alarm, 40, 1));
    let mut expected =
        Vec::from_iter((0..100).map(|sequence| create_send(&attachment, 1, sequence)));
    expected.extend([ClientRequest::ConfirmPause { length_ns: 1 }, create_send(&attachment, 2, 0)]);
    for request in &expected {
        attachment.send_request(index, request.clone(), Priority::Normal);
    }
    expected.rotate_right(1);
    assert!(collect_requests(&mut attachment, 100) == expected);
}

#[test]
fn delivery_takes_only_the_announcement_of_its_own_flow_along() {
    let mut attachment = Attachment::new();
    let index = attachment.attach_client();
    attachment.install_flow(index, create_grant(2_000, FlowClass::Trip, 40, 1));
    let create_announcement = |flow| {
        let (name, source) = ("flow".to_owned(), "source".to_owned());
        let (flow, class, bound_ns) = (FlowId(flow), FlowClass::Trip, 40 * NS_PER_MS);
        RelayEvent::IncomingFlow(IncomingFlow { flow, name, source, class, bound_ns })
    };
    (1..=2_000)
        .for_each(|flow| attachment.send_event(index, create_announcement(flow), Priority::Urgent));
    let delivery = RelayEvent::Deliver(create_message(2_000, 0, attachment.now_ns));
    attachment.send_event(index, delivery.clone(), Priority::Urgent);
    let events = Vec::from_iter(attachment.run_tick().events.into_iter().map(|(_, event)| event));
    assert!(events.windows(2).any(|pair| pair == [create_announcement(2_000), delivery.clone()]));
}

#[test]
fn trip_overtakes_a_burst_of_alarms_with_its_bound() {
    let mut attachment = Attachment::new();
    let index = attachment.attach_client();
    attachment.install_flow(index, create_grant(1, FlowClass::Alarm, 40, 22));
    attachment.install_flow(index, create_grant(2, FlowClass::Trip, 40, 1));
    for sequence in 0..22 {
        attachment.send_request(index, create_send(&attachment, 1, sequence), Priority::Alarm);
    }
    collect_requests(&mut attachment, 10);
    let trip = create_send(&attachment, 2, 0);
    attachment.send_request(index, trip.clone(), Priority::Urgent);
    assert!(collect_requests(&mut attachment, 1).contains(&trip));
}

/// A relay of release 0.12.0 states no contracts.
#[test]
fn burst_without_contracts_delays_neither_a_trip_nor_another_client() {
    let mut attachment = Attachment::new();
    let [first, second] = [(); 2].map(|()| attachment.open_stream());
    for index in [first, second] {
        attachment.send_request(index, create_attach(), Priority::Urgent);
    }
    for sequence in 0..500 {
        attachment.send_request(first, create_send(&attachment, 1, sequence), Priority::Normal);
    }
    collect_requests(&mut attachment, 100);
    for (index, flow, priority, tick_count) in
        [(first, 2, Priority::Urgent, 1), (second, 3, Priority::Alarm, 3)]
    {
        let message = create_send(&attachment, flow, 0);
        attachment.send_request(index, message.clone(), priority);
        assert!(collect_requests(&mut attachment, tick_count).contains(&message), "{priority:?}");
    }
}

/// The frames stop for 1 s while a flow that fills 75% of them continues.
#[test]
fn flow_recovers_within_its_bound_after_a_stall() {
    let mut attachment = Attachment::new();
    let index = attachment.attach_client();
    attachment.install_flow(index, create_grant(1, FlowClass::Trip, 100, 1));
    attachment.saturate_stream(Service::Manage, Priority::Normal);
    let mut ages_ns = Vec::new();
    for sequence in 0..1_500 {
        attachment.send_request(index, create_send(&attachment, 1, sequence), Priority::Urgent);
        if sequence < 1_000 {
            attachment.now_ns += NS_PER_MS;
            continue;
        }
        for request in collect_requests(&mut attachment, 1) {
            let ClientRequest::Send(message) = request else { panic!("{request:?}") };
            ages_ns
                .extend((message.sequence >= 1_000).then(|| attachment.now_ns - message.origin_ns));
        }
    }
    assert_eq!(ages_ns.len(), 500);
    assert!(ages_ns.iter().all(|&age_ns| age_ns < 100 * NS_PER_MS), "{ages_ns:?}");
}

#[test]
fn backlog_of_a_stalled_receiver_delays_no_other_client() {
    let mut attachment = Attachment::new();
    let [stalled, other] = [(); 2].map(|()| attachment.attach_client());
    attachment.install_flow(stalled, create_grant(1, FlowClass::Trip, 200, 1));
    attachment.install_flow(other, create_grant(2, FlowClass::Alarm, 40, 1));
    let mut ages_ns = Vec::new();
    for sequence in 0..5_000 {
        attachment.streams[stalled].is_reading = sequence >= 4_000;
        let now_ns = attachment.now_ns;
        attachment.send_event(
            stalled,
            RelayEvent::Deliver(create_message(1, sequence, now_ns)),
            Priority::Urgent,
        );
        if sequence % 100 == 0 {
            attachment.send_event(
                other,
                RelayEvent::Deliver(create_message(2, sequence, now_ns)),
                Priority::Alarm,
            );
        }
        for (index, event) in attachment.run_tick().events {
            let RelayEvent::Deliver(message) = event else { panic!("{event:?}") };
            ages_ns.extend((index == other).then(|| attachment.now_ns - message.origin_ns));
        }
    }
    assert_eq!(ages_ns.len(), 50);
    assert!(ages_ns.iter().all(|&age_ns| age_ns <= 20 * NS_PER_MS), "{ages_ns:?}");
}

/// Each end's allowance and the time that the routes leave are all that the bound has for the frames.
#[test]
fn admitted_burst_crosses_within_the_allowance_of_its_bound() {
    let limit =
        FrameDirections { to_relay: BOOKABLE_BYTES_PER_MS, to_proxy: BOOKABLE_BYTES_PER_MS };
    let mut admitted_count = 0;
    for slack_ns in (0..40).map(|slack_ms| slack_ms * NS_PER_MS) {
        let mut grant = create_grant(1, FlowClass::Alarm, 40, 22);
        grant.spec.message_interval_ns = 100 * NS_PER_MS;
        let (mut load, deadline) =
            (FrameLoad::default(), FrameDeadline::from_slack(&grant.spec, slack_ns));
        load.add_flow(&grant.name, &grant.spec, deadline, |_| true);
        if load.compute_bytes_per_ms().exceeds_limit(limit) {
            continue;
        }
        admitted_count += 1;
        let mut attachment = Attachment::new();
        let [sender, receiver] = [(); 2].map(|()| attachment.attach_client());
        attachment.deadlines.insert(grant.flow, deadline);
        attachment.install_flow(sender, grant);
        for sequence in 0..22 {
            attachment.send_request(sender, create_send(&attachment, 1, sequence), Priority::Alarm);
        }
        let mut delivered_count = 0;
        for _ in 0..(slack_ns + 2 * INGRESS_ALLOWANCE_NS) / NS_PER_MS {
            let arrivals = attachment.run_tick();
            delivered_count += arrivals.events.len();
            for (_, request) in arrivals.requests {
                let ClientRequest::Send(message) = request else { panic!("{request:?}") };
                attachment.send_event(receiver, RelayEvent::Deliver(message), Priority::Alarm);
            }
        }
        assert_eq!(delivered_count, 22, "slack_ns = {slack_ns}");
    }
    assert!(admitted_count >= 10, "admitted_count = {admitted_count}");
}

#[test]
fn trip_waits_for_no_message_that_its_stream_has_begun() {
    let mut attachment = Attachment::new();
    let index = attachment.attach_client();
    for (flow, bound_ms) in [(1, 4_000), (2, 1_000), (3, 200)] {
        let mut grant = create_grant(flow, FlowClass::Telemetry, bound_ms, 1);
        grant.spec.max_message_bytes = 16_384;
        attachment.install_flow(index, grant);
    }
    attachment.install_flow(index, create_grant(4, FlowClass::Trip, 40, 1));
    for flow in 1..=3 {
        let payload = vec![0; 16_384].into();
        let message = Message { payload, ..create_message(flow, 0, attachment.now_ns) };
        attachment.send_request(index, ClientRequest::Send(message), Priority::Normal);
        assert!(collect_requests(&mut attachment, 1).is_empty());
    }
    let trip = create_send(&attachment, 4, 0);
    attachment.send_request(index, trip.clone(), Priority::Urgent);
    assert!(collect_requests(&mut attachment, 1) == [trip]);
    assert_eq!(collect_requests(&mut attachment, 20).len(), 3);
}

#[test]
fn flow_without_a_booking_follows_booked_ones_until_it_gains_one() {
    let mut attachment = Attachment::new();
    let index = attachment.attach_client();
    attachment.deadlines.insert(FlowId(1), FrameDeadline::UNBOOKED);
    attachment.install_flow(index, create_grant(1, FlowClass::Alarm, 40, 1));
    attachment.install_flow(index, create_grant(2, FlowClass::Telemetry, 4_000, 1));
    for (sequence, expected_flows) in [(0, [2, 1]), (1, [1, 2])] {
        for flow in [1, 2] {
            attachment.send_request(
                index,
                create_send(&attachment, flow, sequence),
                Priority::Normal,
            );
            let delivery = RelayEvent::Deliver(create_message(flow, sequence, attachment.now_ns));
            attachment.send_event(index, delivery, Priority::Normal);
        }
        for expected_flow in expected_flows.map(FlowId) {
            let arrivals = attachment.run_tick();
            assert!(
                matches!(&arrivals.requests[..], [(_, ClientRequest::Send(message))] if message.flow == expected_flow)
            );
            assert!(
                matches!(&arrivals.events[..], [(_, RelayEvent::Deliver(message))] if message.flow == expected_flow)
            );
        }
        attachment.deadlines.clear();
        attachment.send_event(
            index,
            RelayEvent::Accepted { flow: FlowId(1), sequence },
            Priority::Normal,
        );
        collect_requests(&mut attachment, 100);
    }
}

#[test]
#[should_panic(expected = "known issue 21.1")]
fn pings_of_many_receivers_cross_within_a_lease_beside_full_frames() {
    const RECEIVER_COUNT: u64 = 2_000;
    let mut attachment = Attachment::new();
    (0..RECEIVER_COUNT).for_each(|_| _ = attachment.attach_client());
    let mut grant = create_grant(1, FlowClass::Telemetry, 4_000, 2_400);
    grant.spec.message_interval_ns = 1_000 * NS_PER_MS;
    attachment.install_flow(0, grant);
    attachment.saturate_stream(Service::Planner, Priority::Normal);
    attachment.saturate_stream(Service::Manage, Priority::Normal);
    for tick_index in 0..1_800 {
        // The burst of 2,400 messages, as the stream's window takes it.
        for sequence in (2 * tick_index..2 * tick_index + 2).filter(|&sequence| sequence < 2_400) {
            attachment.send_request(0, create_send(&attachment, 1, sequence), Priority::Normal);
        }
        for index in (tick_index % 250..RECEIVER_COUNT).step_by(250) {
            let ping = ClientRequest::Ping { client_ns: attachment.now_ns };
            attachment.send_request(index as usize, ping, Priority::Urgent);
        }
        for request in collect_requests(&mut attachment, 1) {
            if let ClientRequest::Ping { client_ns } = request {
                assert!(attachment.now_ns - client_ns <= LEASE_NS, "known issue 21.1");
            }
        }
    }
}

/// A plan gives a circuit's whole bound to its routes, and the relay gives it the longest window.
#[test]
#[should_panic(expected = "known issue X21")]
fn burst_of_a_circuit_crosses_within_what_its_routes_leave() {
    let mut attachment = Attachment::new();
    let index = attachment.attach_client();
    attachment.install_flow(index, create_grant(3 << 51, FlowClass::Alarm, 40, 22));
    for sequence in 0..22 {
        attachment.send_request(
            index,
            create_send(&attachment, 3 << 51, sequence),
            Priority::Alarm,
        );
    }
    let tick_count = (INGRESS_ALLOWANCE_NS / NS_PER_MS) as usize;
    assert_eq!(collect_requests(&mut attachment, tick_count).len(), 22, "known issue X21");
}
