//! A name keeps one sender and one order while its flow is replaced.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_control::EdgeInput;
use flatwire_control::messages::Instruction;
use flatwire_edge::describe_grant;
use flatwire_flow::EndpointEvent;
use flatwire_flow::Outcome::{Confirmed, NotDelivered, Unconfirmed};
use flatwire_flow::api::Rejection;
use flatwire_model::{FlowClass, FlowId, FlowState, Grant, NS_PER_MS, NS_PER_S, Network};
use rand::RngExt;

use crate::harness::*;

const SEED_COUNT: u64 = 40;

/// Routes 0>3 and 1>2, whose first hops no route of `build_dual_homed_grant` has.
fn build_successor(predecessor: &Grant) -> Grant {
    let mut grant = Grant { flow: FlowId(predecessor.flow.0 + 1), ..predecessor.clone() };
    grant.legs[0].routes = vec![build_route(&[&[0, 3]]), build_route(&[&[1, 2]])];
    grant
}

fn install_grant(harness: &mut Harness, grant: &Grant) {
    let grant = Arc::new(grant.clone());
    let install = Instruction::Install { grant, is_ingress_enabled: true };
    harness.broadcast_control(EdgeInput::Instruction(install));
}

fn remove_flow(harness: &mut Harness, flow: FlowId) {
    harness.broadcast_control(EdgeInput::Instruction(Instruction::Remove(flow)));
}

fn send_network(harness: &mut Harness, network: &Network) {
    for relay in &mut harness.relays {
        relay.edge.handle_network(harness.now_ns + relay.offset_ns, network.clone().into());
    }
}

/// Gives all relays the next version of `network`, with `grant` as its only circuit. Returns that circuit.
fn publish_circuit(harness: &mut Harness, network: &mut Network, grant: &Grant) -> Grant {
    network.circuits.set_circuits([grant.to_circuit()]);
    send_network(harness, network);
    let circuit = Grant { flow: network.circuits.get_entries()[0].flow, ..grant.clone() };
    install_grant(harness, &circuit);
    circuit
}

/// Starts a flow with a bound of 1 s, whose routes take 500 ms.
fn start_slow_flow() -> Harness {
    let mut grant = Grant { bound_ns: NS_PER_S, ..build_dual_homed_grant() };
    grant.spec.deadline_ns = NS_PER_S;
    let mut harness = Harness::start(grant);
    harness.run_ms(1_500);
    harness.conditions[0][2].delay_ms = 500;
    harness.conditions[1][3].delay_ms = 500;
    harness
}

/// Sends `payload` on `flow` as soon as the session of `client` is active.
fn send_when_active(harness: &mut Harness, client: usize, flow: FlowId, payload: &'static str) {
    for _ in 0..4_000 {
        let Client { core, start_ns, .. } = &mut harness.clients[client];
        if core.send(harness.now_ns - *start_ns, flow, payload.into()).is_ok() {
            return;
        }
        harness.run_ms(1);
    }
    panic!("client {client} has no active session on flow {flow}");
}

fn attach_client(harness: &mut Harness, missing_home_index: Option<usize>) -> usize {
    let client = harness.start_client(harness.grant.spec.source, false);
    missing_home_index.into_iter().for_each(|index| harness.disconnect(client, index));
    harness.clients[client].core.attach_flow(0, "trip".into());
    client
}

fn list_end_reasons(harness: &Harness, client: usize) -> Vec<Rejection> {
    Vec::from_iter(harness.iter_events(client).filter_map(|event| match event {
        EndpointEvent::FlowEnded { reason, .. } => Some(*reason),
        _ => None,
    }))
}

#[test]
fn next_sender_waits_for_the_messages_of_every_kind_of_predecessor() {
    for (is_first_circuit, is_second_circuit) in
        [(false, false), (false, true), (true, true), (true, false)]
    {
        for missing_home_index in [None, Some(0), Some(1)] {
            let (mut harness, mut network) = (start_slow_flow(), build_network());
            let mut first = Grant::clone(&harness.grant);
            if is_first_circuit {
                first = publish_circuit(&mut harness, &mut network, &first);
                harness.run_ms(10);
                remove_flow(&mut harness, FLOW);
            }
            harness.send(SENDER, "earlier").unwrap();
            harness.run_ms(10);
            // Its bound is shorter than the remaining delay, and it does not cover the first sender.
            let mut second = build_successor(&build_dual_homed_grant());
            second.spec.burst_messages -= 1;
            if is_second_circuit {
                second = publish_circuit(&mut harness, &mut network, &second);
            } else {
                remove_flow(&mut harness, first.flow);
                install_grant(&mut harness, &second);
            }
            let successor = attach_client(&mut harness, missing_home_index);
            send_when_active(&mut harness, successor, second.flow, "later");
            harness.run_ms(2_000);
            let case = format!("{is_first_circuit}, {is_second_circuit}, {missing_home_index:?}");
            assert_eq!(harness.get_payloads(RECEIVER), ["earlier", "later"], "{case}");
        }
    }
}

