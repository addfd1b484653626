//! Registration, fencing and the forwarding of operations, against scripted planners.

use std::sync::Arc;

use flatwire_control::messages::*;
use flatwire_control::{EdgeInput, KeyEvent, TransportEvent};
use flatwire_model::*;

use crate::grid::{Grid, to_node};

/// The relay under test. It hosts planner 0, which it therefore tries first.
const RELAY: usize = 0;
const TOKEN: OperationToken = OperationToken(7);

fn create_install(flow: u64) -> Instruction {
    let spec = FlowSpec {
        source: EndpointId(0),
        destinations: vec![EndpointId(1)],
        class: FlowClass::Trip,
        deadline_ns: 40 * NS_PER_MS,
        max_message_bytes: 100,
        burst_messages: 1,
        message_interval_ns: NS_PER_S,
        protection: Protection::None,
    };
    let routes =
        vec![Route { ingress: RelayId::from_index(RELAY), egress: RelayId(5), paths: Vec::new() }];
    let legs = vec![Leg { destination: EndpointId(1), routes }];
    let grant =
        Grant { flow: FlowId(flow), version: 0, name: "trip".into(), spec, bound_ns: 0, legs };
    Instruction::Install { grant: Arc::new(grant), is_ingress_enabled: true }
}

fn create_batch(term: u64, log_index: u64, instructions: Vec<Instruction>) -> InstructionBatch {
    InstructionBatch {
        version_proof: Default::default(),
        version: LedgerVersion { term, log_index },
        network_version: 0,
        instructions,
    }
}

fn call_relay(grid: &mut Grid, planner: usize, request: RelayRequest) -> RelayReply {
    let id = grid.planners[planner].send_request(
        grid.now_ns,
        to_node(RELAY),
        ControlPriority::Setup,
        encode(&request),
        NS_PER_S,
    );
    grid.run_for_ms(50);
    let reply = grid.planner_events[planner].iter().find_map(|event| match event {
        TransportEvent::Reply { request, result: Ok(body) } if *request == id => decode(body),
        _ => None,
    });
    reply.expect("the relay did not reply within 50 ms")
}

fn instruct_relay(
    grid: &mut Grid,
    term: u64,
    log_index: u64,
    instructions: Vec<Instruction>,
) -> RelayReply {
    call_relay(grid, 0, RelayRequest::Instruct(create_batch(term, log_index, instructions)))
}

/// Answers the relay's oldest unanswered request other than a link-state report, and returns it.
fn answer_request(grid: &mut Grid, planner: usize, reply: PlannerReply) -> PlannerRequest {
    loop {
        if let TransportEvent::Request { handle, body } = grid.planner_events[planner].remove(0)
            && let Some(request) = decode(&body).filter(|_| handle.peer == to_node(RELAY))
            && !matches!(request, PlannerRequest::LinkState { .. })
        {
            grid.planners[planner].send_reply(grid.now_ns, handle, encode(&reply));
            grid.run_for_ms(50);
            return request;
        }
    }
}

fn send_page(grid: &mut Grid, batch: InstructionBatch, has_more: bool) -> PlannerRequest {
    answer_request(grid, 0, PlannerReply::Registered(FlowPage { incarnation: 3, batch, has_more }))
}

/// Returns a grid whose relay has registered with planner 0 in term 1, and the relay's boot id.
fn create_registered_grid() -> (Grid, u64) {
    let mut grid = Grid::new(2, 3, 10_000_000);
    let PlannerRequest::Register { boot_id, .. } =
        send_page(&mut grid, create_batch(1, 10, vec![]), false)
    else {
        panic!("the first request is not a registration");
    };
    assert_eq!(take_inputs(&mut grid), [EdgeInput::Registered { incarnation: 3 }]);
    (grid, boot_id)
}

fn take_inputs(grid: &mut Grid) -> Vec<EdgeInput> {
    grid.edge_inputs[RELAY]
        .drain(..)
        .filter(|input| !matches!(input, EdgeInput::Key(_) | EdgeInput::StartingRelays(_)))
        .collect()
}

fn submit_operation(grid: &mut Grid) {
    let now_ns = grid.now_ns;
    grid.get_relay(RELAY).submit_operation(
        now_ns,
        TOKEN,
        Operation::List { source: None, after: None },
    );
    grid.run_for_ms(50);
}

fn send_result(
    grid: &mut Grid,
    planner: usize,
    boot_id: u64,
    batch: InstructionBatch,
    result: OperationResult,
) {
    let results = vec![(TOKEN, result)];
    call_relay(
        grid,
        planner,
        RelayRequest::Notify(PlannerNotification::Results { boot_id, batch, results }),
    );
}

