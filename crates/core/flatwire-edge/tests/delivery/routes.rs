//! Replication, ordering, spacing and route changes.

use std::sync::Arc;

use flatwire_control::EdgeInput;
use flatwire_control::messages::Instruction;
use flatwire_flow::Outcome::*;
use flatwire_flow::api::Rejection;
use flatwire_model::FlowState::*;
use flatwire_model::NS_PER_MS;

use crate::harness::*;

#[test]
fn messages_of_every_size_arrive_once_over_two_routes() {
    for grant in [build_single_homed_grant(), build_dual_homed_grant()] {
        let mut harness = Harness::start(grant);
        let payloads = [0, 250, 251, 1_000]
            .map(|length| (0..length).map(|index| index as u8).collect::<Vec<u8>>());
        for payload in &payloads {
            harness.send(SENDER, payload.clone()).unwrap();
        }
        harness.run_until_outcomes();
        assert_eq!(harness.get_payloads(RECEIVER), payloads);
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 4]);
        assert_eq!(harness.records.len(), 2 * (1 + 1 + 2 + 4));
        assert_eq!(harness.get_states(SENDER), []);
    }
}

#[test]
fn destinations_have_independent_outcomes() {
    let legs = vec![
        ("sink", vec![build_route(&[&[0, 2]])]),
        ("dual_sink", vec![build_route(&[&[0, 2]]), build_route(&[&[0, 3]])]),
        ("local_sink", vec![build_route(&[&[0]])]),
    ];
    let mut harness = Harness::start(build_grant("source", legs));
    harness.crash_client(RECEIVER + 1);
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed, NotDelivered, Confirmed]);
}

#[test]
fn dual_homed_flow_survives_the_crash_of_any_relay() {
    for relay in 0..4 {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.send(SENDER, "in flight").unwrap();
        harness.run_ms(1);
        harness.send(SENDER, "unanswered").unwrap();
        harness.crash_relay(relay);
        harness.send(SENDER, "after").unwrap();
        harness.run_until_outcomes();
        assert_eq!(harness.get_payloads(RECEIVER), ["in flight", "unanswered", "after"]);
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 3]);
    }
}

/// The slow route takes all that admission allows: the bound less the egress allowance and less the
/// fast route's age error. Giving the gap up any earlier would drop the only copy.
#[test]
fn only_copy_on_the_slow_route_is_awaited() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[1][3].delay_ms = 32;
    harness.conditions[0][2] =
        Condition { delay_ms: 1, age_error_ms: 5, loss_percent: 100, jitter_ms: 0 };
    harness.send(SENDER, "first").unwrap();
    harness.run_ms(1);
    harness.conditions[0][2].loss_percent = 0;
    harness.send(SENDER, "second").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["first", "second"]);
}

#[test]
fn message_behind_a_gap_is_delivered_before_its_bound() {
    let mut harness =
        Harness::start(build_grant("source", vec![("sink", vec![build_route(&[&[0, 2]])])]));
    for (payload, delay_ms) in [("first", 3), ("late", 300), ("third", 3)] {
        harness.conditions[0][2].delay_ms = delay_ms;
        harness.send(SENDER, payload).unwrap();
        harness.run_ms(1);
    }
    harness.run_ms(BOUND_MS - 4);
    assert_eq!(harness.get_payloads(RECEIVER), ["first"]);
    harness.run_ms(2);
    assert_eq!(harness.get_payloads(RECEIVER), ["first", "third"]);
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed, NotDelivered, Confirmed]);
}

#[test]
fn message_lost_on_all_routes_is_unconfirmed_and_delays_no_later_one() {
    let mut harness = Harness::start(build_single_homed_grant());
    let conditions = harness.conditions;
    harness.conditions[0].iter_mut().for_each(|condition| condition.loss_percent = 100);
    harness.send(SENDER, "lost").unwrap();
    harness.run_ms(BOUND_MS + 1);
    harness.conditions = conditions;
    harness.send(SENDER, "next").unwrap();
    harness.run_ms(4);
    assert_eq!(harness.get_payloads(RECEIVER), ["next"]);
    harness.run_ms(990);
    assert_eq!(harness.get_outcomes(SENDER), [Unconfirmed, Confirmed]);
}