#[test]
fn receiver_fails_a_message_that_another_flow_of_its_name_has_overtaken() {
    let mut harness = start_slow_flow();
    harness.send(SENDER, "earlier").unwrap();
    harness.run_ms(10);
    // Restarted homes know nothing of the first flow's messages.
    let second = build_successor(&build_dual_homed_grant());
    install_grant(&mut harness, &second);
    harness.crash_client(SENDER);
    harness.grant = second.clone().into();
    [0, 1].into_iter().for_each(|relay| harness.restart_relay(relay));
    harness.run_ms(20);
    let successor = attach_client(&mut harness, None);
    send_when_active(&mut harness, successor, second.flow, "later");
    harness.run_ms(2_000);
    assert_eq!(harness.get_payloads(RECEIVER), ["later"]);
}

#[test]
fn trip_does_not_overtake_a_waiting_message_of_its_name() {
    let mut grant = Grant { bound_ns: 2 * NS_PER_S, ..build_dual_homed_grant() };
    (grant.spec.class, grant.spec.deadline_ns) = (FlowClass::Control, grant.bound_ns);
    let mut harness = Harness::start(grant);
    harness.run_ms(2_500);
    harness.clients[RECEIVER].is_taking = false;
    harness.send(SENDER, "earlier").unwrap();
    harness.run_ms(10);
    // Restarted homes know nothing of the first flow's messages.
    let second = build_successor(&build_dual_homed_grant());
    install_grant(&mut harness, &second);
    harness.crash_client(SENDER);
    harness.grant = second.clone().into();
    [0, 1].into_iter().for_each(|relay| harness.restart_relay(relay));
    harness.run_ms(20);
    let successor = attach_client(&mut harness, None);
    send_when_active(&mut harness, successor, second.flow, "later");
    harness.run_ms(10);
    harness.clients[RECEIVER].is_taking = true;
    harness.run_ms(10);
    assert_eq!(harness.get_payloads(RECEIVER), ["earlier", "later"]);
}

#[test]
fn shorter_bound_does_not_overtake_a_message_that_a_new_receiver_holds() {
    // The later message expires unless the hold of 850 ms has ended.
    for (delay_ms, expected) in [(50, &["earlier"][..]), (900, &["earlier", "later"])] {
        let mut harness = start_slow_flow();
        harness.conditions = Default::default();
        harness.pause_client(RECEIVER, 5_000);
        let receiver = harness.start_receiver();
        harness.run_ms(delay_ms);
        harness.send(SENDER, "earlier").unwrap();
        harness.run_ms(10);
        // Restarted homes know nothing of the first flow's messages.
        let second = build_successor(&build_dual_homed_grant());
        install_grant(&mut harness, &second);
        harness.crash_client(SENDER);
        harness.grant = second.clone().into();
        [0, 1].into_iter().for_each(|relay| harness.restart_relay(relay));
        harness.run_ms(20);
        let successor = attach_client(&mut harness, None);
        send_when_active(&mut harness, successor, second.flow, "later");
        harness.run_ms(1_000);
        assert_eq!(harness.get_payloads(receiver), expected, "delay_ms {delay_ms}");
    }
}

#[test]
fn sender_at_one_home_fences_the_sender_of_the_replaced_flow_at_the_other() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.disconnect(SENDER, 1);
    harness.is_planner_silent = true;
    let mut smaller = build_dual_homed_grant();
    smaller.spec.burst_messages -= 1;
    let circuit = publish_circuit(&mut harness, &mut build_network(), &smaller);
    let successor = attach_client(&mut harness, Some(0));
    send_when_active(&mut harness, successor, circuit.flow, "new");
    assert_eq!(harness.send(SENDER, "old"), Err(Rejection::Fenced));
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(successor), [Confirmed]);
}

