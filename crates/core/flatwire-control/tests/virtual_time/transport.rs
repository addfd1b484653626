//! Delivery, loss recovery and congestion control.

use flatwire_control::messages::{RelayRequest, encode};
use flatwire_control::{
    EdgeInput, MAX_MESSAGE_BYTES, PeerBody, RequestError, RequestId, TransportEvent,
};
use flatwire_model::{ControlPriority, NS_PER_S, NodeId, PlannerId, RelayId};

use crate::grid::{Grid, PLANNERS, to_node};

fn create_body(byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|index| (index % 251) as u8).collect()
}

fn send_request(grid: &mut Grid, peer: NodeId, body: Vec<u8>) -> RequestId {
    grid.planners[0].send_request(grid.now_ns, peer, ControlPriority::Consensus, body, 5 * NS_PER_S)
}

fn list_replies(grid: &Grid, id: RequestId) -> Vec<Result<Vec<u8>, RequestError>> {
    let replies = grid.planner_events[0].iter().filter_map(|event| match event {
        TransportEvent::Reply { request, result } if *request == id => Some(result.clone()),
        _ => None,
    });
    replies.collect()
}

#[test]
fn messages_of_every_size_arrive_once_over_eight_lossy_hops() {
    let mut grid = Grid::new(2, 9, 10_000_000);
    grid.loss_rate = 0.01;
    let expected: Vec<_> = (0..1_000).map(create_body).collect();
    for body in &expected {
        grid.send_to_relay(0, 8, body);
        grid.run_for_ms(5);
    }
    grid.run_for_ms(500);
    let mut received = grid.list_peer_messages(8);
    received.sort();
    assert!(received == expected, "{} of 1000 messages arrived", received.len());
}

#[test]
fn a_request_of_four_mebibytes_is_echoed_within_two_seconds_despite_loss() {
    let mut grid = Grid::new(2, 3, 100_000_000);
    grid.loss_rate = 0.01;
    let id = send_request(&mut grid, PLANNERS[2], create_body(4 << 20));
    grid.run_for_ms(1_000);
    let Some(TransportEvent::Request { handle, body }) = grid.planner_events[2].pop() else {
        panic!("the request did not arrive");
    };
    grid.planners[2].send_reply(grid.now_ns, handle, body);
    grid.run_for_ms(1_000);
    assert!(list_replies(&grid, id) == [Ok(create_body(4 << 20))]);
}

#[test]
fn a_bulk_transfer_fills_a_slow_link_without_a_long_queue() {
    let mut grid = Grid::new(1, 5, 2_000_000);
    grid.send_to_relay(1, 3, b"first");
    grid.send_to_relay(0, 4, &create_body(300_000));
    grid.run_for_ms(1_000);
    grid.send_to_relay(0, 3, b"second");
    // A handshake and the message: two passes through the queue.
    grid.run_for_ms(100);
    assert_eq!(grid.list_peer_messages(3).len(), 2);
    grid.run_for_ms(500);
    assert_eq!(grid.list_peer_messages(4).len(), 1, "goodput is below 75% of the link rate");
}

#[test]
fn a_message_bypasses_any_crashed_transit_relay_without_link_state() {
    for crashed in 1..11 {
        let mut grid = Grid::new(3, 4, 10_000_000);
        grid.send_to_relay(0, 11, b"before");
        grid.run_for_ms(100);
        grid.relays[crashed] = None;
        for _ in 0..100 {
            grid.send_to_relay(0, 11, b"after");
            grid.run_for_ms(2);
        }
        grid.run_for_ms(30);
        assert_eq!(grid.list_peer_messages(11).len(), 101, "crashed relay {crashed}");
    }
}