#[test]
fn burst_is_sent_at_once_with_spaced_nominal_starts() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.send(SENDER, vec![0; 500]).unwrap();
    harness.send(SENDER, "short").unwrap();
    harness.run_ms(1);
    let starts = harness.get_nominal_starts_ns(&[0, 2]);
    assert_eq!(starts, [0, 1, 2].map(|index| starts[0] + index * NS_PER_MS));
}

#[test]
fn split_route_keeps_order_and_rejects_the_share_of_a_failed_path() {
    let mut harness = Harness::start(build_grant(
        "source",
        vec![("sink", vec![build_route(&[&[0, 4, 2], &[0, 2]])])],
    ));
    harness.conditions[0][4].delay_ms = 20;
    for payloads in [["a", "b", "c", "d"], ["e", "f", "g", "h"]] {
        harness.run_ms(BOUND_MS);
        for payload in payloads {
            harness.send(SENDER, payload).unwrap();
        }
        harness.run_ms(4);
        harness.set_down_links(&[(4, 2)]);
    }
    assert_eq!(
        harness.get_payloads(RECEIVER),
        ["a", "b", "c", "d", "f", "h"],
        "a rejection must leave no gap"
    );
    assert_eq!(harness.get_rejections(SENDER), [Rejection::NoRoute; 2]);
}

#[test]
fn idle_flow_reports_each_state() {
    let mut harness = Harness::start(build_dual_homed_grant());
    for down_links in [&[(0, 2)][..], &[(0, 2), (1, 3)], &[(1, 3)], &[]] {
        harness.set_down_links(down_links);
    }
    harness.pause_relay(0, 100);
    harness.set_down_links(&[(0, 1), (0, 2), (0, 3), (0, 4)]);
    assert_eq!(harness.get_states(SENDER), [Degraded, Down, Degraded, Protected, Degraded]);
}

#[test]
fn protected_flow_that_has_one_route_at_open_is_degraded() {
    let mut grant = build_dual_homed_grant();
    grant.legs[0].routes.pop();
    let harness = Harness::start(grant);
    assert_eq!(harness.get_states(SENDER), [Degraded]);
    assert_eq!(harness.relays[0].edge.get_status().degraded_flow_count, 1);
}

#[test]
fn silent_ingress_and_starting_egress_are_reported_as_down() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.pause_relay(0, 500);
    harness.send(SENDER, "unanswered").unwrap();
    harness.run_ms(410);
    assert_eq!(harness.get_states(SENDER), [Down]);
    harness.run_ms(100);
    let ingress = &mut harness.relays[0];
    ingress.edge.handle_starting_relays(
        harness.now_ns + ingress.offset_ns,
        [flatwire_model::RelayId(2)].into(),
    );
    harness.run_ms(1);
    let ingress = &mut harness.relays[0];
    ingress.edge.handle_starting_relays(harness.now_ns + ingress.offset_ns, [].into());
    harness.run_ms(1);
    assert_eq!(harness.get_states(SENDER), [Down, Protected, Down], "the key is still the old one");
    harness.restart_relay(2);
    harness.run_ms(1);
    assert_eq!(harness.get_states(SENDER), [Down, Protected, Down, Protected]);
}

#[test]
fn restarted_egress_does_not_fail_a_copy_in_flight_to_the_other_home() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[1][3].delay_ms = 25;
    harness.restart_relay(2);
    harness.disconnect(RECEIVER, 0);
    harness.run_ms(20);
    harness.send(SENDER, "first").unwrap();
    harness.run_ms(5);
    harness.reconnect(RECEIVER, 0);
    harness.send(SENDER, "second").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["first", "second"]);
}

#[test]
fn dual_homed_flow_is_degraded_while_its_routes_share_a_home() {
    for path in [[0, 3], [1, 2]] {
        let mut grant = build_dual_homed_grant();
        grant.legs[0].routes[1] = build_route(&[&path]);
        let harness = Harness::start(grant);
        assert_eq!(harness.get_states(SENDER), [Degraded]);
        assert_eq!(harness.relays[0].edge.get_status().degraded_flow_count, 1);
    }
}