#[test]
fn running_sender_follows_each_circuit_that_covers_it_without_a_loss() {
    for grant in [build_dual_homed_grant(), build_single_homed_grant()] {
        let (mut harness, mut network) = (Harness::start(grant.clone()), build_network());
        let (mut current, mut expected) = (grant.clone(), Vec::new());
        // The last circuit covers the sender, but not its predecessor. Its routes are the fastest.
        for (added_burst, delay_ms) in [(2, 30), (1, 3)] {
            let mut next = grant.clone();
            next.spec.burst_messages += added_burst;
            for message_index in 0..20 {
                if message_index == 10 {
                    let circuit = publish_circuit(&mut harness, &mut network, &next);
                    harness.conditions = [[Condition { delay_ms, ..Condition::default() }; 5]; 5];
                    next = std::mem::replace(&mut current, circuit);
                }
                expected.push(expected.len().to_string());
                harness.send(SENDER, expected.last().unwrap().clone()).unwrap();
                harness.run_ms(10);
            }
            remove_flow(&mut harness, next.flow);
        }
        harness.run_until_outcomes();
        assert_eq!(harness.get_payloads(RECEIVER), expected);
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 40]);
        assert_eq!(harness.clients[RECEIVER].deliveries[39].1.flow.flow, current.flow);
        assert_eq!(list_end_reasons(&harness, SENDER), []);
        assert_eq!(harness.get_states(SENDER), []);
    }
}

#[test]
fn first_message_on_a_circuit_waits_for_no_predecessor_that_has_arrived() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.send(SENDER, "earlier").unwrap();
    publish_circuit(&mut harness, &mut build_network(), &build_dual_homed_grant());
    harness.run_ms(1);
    harness.send(SENDER, "later").unwrap();
    harness.run_ms(4);
    let deliveries = &harness.clients[RECEIVER].deliveries;
    assert!(deliveries.len() == 2 && deliveries[1].1.flow.flow.is_circuit());
}

#[test]
fn first_message_on_a_circuit_waits_only_until_its_predecessor_arrives() {
    let mut harness = start_slow_flow();
    harness.send(SENDER, "earlier").unwrap();
    let successor = build_successor(&harness.grant);
    publish_circuit(&mut harness, &mut build_network(), &successor);
    harness.run_ms(1);
    ["later", "last"].into_iter().for_each(|payload| _ = harness.send(SENDER, payload).unwrap());
    harness.run_ms(550);
    assert_eq!(harness.get_payloads(RECEIVER), ["earlier", "later", "last"]);
    assert!(harness.clients[RECEIVER].deliveries[1].1.flow.flow.is_circuit());
}

#[test]
fn sender_that_a_circuit_does_not_cover_runs_until_its_flow_is_closed() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let mut smaller = build_dual_homed_grant();
    smaller.spec.max_message_bytes -= 1;
    publish_circuit(&mut harness, &mut build_network(), &smaller);
    harness.run_ms(100);
    harness.send(SENDER, vec![0; 1_000]).unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
    remove_flow(&mut harness, FLOW);
    harness.listed_grants = Some(Vec::new());
    harness.run_ms(100);
    assert_eq!(list_end_reasons(&harness, SENDER), [Rejection::NotOpen]);
}

#[test]
fn sender_stays_on_its_flow_while_the_circuit_is_worse() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&[(0, 3)]);
    let successor = build_successor(&build_dual_homed_grant());
    let circuit = publish_circuit(&mut harness, &mut build_network(), &successor);
    for expected in [FLOW, circuit.flow] {
        harness.run_ms(2_000);
        harness.send(SENDER, "trip").unwrap();
        harness.run_ms(10);
        assert_eq!(harness.clients[RECEIVER].deliveries.last().unwrap().1.flow.flow, expected);
        harness.set_down_links(&[]);
    }
    assert_eq!(harness.get_states(SENDER), []);
}