#[test]
fn packets_in_flight_are_repeated_as_soon_as_their_route_loses_a_link() {
    let mut grid = Grid::new(2, 3, 100_000_000);
    send_request(&mut grid, PLANNERS[2], vec![]);
    grid.run_for_ms(200);
    grid.planner_events[2].clear();
    grid.relays[1] = None;
    let (priority, timeout_ns) = (ControlPriority::Restoration, 5 * NS_PER_S);
    grid.planners[0].send_request(
        grid.now_ns,
        PLANNERS[2],
        priority,
        create_body(9_000),
        timeout_ns,
    );
    grid.run_for_ms(5);
    grid.notify_neighbors(1, false);
    grid.run_for_ms(30);
    assert!(grid.planner_events[2].is_empty());
    let down_links = grid.get_relay(0).get_status().down_links;
    grid.planners[0].set_down_links(&down_links);
    grid.run_for_ms(15);
    assert!(matches!(grid.planner_events[2][..], [TransportEvent::Request { .. }]));
}

#[test]
fn each_failed_request_reports_its_cause_once() {
    let mut grid = Grid::new(2, 3, 10_000_000);
    let unknown = NodeId::Planner(PlannerId(9));
    let cases = [
        (send_request(&mut grid, PLANNERS[1], vec![]), RequestError::Timeout),
        (send_request(&mut grid, PLANNERS[2], vec![]), RequestError::PeerRestarted),
        (send_request(&mut grid, unknown, vec![]), RequestError::UnknownPeer),
        (
            send_request(&mut grid, PLANNERS[1], vec![0; MAX_MESSAGE_BYTES + 1]),
            RequestError::QueueFull,
        ),
    ];
    grid.run_for_ms(500);
    grid.planners[2] = grid.create_planner(2);
    grid.planners[2].connect(grid.now_ns, PLANNERS[0]);
    grid.run_for_ms(10_000);
    for (id, error) in cases {
        assert_eq!(list_replies(&grid, id), [Err(error)]);
    }
}

#[test]
fn a_reply_to_an_earlier_boot_does_not_answer_a_new_request() {
    let mut grid = Grid::new(2, 3, 10_000_000);
    send_request(&mut grid, PLANNERS[1], vec![1]);
    grid.run_for_ms(500);
    let Some(TransportEvent::Request { handle, .. }) = grid.planner_events[1].pop() else {
        panic!("the request did not arrive");
    };
    grid.planners[0] = grid.create_planner(0);
    let id = send_request(&mut grid, PLANNERS[1], vec![2]);
    grid.run_for_ms(500);
    grid.planners[1].send_reply(grid.now_ns, handle, vec![1]);
    grid.run_for_ms(5_000);
    assert_eq!(list_replies(&grid, id), [Err(RequestError::Timeout)]);
}

#[test]
fn a_backlog_of_peer_messages_is_reported_until_they_are_acknowledged() {
    let mut grid = Grid::new(1, 5, 200_000);
    let list_reports = |grid: &Grid| {
        Vec::from_iter(grid.edge_inputs[3].iter().filter_map(|input| match input {
            EdgeInput::PeerBacklog { has_backlog, .. } => Some(*has_backlog),
            _ => None,
        }))
    };
    for expected in [&[][..], &[true]] {
        grid.send_to_relay(3, 4, &create_body(5_000));
        grid.run_for_ms(100);
        assert_eq!(list_reports(&grid), expected);
    }
    grid.run_for_ms(1_000);
    assert_eq!(list_reports(&grid), [true, false]);
}

#[test]
fn a_reply_is_retransmitted_for_as_long_as_its_request_waits() {
    let mut grid = Grid::new(2, 3, 10_000_000);
    let priority = ControlPriority::Setup;
    let id =
        grid.planners[0].send_request(grid.now_ns, PLANNERS[1], priority, vec![], 20 * NS_PER_S);
    grid.run_for_ms(500);
    let Some(TransportEvent::Request { handle, .. }) = grid.planner_events[1].pop() else {
        panic!("the request did not arrive");
    };
    grid.loss_rate = 1.0;
    grid.planners[1].send_reply(grid.now_ns, handle, vec![1]);
    grid.run_for_ms(6_000);
    grid.loss_rate = 0.0;
    grid.run_for_ms(500);
    assert_eq!(list_replies(&grid, id), [Ok(vec![1])]);
}