#[test]
fn new_grant_version_moves_ingress_and_egress_without_loss() {
    let build_version =
        |path| build_grant("dual_source", vec![("dual_sink", vec![build_route(&[path])])]);
    let mut harness = Harness::start(build_version(&[0, 2]));
    harness.conditions[0][2].delay_ms = 30;
    let grant = Arc::new(flatwire_model::Grant { version: 2, ..build_version(&[1, 3]) });
    for (payload, is_ingress_enabled) in [("old route", false), ("new route", true)] {
        harness.broadcast_control(EdgeInput::Instruction(Instruction::Install {
            grant: grant.clone(),
            is_ingress_enabled,
        }));
        harness.send(SENDER, payload).unwrap();
        harness.run_ms(1);
    }
    harness.queue_input(
        2,
        0,
        RelayInput::Control(EdgeInput::Instruction(Instruction::Remove(FLOW))),
    );
    harness.run_until_outcomes();
    assert!(harness.records.iter().map(|record| &record.relays).eq(&[[0, 2], [1, 3]]));
    assert_eq!(harness.get_payloads(RECEIVER), ["old route", "new route"]);
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 2]);
}

#[test]
fn message_in_flight_is_confirmed_after_its_flow_closes() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.send(SENDER, "last").unwrap();
    harness.run_ms(1);
    harness.broadcast_control(EdgeInput::Instruction(Instruction::Remove(FLOW)));
    assert_eq!(harness.send(SENDER, "too late"), Err(Rejection::NotOpen));
    harness.run_ms(2_000);
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
    assert!(harness.relays.iter().all(|relay| relay.edge.poll_work_timeout().is_none()));
}

#[test]
fn paused_relay_cannot_make_a_message_fresh() {
    let mut harness = Harness::start(build_single_homed_grant());
    for relay in [0, 2] {
        harness.pause_relay(relay, 60);
        harness.send(SENDER, "stale").unwrap();
        harness.run_until_outcomes();
    }
    assert!(harness.get_payloads(RECEIVER).is_empty());
    assert_eq!(harness.get_rejections(SENDER), [Rejection::Expired]);
    assert_eq!(harness.get_outcomes(SENDER), [NotDelivered]);
}

#[test]
fn restarted_ingress_says_why_it_cannot_accept() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.restart_relay(0);
    for wait_ms in [2, 15, 30] {
        harness.run_ms(wait_ms);
        harness.send(SENDER, "trip").unwrap();
    }
    harness.run_until_outcomes();
    assert_eq!(harness.get_rejections(SENDER), [Rejection::AwaitingPlanner, Rejection::Draining]);
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
    assert_eq!(harness.get_states(SENDER), [Down, Protected]);
}

/// Starts a flow with a bound of 4 s, at 100 messages a second.
fn start_with_long_bound(burst_messages: u32) -> Harness {
    let mut grant = build_single_homed_grant();
    grant.bound_ns = 4_000 * NS_PER_MS;
    (grant.spec.deadline_ns, grant.spec.burst_messages) = (grant.bound_ns, burst_messages);
    let mut harness = Harness::start(grant);
    harness.run_ms(4_000);
    harness
}

/// Sends all that the contract allows for `duration_ms`.
fn send_at_peak_rate(harness: &mut Harness, duration_ms: u64) {
    for _ in 0..duration_ms {
        while harness.send(SENDER, "event").is_ok() {}
        harness.run_ms(1);
    }
}

#[test]
fn long_bound_flow_returns_within_1_s_and_both_boots_together_keep_its_booking() {
    let take_starts_ns = |harness: &mut Harness| {
        let (starts_ns, offset_ns) =
            (harness.get_nominal_starts_ns(&[0, 2]), harness.relays[0].offset_ns);
        harness.records.clear();
        starts_ns.into_iter().map(move |start_ns| start_ns - offset_ns)
    };
    for pause_ms in [0, 400, 900] {
        let mut harness = start_with_long_bound(4);
        harness.pause_relay(0, pause_ms);
        send_at_peak_rate(&mut harness, pause_ms + 20);
        let mut starts_ns = Vec::from_iter(take_starts_ns(&mut harness));
        harness.restart_relay(0);
        send_at_peak_rate(&mut harness, 1_000);
        assert!(!harness.records.is_empty());
        starts_ns.extend(take_starts_ns(&mut harness));
        starts_ns.sort_unstable();
        // The burst and the policing tolerance cover 5 messages.
        assert!(starts_ns.windows(16).all(|window| window[15] - window[0] >= 100 * NS_PER_MS));
    }
}