#[test]
fn circuit_is_down_until_an_egress_that_missed_its_version_has_it() {
    let grant = build_single_homed_grant();
    let mut harness = Harness::start(grant.clone());
    harness.crash_client(SENDER);
    harness.isolate_relay(2);
    let circuit = publish_circuit(&mut harness, &mut build_network(), &grant);
    let removal = EdgeInput::Instruction(Instruction::Remove(circuit.flow));
    harness.queue_input(2, 0, RelayInput::Control(removal));
    harness.run_ms(2_000);
    harness.set_down_links(&[]);
    let sender = attach_client(&mut harness, None);
    for expected in [FlowState::Down, FlowState::Protected] {
        harness.run_ms(1_000);
        assert_eq!(harness.clients[sender].core.get_flow_state(circuit.flow), Some(expected));
        install_grant(&mut harness, &circuit);
    }
}

#[test]
fn sender_that_missed_the_handover_follows_the_circuit_when_it_reconnects() {
    let mut harness = Harness::start(build_dual_homed_grant());
    (0..2).for_each(|index| harness.disconnect(SENDER, index));
    publish_circuit(&mut harness, &mut build_network(), &build_dual_homed_grant());
    remove_flow(&mut harness, FLOW);
    harness.run_ms(2_000);
    (0..2).for_each(|index| harness.reconnect(SENDER, index));
    harness.run_ms(10);
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
    assert_eq!(harness.clients[SENDER].core.get_flow_state(FLOW), Some(FlowState::Protected));
}

#[test]
fn open_of_a_specification_that_the_circuit_covers_needs_no_planner_and_keeps_its_contract() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_client(SENDER);
    let mut larger = build_dual_homed_grant();
    larger.spec.max_message_bytes += 1;
    let circuit = publish_circuit(&mut harness, &mut build_network(), &larger);
    remove_flow(&mut harness, FLOW);
    harness.is_planner_silent = true;
    let sender = harness.start_sender();
    send_when_active(&mut harness, sender, circuit.flow, "trip");
    let Client { core, start_ns, .. } = &mut harness.clients[sender];
    let result = core.send(harness.now_ns - *start_ns, circuit.flow, vec![0; 1_001].into());
    assert_eq!(result, Err(Rejection::TooLarge));
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(sender), [Confirmed]);
}

#[test]
fn client_that_opens_another_flow_of_its_name_keeps_the_order_and_ends_its_old_sender() {
    type Edit = fn(&mut Grant);
    let edits: [Edit; 3] = [
        |_| {},
        |grant| grant.spec.class = FlowClass::Alarm,
        |grant| (grant.bound_ns, grant.spec.deadline_ns) = (NS_PER_S / 10, NS_PER_S / 10),
    ];
    for edit in edits {
        let mut harness = start_slow_flow();
        harness.send(SENDER, "earlier").unwrap();
        let mut next = build_successor(&harness.grant);
        next.spec.burst_messages -= 1;
        edit(&mut next);
        let circuit = publish_circuit(&mut harness, &mut build_network(), &next);
        let info = describe_grant(&build_network(), &circuit, |_| true);
        let Client { core, start_ns, .. } = &mut harness.clients[SENDER];
        core.open_flow(harness.now_ns - *start_ns, info.name, info.spec);
        send_when_active(&mut harness, SENDER, circuit.flow, "later");
        assert_eq!(harness.send(SENDER, "ended"), Err(Rejection::NotOpen));
        harness.run_ms(2_000);
        assert_eq!(harness.get_payloads(RECEIVER), ["earlier", "later"]);
        assert!(!harness.get_outcomes(SENDER).contains(&NotDelivered));
    }
}

/// Returns the dual-homed grant with another deadline and bound.
fn build_grant_with_bound(bound_ms: u64) -> Grant {
    let mut grant = build_dual_homed_grant();
    (grant.bound_ns, grant.spec.deadline_ns) = (bound_ms * NS_PER_MS, bound_ms * NS_PER_MS);
    grant
}

/// Opens the flow `trip` for `client`, with the specification of `grant`.
fn open_specification(harness: &mut Harness, client: usize, grant: &Grant) {
    let info = describe_grant(&build_network(), grant, |_| true);
    let Client { core, start_ns, .. } = &mut harness.clients[client];
    core.open_flow(harness.now_ns - *start_ns, info.name, info.spec);
    harness.run_ms(100);
}