/// Sends a request to relay 4 whose timeout is 1 s.
fn send_transfer(grid: &mut Grid, byte_count: usize) -> RequestId {
    let body = encode(&RelayRequest::Management(create_body(byte_count)));
    let priority = ControlPriority::Telemetry;
    grid.planners[0].send_request(grid.now_ns, to_node(4), priority, body, NS_PER_S)
}

/// Answers the requests that have reached relay 4, in order.
fn send_replies(grid: &mut Grid, byte_counts: &[usize]) {
    let (now_ns, handles) = (grid.now_ns, std::mem::take(&mut grid.management_handles));
    assert_eq!(handles.len(), byte_counts.len());
    for (handle, &byte_count) in handles.into_iter().zip(byte_counts) {
        grid.get_relay(4).send_management_reply(now_ns, handle, create_body(byte_count));
    }
}

#[test]
fn transfers_outlast_their_timeout_while_they_make_progress_and_delay_no_short_reply() {
    let mut grid = Grid::new(1, 5, 64_000);
    grid.run_for_ms(2_000);
    let ids = [30_000, 0, 0].map(|byte_count| send_transfer(&mut grid, byte_count));
    while grid.management_handles.len() < ids.len() {
        assert!(ids.iter().all(|&id| list_replies(&grid, id).is_empty()));
        grid.run_for_ms(10);
    }
    send_replies(&mut grid, &[100_000, 100_000, 10]);
    let list_successes = |grid: &Grid| {
        ids.map(|id| Vec::from_iter(list_replies(grid, id).iter().map(Result::is_ok)))
    };
    grid.run_for_ms(1_000);
    assert_eq!(list_successes(&grid), [vec![], vec![], vec![true]]);
    grid.run_for_ms(40_000);
    assert_eq!(list_successes(&grid), [[true]; 3]);
}

#[test]
fn transfer_times_out_once_it_stops_and_other_transfers_prolong_no_unanswered_request() {
    let mut grid = Grid::new(1, 5, 64_000);
    grid.run_for_ms(2_000);
    let [answered, unanswered] = [0, 0].map(|byte_count| send_transfer(&mut grid, byte_count));
    grid.run_for_ms(200);
    grid.management_handles.pop();
    send_replies(&mut grid, &[100_000]);
    grid.run_for_ms(3_000);
    assert_eq!(list_replies(&grid, unanswered), [Err(RequestError::Timeout)]);
    assert_eq!(list_replies(&grid, answered), []);
    grid.loss_rate = 1.0;
    grid.run_for_ms(3_000);
    assert_eq!(list_replies(&grid, answered), [Err(RequestError::Timeout)]);
}

#[test]
fn repeated_lists_above_the_rate_of_a_link_delay_no_receipt_and_arrive_whole() {
    let mut grid = Grid::new(1, 5, 200_000);
    let list = Vec::from_iter((0..10).map(|index| vec![index; 2_000]));
    for index in 0..20 {
        let now_ns = grid.now_ns;
        grid.get_relay(3).send_to_relay(now_ns, RelayId(4), PeerBody::RepeatedList(list.clone()));
        grid.send_to_relay(3, 4, &[index]);
        grid.run_for_ms(300);
        assert!(grid.list_peer_messages(4).contains(&&[index][..]), "index = {index}");
    }
    grid.run_for_ms(1_500);
    let messages = grid.list_peer_messages(4);
    let counts = list.iter().map(|part| messages.iter().filter(|message| *message == part).count());
    let counts = Vec::from_iter(counts);
    assert!(counts.iter().all(|count| *count == counts[0] && *count >= 3), "counts = {counts:?}");
}