#[test]
fn messages_that_a_long_pause_postpones_are_all_delivered() {
    let mut harness = start_with_long_bound(4);
    harness.pause_relay(0, 900);
    send_at_peak_rate(&mut harness, 1_000);
    harness.run_ms(1_000);
    let outcomes = harness.get_outcomes(SENDER);
    assert!(outcomes.len() > 100 && outcomes.iter().all(|outcome| *outcome == Confirmed));
}

#[test]
fn new_sender_at_a_restarted_ingress_waits_until_earlier_messages_have_expired() {
    let mut harness = start_with_long_bound(4);
    harness.crash_client(SENDER);
    harness.restart_relay(0);
    harness.run_ms(20);
    let sender = harness.start_sender();
    harness.run_ms(3_900);
    assert!(harness.send(sender, "early").is_err());
    harness.run_ms(200);
    assert!(harness.send(sender, "event").is_ok());
}

#[test]
#[should_panic(expected = "known issue 2.12")]
fn long_bound_flow_whose_bucket_refills_slowly_returns_within_1_s() {
    let mut harness = start_with_long_bound(300);
    harness.restart_relay(0);
    harness.run_ms(1_000);
    let early_states = harness.get_states(SENDER);
    harness.run_ms(3_100);
    assert_eq!(harness.get_states(SENDER), [Down, Protected]);
    assert_eq!(early_states, [Down, Protected], "known issue 2.12");
}

#[test]
fn flow_opened_ahead_of_the_link_state_of_its_ingress_starts_protected() {
    for (down_links, delay_ms) in [(&[(0, 2), (1, 3)][..], 300), (&[(0, 2)], 20)] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.set_down_links(down_links);
        let sender = harness.start_sender();
        harness.run_ms(delay_ms);
        harness.set_down_links(&[]);
        harness.run_ms(1);
        assert_eq!(harness.clients[sender].core.get_flow_state(FLOW), Some(Protected));
        assert_eq!(harness.get_states(sender), []);
    }
}

#[test]
fn flow_that_is_down_when_it_is_opened_is_reported_down() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&[(0, 2), (1, 3)]);
    let sender = harness.start_sender();
    harness.run_ms(600);
    assert_eq!(harness.get_states(sender), [Down]);
}

#[test]
fn receipts_merge_while_earlier_ones_are_unacknowledged() {
    let count_receipt_bytes = |has_backlog| {
        let mut harness = Harness::start(build_single_homed_grant());
        let peer = flatwire_model::RelayId(0);
        harness.broadcast_control(flatwire_control::EdgeInput::PeerBacklog { peer, has_backlog });
        for _ in 0..100 {
            harness.send(SENDER, "trip").unwrap();
            harness.run_ms(20);
        }
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(SENDER), [flatwire_flow::Outcome::Confirmed; 100]);
        harness.relays[2].edge.get_status().counters.sent_receipt_bytes
    };
    assert!(4 * count_receipt_bytes(true) <= count_receipt_bytes(false));
}

#[test]
fn replacement_route_counts_only_while_its_egress_may_have_the_flow() {
    let build_version = |version, path: &[u16]| {
        let mut grant = build_grant("source", vec![("dual_sink", vec![build_route(&[path])])]);
        (grant.version, grant.spec.protection) = (version, flatwire_model::Protection::None);
        grant
    };
    for is_cut_off in [false, true] {
        let mut harness = Harness::start(build_version(1, &[0, 2]));
        let create_input = |instruction| RelayInput::Control(EdgeInput::Instruction(instruction));
        harness.queue_input(3, 0, create_input(Instruction::Remove(FLOW)));
        harness.run_ms(2_000);
        let grant = build_version(2, &[0, 3]).into();
        let install = Instruction::Install { grant, is_ingress_enabled: true };
        harness.queue_input(0, 0, create_input(install.clone()));
        if is_cut_off {
            harness.isolate_relay(3);
            harness.run_ms(1_000);
            harness.set_down_links(&[]);
        }
        harness.run_ms(1_000);
        assert_eq!(harness.get_states(SENDER), [Down]);
        harness.queue_input(3, 0, create_input(install));
        harness.run_ms(400);
        assert_eq!(harness.get_states(SENDER), [Down, Protected]);
    }
}