#[test]
fn older_terms_and_versions_change_nothing() {
    let (mut grid, _) = create_registered_grid();
    let is_stale = |reply| matches!(reply, RelayReply::Stale { .. });
    assert!(is_stale(instruct_relay(&mut grid, 1, 9, vec![create_install(1)])));
    assert!(!is_stale(instruct_relay(&mut grid, 2, 30, vec![Instruction::Remove(FlowId(1))])));
    assert!(!is_stale(instruct_relay(
        &mut grid,
        2,
        20,
        vec![create_install(1), create_install(2)]
    )));
    assert!(is_stale(instruct_relay(&mut grid, 1, 40, vec![create_install(3)])));
    let expected = [Instruction::Remove(FlowId(1)), create_install(2)];
    assert_eq!(take_inputs(&mut grid), expected.map(EdgeInput::Instruction));
}

#[test]
fn a_delayed_install_is_rejected_after_its_tombstone_is_evicted() {
    let (mut grid, _) = create_registered_grid();
    instruct_relay(&mut grid, 1, 30, (0..10_000).map(FlowId).map(Instruction::Remove).collect());
    let minimum = LedgerVersion { term: 1, log_index: 30 };
    assert_eq!(
        instruct_relay(&mut grid, 1, 20, vec![create_install(0)]),
        RelayReply::Stale { minimum }
    );
}

#[test]
fn pages_remove_omitted_flows_but_not_those_installed_later() {
    let mut grid = Grid::new(2, 3, 10_000_000);
    instruct_relay(&mut grid, 1, 5, vec![create_install(1), create_install(3)]);
    instruct_relay(&mut grid, 1, 20, vec![create_install(4)]);
    take_inputs(&mut grid);
    send_page(&mut grid, create_batch(1, 10, vec![create_install(2)]), true);
    let expected = [create_install(2), Instruction::Remove(FlowId(1))];
    assert_eq!(take_inputs(&mut grid), expected.map(EdgeInput::Instruction));
    let request = send_page(&mut grid, create_batch(1, 11, vec![]), false);
    assert!(matches!(request, PlannerRequest::Register { after: Some(FlowId(2)), .. }));
    let expected = [
        EdgeInput::Instruction(Instruction::Remove(FlowId(3))),
        EdgeInput::Registered { incarnation: 3 },
    ];
    assert_eq!(take_inputs(&mut grid), expected);
}

#[test]
fn a_flow_is_removed_before_another_takes_its_identifier() {
    let (mut grid, _) = create_registered_grid();
    let mut other = create_install(1);
    let Instruction::Install { grant, .. } = &mut other else { unreachable!() };
    Arc::make_mut(grant).name = "other".into();
    instruct_relay(&mut grid, 1, 20, vec![create_install(1)]);
    instruct_relay(&mut grid, 2, 1, vec![other.clone()]);
    let expected = [create_install(1), Instruction::Remove(FlowId(1)), other];
    assert_eq!(take_inputs(&mut grid), expected.map(EdgeInput::Instruction));
}

#[test]
fn a_restored_ledger_makes_the_relay_read_its_flows_again() {
    let (mut grid, _) = create_registered_grid();
    instruct_relay(&mut grid, 1, 20, vec![create_install(1)]);
    call_relay(&mut grid, 0, RelayRequest::Notify(PlannerNotification::Leader { term: 1 << 32 }));
    send_page(&mut grid, create_batch(1 << 32, 1, vec![]), false);
    assert!(
        take_inputs(&mut grid).contains(&EdgeInput::Instruction(Instruction::Remove(FlowId(1))))
    );
}

#[test]
fn an_operation_follows_the_leader_and_has_one_result() {
    let (mut grid, boot_id) = create_registered_grid();
    submit_operation(&mut grid);
    let submit =
        answer_request(&mut grid, 0, PlannerReply::NotLeader { leader: Some(PlannerId(2)) });
    assert_eq!(answer_request(&mut grid, 2, PlannerReply::Accepted), submit);
    call_relay(&mut grid, 1, RelayRequest::Notify(PlannerNotification::Leader { term: 2 }));
    let PlannerRequest::Submit { term: 1, operations, .. } = submit else {
        panic!("expected a submission in term 1, got {submit:?}")
    };
    let expected = PlannerRequest::Submit { boot_id, network_version: 0, term: 2, operations };
    assert_eq!(answer_request(&mut grid, 1, PlannerReply::Accepted), expected);
    let refusal = OperationResult::Refused(Refusal::Overloaded);
    send_result(&mut grid, 2, boot_id, InstructionBatch::default(), refusal.clone());
    send_result(&mut grid, 1, boot_id ^ 1, InstructionBatch::default(), refusal);
    let result = OperationResult::Granted(FlowId(1));
    send_result(&mut grid, 1, boot_id, InstructionBatch::default(), result.clone());
    send_result(&mut grid, 1, boot_id, InstructionBatch::default(), result.clone());
    grid.run_for_ms(6_000);
    assert_eq!(take_inputs(&mut grid), [EdgeInput::OperationResult { token: TOKEN, result }]);
}