#[test]
fn sender_follows_no_circuit_with_a_longer_bound_than_its_open_reported() {
    let (mut harness, mut network) = (Harness::start(build_dual_homed_grant()), build_network());
    let first = publish_circuit(&mut harness, &mut network, &build_grant_with_bound(30));
    harness.crash_client(SENDER);
    let sender = harness.start_client(harness.grant.spec.source, false);
    open_specification(&mut harness, sender, &build_grant_with_bound(80));
    // The sender requested 80 ms, and its open reported 30 ms.
    let mut flows = vec![FLOW, first.flow];
    for (bound_ms, expected_bound_ms) in [(20, 20), (30, 30), (60, 30)] {
        let circuit =
            publish_circuit(&mut harness, &mut network, &build_grant_with_bound(bound_ms));
        harness.run_ms(200);
        send_when_active(&mut harness, sender, first.flow, "trip");
        harness.run_ms(10);
        let (_, delivery) = harness.clients[RECEIVER].deliveries.pop().unwrap();
        assert_eq!(delivery.flow.bound_ns, expected_bound_ms * NS_PER_MS);
        assert_eq!(list_end_reasons(&harness, sender), []);
        flows.drain(..).for_each(|flow| remove_flow(&mut harness, flow));
        flows.push(circuit.flow);
    }
    harness.listed_grants = Some(Vec::new());
    harness.run_ms(100);
    assert_eq!(list_end_reasons(&harness, sender), [Rejection::NotOpen]);
}

#[test]
fn second_open_of_a_circuit_takes_nothing_from_the_first() {
    let (mut harness, mut network) = (Harness::start(build_dual_homed_grant()), build_network());
    let circuit = publish_circuit(&mut harness, &mut network, &build_dual_homed_grant());
    harness.crash_client(SENDER);
    let [mut first, mut second] = [build_dual_homed_grant(), build_dual_homed_grant()];
    (first.spec.burst_messages, second.spec.max_message_bytes) = (1, 10);
    let sender = harness.start_client(harness.grant.spec.source, false);
    [&first, &second].into_iter().for_each(|grant| open_specification(&mut harness, sender, grant));
    // This covers only the second open, so the session stays on its flow.
    publish_circuit(&mut harness, &mut network, &second);
    harness.run_ms(100);
    let Client { core, start_ns, .. } = &mut harness.clients[sender];
    for length in [1_000, 10, 10, 10] {
        core.send(harness.now_ns - *start_ns, circuit.flow, vec![0; length].into()).unwrap();
    }
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(sender), [Confirmed; 4]);
}

#[test]
fn move_to_a_shorter_bound_overtakes_no_message() {
    // The first sender always has unresolved messages.
    for (interval_ms, max_rejection_count) in [(20, 30), (700, 0)] {
        let mut harness = start_slow_flow();
        let mut message_count = usize::from(harness.send(SENDER, "first").is_ok());
        let successor = build_successor(&build_dual_homed_grant());
        let circuit = publish_circuit(&mut harness, &mut build_network(), &successor);
        let mut rejection_count = 0;
        for _ in 0..4_500 / interval_ms {
            let Client { core, start_ns, .. } = &harness.clients[SENDER];
            let is_due = core.get_next_send_ns(FLOW) <= Some(harness.now_ns - start_ns);
            match harness.send(SENDER, "next") {
                Ok(_) => message_count += 1,
                Err(Rejection::Draining) if !is_due => rejection_count += 1,
                Err(rejection) => panic!("{rejection}"),
            }
            harness.run_ms(interval_ms);
        }
        harness.run_ms(2_000);
        assert_eq!(harness.get_outcomes(SENDER), vec![Confirmed; message_count]);
        assert!(rejection_count <= max_rejection_count, "rejection_count = {rejection_count}");
        let (_, delivery) = harness.clients[RECEIVER].deliveries.last().unwrap();
        assert_eq!(delivery.flow.flow, circuit.flow);
    }
}

/// Random replacements of every kind, between takeovers, lost connections and restarts of the homes.
struct RandomRun {
    harness: Harness,
    network: Network,
    /// The open flows, from the oldest on.
    flows: Vec<Grant>,
    senders: Vec<usize>,
    /// The number in the payload of each message, by sequence number.
    message_numbers: BTreeMap<u64, usize>,
}

