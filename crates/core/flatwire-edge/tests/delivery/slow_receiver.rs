//! Which messages an application gets while another flow keeps it busy.

use std::sync::Arc;

use flatwire_control::EdgeInput;
use flatwire_control::messages::Instruction;
use flatwire_flow::Outcome::Confirmed;
use flatwire_model::FlowClass::{self, Alarm, Telemetry};
use flatwire_model::{FlowId, Grant, NS_PER_MS};

use crate::harness::*;

const STORM_FLOW: FlowId = FlowId(100);
const SPARSE_FLOW: FlowId = FlowId(101);

/// Opens the two flows with these classes and bounds in milliseconds.
fn start_flows(contracts: [(FlowClass, u64); 2]) -> Harness {
    let mut harness = Harness::start(build_dual_homed_grant());
    for (flow, (class, bound_ms)) in [STORM_FLOW, SPARSE_FLOW].into_iter().zip(contracts) {
        let (name, bound_ns) = (flow.to_string(), bound_ms * NS_PER_MS);
        let mut grant = Grant { flow, name, bound_ns, ..build_dual_homed_grant() };
        (grant.spec.class, grant.spec.burst_messages) = (class, 200);
        let install = Instruction::Install { grant: Arc::new(grant), is_ingress_enabled: true };
        harness.broadcast_control(EdgeInput::Instruction(install));
        harness.clients[SENDER].core.attach_flow(0, flow.to_string());
    }
    harness.run_ms(2_500);
    harness.clients[RECEIVER].is_taking = false;
    harness
}

fn send_message(harness: &mut Harness, flow: FlowId) {
    let client = &mut harness.clients[SENDER];
    client.core.send(harness.now_ns - client.start_ns, flow, "event".into()).unwrap();
}

/// Takes one message, and returns whether it belongs to [`SPARSE_FLOW`].
fn take_message(harness: &mut Harness) -> bool {
    let client = &mut harness.clients[RECEIVER];
    let delivery = client.core.take_delivery(harness.now_ns - client.start_ns);
    delivery.is_some_and(|delivery| delivery.flow.flow == SPARSE_FLOW)
}

#[test]
fn overload_fails_no_message_of_a_higher_class_or_with_a_much_longer_bound() {
    for contracts in [
        [(Telemetry, 100), (Alarm, 2_000)],
        [(Telemetry, 2_000), (Alarm, 200)],
        [(Alarm, 100), (Alarm, 2_000)],
    ] {
        let (mut harness, mut taken_count) = (start_flows(contracts), 0);
        for step_index in 0..700 {
            send_message(&mut harness, STORM_FLOW);
            if step_index < 500 && step_index % 10 == 0 {
                send_message(&mut harness, SPARSE_FLOW);
            }
            harness.run_ms(10);
            taken_count += usize::from(step_index % 3 == 0 && take_message(&mut harness));
        }
        assert_eq!(taken_count, 50, "{contracts:?}");
    }
}

#[test]
fn backlog_with_a_long_bound_delays_no_provisional_copy_past_its_expiry() {
    for classes in [[Telemetry, Alarm], [Alarm, Telemetry]] {
        let mut harness = start_flows([(classes[0], 2_000), (classes[1], BOUND_MS)]);
        (0..100).for_each(|_| send_message(&mut harness, STORM_FLOW));
        harness.run_ms(10);
        harness.conditions[0][2].age_error_ms = ADMITTED_AGE_ERROR_MS + 1;
        harness.conditions[1][3].loss_percent = 100;
        send_message(&mut harness, SPARSE_FLOW);
        let mut taken_count = 0;
        for _ in 0..200 {
            harness.run_ms(1);
            taken_count += usize::from(take_message(&mut harness));
        }
        assert_eq!(taken_count, 1, "{classes:?}");
    }
}