#[test]
fn a_refusal_from_an_earlier_term_of_the_same_planner_is_ignored() {
    let (mut grid, boot_id) = create_registered_grid();
    submit_operation(&mut grid);
    answer_request(&mut grid, 0, PlannerReply::StaleTerm { term: 3 });
    let submit = answer_request(&mut grid, 0, PlannerReply::Accepted);
    assert!(matches!(submit, PlannerRequest::Submit { term: 3, .. }), "{submit:?}");
    let result = OperationResult::Refused(Refusal::Overloaded);
    send_result(&mut grid, 0, boot_id, create_batch(1, 20, vec![]), result.clone());
    assert_eq!(take_inputs(&mut grid), []);
    send_result(&mut grid, 0, boot_id, create_batch(3, 30, vec![]), result.clone());
    assert_eq!(take_inputs(&mut grid), [EdgeInput::OperationResult { token: TOKEN, result }]);
}

#[test]
fn an_unanswered_operation_is_reported_as_pending() {
    let (mut grid, _) = create_registered_grid();
    submit_operation(&mut grid);
    grid.run_for_ms(5_000);
    assert_eq!(
        take_inputs(&mut grid),
        [EdgeInput::OperationResult { token: TOKEN, result: OperationResult::Pending }]
    );
}

#[test]
fn a_grant_is_reported_only_after_the_key_for_its_egress() {
    let (mut grid, boot_id) = create_registered_grid();
    submit_operation(&mut grid);
    send_result(
        &mut grid,
        0,
        boot_id,
        create_batch(1, 20, vec![create_install(1)]),
        OperationResult::Granted(FlowId(1)),
    );
    assert!(matches!(
        grid.edge_inputs[RELAY][..],
        [
            EdgeInput::Instruction(_),
            ..,
            EdgeInput::Key(KeyEvent::SendKeySelected { .. }),
            EdgeInput::OperationResult { .. }
        ]
    ));
}

#[test]
fn a_restarted_relay_is_reported_as_starting_before_its_links_are_up() {
    let (mut grid, _) = create_registered_grid();
    // The first boot stays starting for 200 ms after its registration.
    grid.run_for_ms(300);
    grid.relays[RELAY] = None;
    grid.notify_neighbors(RELAY, false);
    grid.run_for_ms(100);
    grid.edge_inputs[5].clear();
    grid.start_relay(RELAY);
    grid.notify_neighbors(RELAY, true);
    grid.run_for_ms(100);
    let [EdgeInput::StartingRelays(relays), .., EdgeInput::LinkState { down_links }] =
        &grid.edge_inputs[5][..]
    else {
        panic!("unexpected inputs {:?}", grid.edge_inputs[5]);
    };
    assert!(relays.contains(&RelayId::from_index(RELAY)) && down_links.is_empty());
}

#[test]
fn restored_ledger_may_give_a_grant_version_other_routes() {
    let (mut grid, _) = create_registered_grid();
    instruct_relay(&mut grid, 1, 11, vec![create_install(1)]);
    take_inputs(&mut grid);
    let mut install = create_install(1);
    let Instruction::Install { grant, .. } = &mut install else { unreachable!() };
    Arc::make_mut(grant).legs[0].routes[0].egress = RelayId(4);
    instruct_relay(&mut grid, 1 << EPOCH_SHIFT, 1, vec![install.clone()]);
    assert_eq!(take_inputs(&mut grid), [EdgeInput::Instruction(install)]);
}

#[test]
fn registration_is_repeated_when_its_planner_starts_a_tenure() {
    let mut grid = Grid::new(2, 3, 10_000_000);
    grid.planner_events[0].clear();
    call_relay(&mut grid, 0, RelayRequest::Notify(PlannerNotification::Leader { term: 1 }));
    send_page(&mut grid, create_batch(1, 10, vec![]), false);
    assert_eq!(take_inputs(&mut grid), [EdgeInput::Registered { incarnation: 3 }]);
}

#[test]
fn no_open_is_refused_for_overload_before_the_relay_has_read_its_flows() {
    let mut grid = Grid::new(2, 3, 10_000_000);
    let registration_events = std::mem::take(&mut grid.planner_events[0]);
    let Instruction::Install { grant, .. } = create_install(1) else { unreachable!() };
    let spec = FlowSpec { class: FlowClass::Telemetry, ..grant.spec.clone() };
    for index in 0..8_000 {
        let put = FlowPut {
            name: index.to_string(),
            change: FlowChange::Open(spec.clone()),
            expected: ExpectedRevision::default(),
            request_id: Some(index),
            is_sole_home: true,
        };
        let operation = Operation::Put { source: spec.source, put, is_id_ambiguous: false };
        let now_ns = grid.now_ns;
        grid.get_relay(RELAY).submit_operation(now_ns, OperationToken(index), operation);
    }
    for _ in 0..6 {
        grid.run_for_ms(200);
        answer_request(&mut grid, 0, PlannerReply::Accepted);
    }
    assert_eq!(take_inputs(&mut grid).first(), None);
    grid.planner_events[0] = registration_events;
    send_page(&mut grid, create_batch(0, 10, vec![]), false);
    let inputs = take_inputs(&mut grid);
    assert_eq!(inputs[0], EdgeInput::Registered { incarnation: 3 });
    let refusal = OperationResult::Refused(Refusal::Overloaded);
    assert!(matches!(&inputs[1], EdgeInput::OperationResult { result, .. } if *result == refusal));
}