impl RandomRun {
    fn replace_flow(&mut self) {
        let Self { harness, network, flows, .. } = self;
        let mut next = build_dual_homed_grant();
        if harness.rng.random_bool(0.5) {
            next = build_successor(&next);
        }
        next.flow = FlowId(harness.now_ns);
        next.bound_ns = harness.rng.random_range(1..4) * NS_PER_S / 20;
        (next.spec.deadline_ns, next.spec.burst_messages) =
            (next.bound_ns, harness.rng.random_range(3..6));
        if harness.rng.random_bool(0.7) {
            next = publish_circuit(harness, network, &next);
            flows.retain(|grant| grant.flow != next.flow);
        } else {
            network.circuits.set_circuits([]);
            send_network(harness, network);
            flows.drain(..).for_each(|grant| remove_flow(harness, grant.flow));
            install_grant(harness, &next);
        }
        harness.grant = next.clone().into();
        flows.push(next);
    }

    fn apply_random_event(&mut self) {
        let harness = &mut self.harness;
        let sender = self.senders[harness.rng.random_range(0..self.senders.len())];
        let home_index = harness.rng.random_range(0..2);
        match harness.rng.random_range(0..12) {
            0 | 1 => self.replace_flow(),
            2 if self.flows.len() > 1 => remove_flow(harness, self.flows.remove(0).flow),
            3 if self.senders.len() < 4 => {
                let missing_home_index = harness.rng.random_bool(0.5).then_some(home_index);
                self.senders.push(attach_client(harness, missing_home_index));
            }
            4 | 5 => {
                let Client { core, start_ns, .. } = &mut harness.clients[sender];
                core.attach_flow(harness.now_ns - *start_ns, "trip".into());
            }
            6 => harness.disconnect(sender, home_index),
            7 | 8 => harness.reconnect(sender, home_index),
            9 => {
                harness.restart_relay(home_index);
                send_network(harness, &self.network);
            }
            _ => {
                let (egress, delay_ms) =
                    (harness.rng.random_range(2..4), harness.rng.random_range(1..120));
                harness.conditions[home_index][egress].delay_ms = delay_ms;
            }
        }
    }

    /// Sends a message on each handle that `sender` has ever got, until one takes it.
    fn send_message(&mut self, sender: usize) {
        let Client { core, start_ns, events, .. } = &mut self.harness.clients[sender];
        let number = self.message_numbers.len();
        for (_, event) in events.iter().rev() {
            if let EndpointEvent::Opened { result: Ok(info), .. } = event
                && let Ok(sequence) =
                    core.send(self.harness.now_ns - *start_ns, info.flow, number.to_string().into())
            {
                assert_eq!(self.message_numbers.insert(sequence, number), None);
                return;
            }
        }
    }
}

#[test]
fn random_replacements_between_faults_never_reorder_a_name_or_falsify_an_outcome() {
    let mut delivery_count = 0;
    for seed in 0..SEED_COUNT {
        let harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        let (flows, senders) = (vec![build_dual_homed_grant()], vec![SENDER]);
        let mut run = RandomRun {
            harness,
            network: build_network(),
            flows,
            senders,
            message_numbers: BTreeMap::new(),
        };
        for _ in 0..300 {
            if run.harness.rng.random_bool(0.15) {
                run.apply_random_event();
            }
            for sender in run.senders.clone() {
                run.send_message(sender);
                run.harness.run_ms(1);
            }
            run.harness.run_ms(9);
        }
        run.harness.run_ms(1_200);
        let deliveries = run.harness.clients[RECEIVER].deliveries.iter();
        let delivered =
            Vec::from_iter(deliveries.map(|(_, delivery)| run.message_numbers[&delivery.sequence]));
        assert!(
            delivered.is_sorted_by(|first, second| first < second),
            "seed {seed}: {delivered:?}"
        );
        delivery_count += delivered.len();
        for event in run.senders.iter().flat_map(|&sender| run.harness.iter_events(sender)) {
            let (sequence, is_delivered) = match *event {
                EndpointEvent::Rejected { sequence, .. } => (sequence, Some(false)),
                EndpointEvent::Outcome { sequence, outcome, .. } => {
                    (sequence, (outcome != Unconfirmed).then_some(outcome == Confirmed))
                }
                _ => continue,
            };
            let number = run.message_numbers.remove(&sequence).expect("a message has one result");
            assert_ne!(is_delivered, Some(!delivered.contains(&number)), "seed {seed}: {event:?}");
        }
        assert!(run.message_numbers.is_empty(), "seed {seed}: a message has no result");
    }
    assert!(delivery_count as u64 > 100 * SEED_COUNT, "only {delivery_count} deliveries");
}