#[test]
fn overdue_message_precedes_the_backlog_of_a_higher_class_that_has_time() {
    let mut harness = start_flows([(Alarm, 2_000), (Telemetry, BOUND_MS)]);
    (0..100).for_each(|_| send_message(&mut harness, STORM_FLOW));
    send_message(&mut harness, SPARSE_FLOW);
    harness.run_ms(BOUND_MS - 5);
    assert!(take_message(&mut harness));
}

#[test]
fn overdue_storm_fails_no_message_in_a_burst_of_a_higher_class() {
    for (storm_bound_ms, burst_count) in [(1_000, 50), (1_000, 85), (100, 85)] {
        let mut harness = start_flows([(Telemetry, storm_bound_ms), (Alarm, 2_000)]);
        let mut taken_count = 0;
        for step_index in 0..500 {
            send_message(&mut harness, STORM_FLOW);
            if step_index == 250 {
                (0..burst_count).for_each(|_| send_message(&mut harness, SPARSE_FLOW));
            }
            harness.run_ms(10);
            taken_count += usize::from(step_index % 2 == 0 && take_message(&mut harness));
        }
        assert_eq!(taken_count, burst_count, "storm_bound_ms = {storm_bound_ms}");
    }
}

#[test]
fn backlog_of_a_higher_class_leaves_its_spare_time_to_a_short_bound() {
    let mut harness = start_flows([(Alarm, 2_000), (Telemetry, 100)]);
    (0..200).for_each(|_| send_message(&mut harness, STORM_FLOW));
    let mut taken_count = 0;
    for step_index in 0..500 {
        if step_index < 400 && step_index % 5 == 0 {
            send_message(&mut harness, SPARSE_FLOW);
        }
        harness.run_ms(3);
        let is_stalled = (50..77).contains(&step_index);
        taken_count += usize::from(!is_stalled && take_message(&mut harness));
    }
    assert_eq!(taken_count, 80);
}

#[test]
fn backlog_that_ends_after_its_due_time_does_not_displace_a_sparse_lower_class() {
    let mut harness = start_flows([(Alarm, 2_000), (Telemetry, 100)]);
    (0..165).for_each(|_| send_message(&mut harness, STORM_FLOW));
    let mut taken_count = 0;
    for step_index in 0..180 {
        if step_index < 140 && step_index % 10 == 0 {
            send_message(&mut harness, SPARSE_FLOW);
        }
        harness.run_ms(10);
        taken_count += usize::from(take_message(&mut harness));
    }
    assert_eq!(taken_count, 14);
}

#[test]
fn overdue_backlog_with_slack_expires_no_message_with_a_shorter_bound() {
    for class in [Alarm, Telemetry] {
        let mut harness = start_flows([(Alarm, 2_000), (class, 100)]);
        (0..165).for_each(|_| send_message(&mut harness, STORM_FLOW));
        let mut taken_count = 0;
        for step_index in 0..210 {
            if step_index < 200 && step_index % 10 == 0 {
                send_message(&mut harness, SPARSE_FLOW);
            }
            harness.run_ms(10);
            taken_count += usize::from(take_message(&mut harness));
        }
        let delivered_count = taken_count + 165;
        assert_eq!(taken_count, 20, "{class:?}");
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(SENDER), vec![Confirmed; delivered_count], "{class:?}");
    }
}

#[test]
fn application_that_takes_batches_loses_no_message_in_a_burst_of_a_higher_class() {
    let mut harness = start_flows([(Telemetry, 400), (Alarm, 2_000)]);
    let mut taken_count = 0;
    for step_index in 0..400 {
        send_message(&mut harness, STORM_FLOW);
        if step_index == 100 {
            (0..70).for_each(|_| send_message(&mut harness, SPARSE_FLOW));
        }
        harness.run_ms(10);
        if step_index % 20 == 0 {
            taken_count += (0..10).filter(|_| take_message(&mut harness)).count();
        }
    }
    assert_eq!(taken_count, 70);
}
