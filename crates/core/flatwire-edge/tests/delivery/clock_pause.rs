//! A relay or a client whose clock stands still, as in a paused virtual machine.

use flatwire_flow::Bytes;
use flatwire_flow::api::Rejection;
use flatwire_model::timing::{PAUSE_BACKLOG_NS, RELAY_CLOCK_OFFSET_NS};
use flatwire_model::{AgeExcess, ClockPause, Grant, NS_PER_MS};

use crate::harness::*;

fn pause_relay_and_clock(harness: &mut Harness, relay: usize, pause_ms: u64) {
    harness.pause_relay(relay, pause_ms);
    harness.relays[relay].offset_ns -= pause_ms * NS_PER_MS;
}

/// Returns the payloads that the receiver has taken, once one more message has had time to arrive.
fn send_fresh_message(harness: &mut Harness) -> Vec<Bytes> {
    harness.send(SENDER, "fresh").unwrap();
    harness.run_ms(50);
    harness.get_payloads(RECEIVER)
}

#[test]
fn outdated_offset_hides_no_later_stall_and_is_measured_again() {
    // The start times cover one ping interval of the sender.
    for start_ms in (0..500).step_by(50) {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.run_ms(start_ms);
        pause_relay_and_clock(&mut harness, 0, 60);
        harness.run_ms(70);
        harness.send(SENDER, "stale").unwrap();
        harness.delay_requests(0, 50);
        harness.run_ms(180);
        harness.send(SENDER, "fresh").unwrap();
        harness.run_ms(20);
        assert_eq!(harness.get_payloads(RECEIVER), ["fresh"], "start_ms = {start_ms}");
        assert_eq!(harness.get_rejections(SENDER), [Rejection::Expired], "start_ms = {start_ms}");
    }
}

#[test]
fn message_sent_during_the_pause_is_not_delivered_to_a_local_receiver() {
    for send_ms in [0, 5, 12, 30, 45, 100] {
        let grant = build_grant("source", vec![("local_sink", vec![build_route(&[&[0]])])]);
        let mut harness = Harness::start(Grant { bound_ns: 400 * NS_PER_MS, ..grant });
        harness.run_ms(1_000);
        pause_relay_and_clock(&mut harness, 0, 1_000);
        harness.run_ms(send_ms);
        harness.send(SENDER, "stale").unwrap();
        // The relay answers the receiver's pings first, and reads the message 30 ms after it resumes.
        harness.delay_requests(0, 1_030 - send_ms);
        harness.run_ms(1_200);
        assert_eq!(send_fresh_message(&mut harness), ["fresh"], "send_ms = {send_ms}");
    }
}

#[test]
fn record_that_the_pacer_passed_on_before_the_pause_is_not_delivered() {
    // The receiver reconnects after the longer pause.
    for pause_ms in [1_000, 6_000] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.conditions.as_flattened_mut().iter_mut().for_each(|link| link.loss_percent = 100);
        harness.send(SENDER, "stale").unwrap();
        harness.run_ms(2);
        let record = harness.records.pop().unwrap();
        let egress = *record.relays.last().unwrap();
        pause_relay_and_clock(&mut harness, egress, pause_ms);
        harness.run_ms(pause_ms);
        if pause_ms > 4_000 {
            harness.disconnect(RECEIVER, 0);
            harness.reconnect(RECEIVER, 0);
        }
        // On the clock of the egress, the record is from just before the pause.
        let origin_ns = harness.now_ns - 2 * NS_PER_MS;
        harness.queue_input(
            egress,
            10,
            RelayInput::Record { origin_ns, age_excess: AgeExcess::NONE, body: record.body },
        );
        harness.run_ms(1_000);

        harness.conditions.as_flattened_mut().iter_mut().for_each(|link| link.loss_percent = 0);
        assert_eq!(send_fresh_message(&mut harness), ["fresh"], "pause_ms = {pause_ms}");
    }
}

/// Notifies the edge of a pause that has just ended, as its pacer does.
fn report_pause(harness: &mut Harness, relay: usize, pause_ms: u64) {
    let until_ns = harness.now_ns + harness.relays[relay].offset_ns + PAUSE_BACKLOG_NS;
    // A round trip of 5 ms leaves that much unproven.
    let proven_ns = pause_ms.saturating_sub(5) * NS_PER_MS;
    let pause = ClockPause { until_ns, length_ns: pause_ms * NS_PER_MS, proven_ns };
    harness.relays[relay].edge.handle_clock_pause(pause);
}

#[test]
fn second_stall_as_long_as_the_pause_of_the_ingress_is_not_hidden() {
    for is_notice_read in [false, true] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.run_ms(1_000);
        // The sender reads no answer to a ping before it sends.
        harness.clients[SENDER].unread_home_index = Some(0);
        pause_relay_and_clock(&mut harness, 0, 100);
        harness.run_ms(100);
        report_pause(&mut harness, 0, 100);
        harness.run_ms(60);
        if is_notice_read {
            harness.clients[SENDER].unread_home_index = None;
            harness.run_ms(1);
        }
        harness.send(SENDER, "stale").unwrap();
        harness.delay_requests(0, 100);
        harness.run_ms(110);
        harness.clients[SENDER].unread_home_index = None;
        harness.run_ms(10);
        assert_eq!(
            send_fresh_message(&mut harness),
            ["fresh"],
            "is_notice_read = {is_notice_read}"
        );
    }
}

/// The receiver takes no message yet.
fn start_with_receiver_on_relay_host() -> Harness {
    let grant = build_grant("source", vec![("local_sink", vec![build_route(&[&[0]])])]);
    let mut harness = Harness::start(grant);
    // This receiver reads the clock of the relay's host. No clock advances during the pause.
    harness.relays[0].offset_ns += RELAY_CLOCK_OFFSET_NS;
    harness.clients[RECEIVER].start_ns =
        RELAY_CLOCK_OFFSET_NS.wrapping_sub(harness.relays[0].offset_ns);
    harness.disconnect(RECEIVER, 0);
    harness.reconnect(RECEIVER, 0);
    harness.run_ms(2_000);
    harness.clients[RECEIVER].is_taking = false;
    harness
}

#[test]
fn message_that_waited_on_the_paused_host_of_its_receiver_is_not_delivered() {
    // The message waits in the client library, or at the egress for a reconnection.
    for is_connected in [true, false] {
        let mut harness = start_with_receiver_on_relay_host();
        if !is_connected {
            harness.disconnect(RECEIVER, 0);
        }
        harness.send(SENDER, "stale").unwrap();
        harness.run_ms(2);
        report_pause(&mut harness, 0, 1_000);
        if !is_connected {
            harness.reconnect(RECEIVER, 0);
        }
        harness.run_ms(1);
        harness.clients[RECEIVER].is_taking = true;
        harness.run_ms(100);
        assert_eq!(send_fresh_message(&mut harness), ["fresh"], "is_connected = {is_connected}");
    }
}

#[test]
fn reconnect_neither_loses_nor_repeats_the_notice_of_a_pause() {
    // The bound of 40 ms allows for the shorter pause once, but not twice.
    for (pause_ms, is_delivered) in [(25, true), (45, false)] {
        // The connection ends before the pause, before its notice is read, or before its confirmation.
        for notice_ms in [None, Some(0), Some(1)] {
            let mut harness = start_with_receiver_on_relay_host();
            harness.send(SENDER, "early").unwrap();
            harness.run_ms(3);
            if notice_ms.is_none() {
                harness.disconnect(RECEIVER, 0);
            }
            report_pause(&mut harness, 0, pause_ms);
            harness.run_ms(notice_ms.unwrap_or(0));
            harness.reconnect(RECEIVER, 0);
            harness.run_ms(4);
            harness.clients[RECEIVER].is_taking = true;
            let expected = &["early", "fresh"][usize::from(!is_delivered)..];
            let payloads = send_fresh_message(&mut harness);
            assert_eq!(payloads, expected, "pause_ms = {pause_ms}, notice_ms = {notice_ms:?}");
        }
    }
}

#[test]
fn sender_that_reconnects_before_it_confirms_a_pause_states_true_origins() {
    for (delay_ms, expected) in [(0, &["early", "fresh"][..]), (60, &["fresh"])] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.run_ms(1_000);
        pause_relay_and_clock(&mut harness, 0, 100);
        harness.run_ms(100);
        report_pause(&mut harness, 0, 100);
        harness.run_ms(1);
        harness.reconnect(SENDER, 0);
        harness.run_ms(10);
        harness.send(SENDER, "early").unwrap();
        harness.delay_requests(0, delay_ms);
        harness.run_ms(100);
        assert_eq!(send_fresh_message(&mut harness), expected, "delay_ms = {delay_ms}");
    }
}

#[test]
fn ingress_egress_and_receiver_together_count_a_pause_once() {
    // The bound of 40 ms allows for the shorter pause once, but not twice.
    for (pause_ms, is_delivered) in [(25, true), (45, false)] {
        // The message is on its way to the ingress, on its way to the receiver, or in its inbox.
        for lead_ms in 0..4 {
            let mut harness = start_with_receiver_on_relay_host();
            harness.send(SENDER, "early").unwrap();
            harness.run_ms(lead_ms);
            report_pause(&mut harness, 0, pause_ms);
            harness.run_ms(3);
            harness.clients[RECEIVER].is_taking = true;
            let expected = &["early", "fresh"][usize::from(!is_delivered)..];
            assert_eq!(
                send_fresh_message(&mut harness),
                expected,
                "pause_ms = {pause_ms}, lead_ms = {lead_ms}"
            );
        }
    }
}

#[test]
fn later_message_exposes_the_pause_of_a_remote_receiver_for_all_that_wait() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.run_ms(1_000);
    harness.send(SENDER, "stale").unwrap();
    harness.pause_client(RECEIVER, 200);
    harness.clients[RECEIVER].start_ns += 200 * NS_PER_MS;
    harness.run_ms(120);
    harness.send(SENDER, "stale too").unwrap();
    harness.run_ms(120);
    assert_eq!(send_fresh_message(&mut harness), ["fresh"]);
}

fn count_rate_rejections(pause_ms: u64, is_reported: bool) -> usize {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.run_ms(1_000);
    // Each burst finds the contract's bucket full.
    for burst_index in 0..20 {
        for _ in 0..4 {
            harness.send(SENDER, "trip").unwrap();
        }
        harness.run_ms(5);
        let is_paused = burst_index == 5 && pause_ms > 0;
        if is_paused {
            pause_relay_and_clock(&mut harness, 0, pause_ms);
        }
        harness.run_ms(45);
        if is_paused && is_reported {
            report_pause(&mut harness, 0, pause_ms);
        }
        harness.run_ms(5);
    }
    harness.run_until_outcomes();
    harness.get_rejections(SENDER).iter().filter(|cause| **cause == Rejection::RateExceeded).count()
}

#[test]
fn clock_pause_of_the_ingress_rejects_no_message_within_the_rate() {
    for pause_ms in [0, 4, 20, 30, 45] {
        assert_eq!(count_rate_rejections(pause_ms, true), 0, "pause_ms = {pause_ms}");
    }
}

#[test]
#[should_panic(expected = "known issue P1")]
fn clock_pause_that_no_link_shows_rejects_no_message_within_the_rate() {
    assert_eq!(count_rate_rejections(0, false), 0);
    assert_eq!(count_rate_rejections(45, false), 0, "known issue P1");
}

#[test]
#[should_panic(expected = "known issue K1")]
fn message_that_is_taken_before_the_notice_of_a_pause_is_not_stale() {
    let mut harness = start_with_receiver_on_relay_host();
    harness.send(SENDER, "stale").unwrap();
    harness.run_ms(2);
    // The host is paused here for 1 s, and its application runs before its relay.
    harness.clients[RECEIVER].is_taking = true;
    harness.run_ms(1);
    report_pause(&mut harness, 0, 1_000);
    harness.run_ms(100);
    let payloads = send_fresh_message(&mut harness);
    assert!(payloads.contains(&"fresh".into()));
    assert_eq!(payloads, ["fresh"], "known issue K1");
}

fn pause_client_and_clock(harness: &mut Harness, client: usize, pause_ms: u64) {
    harness.pause_client(client, pause_ms);
    harness.clients[client].start_ns += pause_ms * NS_PER_MS;
}

#[test]
fn sender_repeats_a_message_from_before_its_pause_with_its_true_age() {
    // The bound of 40 ms allows for the shortest pause once, but not twice.
    for (pause_ms, is_delivered) in [(25, true), (45, false), (3_000, false)] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.run_ms(1_000);
        harness.send(SENDER, "early").unwrap();
        // This drops the request before the relay has it.
        harness.disconnect(SENDER, 0);
        pause_client_and_clock(&mut harness, SENDER, pause_ms);
        harness.run_ms(pause_ms);
        harness.reconnect(SENDER, 0);
        harness.run_ms(10);
        let expected = &["early", "fresh"][usize::from(!is_delivered)..];
        assert_eq!(send_fresh_message(&mut harness), expected, "pause_ms = {pause_ms}");
    }
}

#[test]
fn message_that_is_handed_over_late_keeps_the_pause_since_its_origin() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.run_ms(1_000);
    let origin_ns = harness.now_ns - harness.clients[SENDER].start_ns;
    pause_client_and_clock(&mut harness, SENDER, 200);
    harness.run_ms(200);
    harness.reconnect(SENDER, 0);
    harness.run_ms(5);
    let now_ns = harness.now_ns - harness.clients[SENDER].start_ns;
    harness.clients[SENDER].core.send_aged(now_ns, origin_ns, FLOW, "stale".into()).unwrap();
    assert_eq!(send_fresh_message(&mut harness), ["fresh"]);
}

#[test]
fn pause_ages_the_messages_of_a_client_that_reconnects() {
    // A relay whose clock falls back, as after a reboot, hides the pause.
    for (client, fall_ms) in [(RECEIVER, 0), (RECEIVER, 4_000), (SENDER, 4_000)] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.run_ms(1_000);
        harness.clients[RECEIVER].is_taking = client == SENDER;
        harness.send(SENDER, "stale").unwrap();
        harness.run_ms(if client == SENDER { 0 } else { 5 });
        harness.disconnect(client, 0);
        pause_client_and_clock(&mut harness, client, 3_000);
        harness.run_ms(3_000);
        let relay = harness.clients[client].homes[0].0;
        harness.relays[relay].offset_ns -= fall_ms * NS_PER_MS;
        harness.reconnect(client, 0);
        harness.run_ms(5);
        harness.clients[RECEIVER].is_taking = true;
        harness.run_ms(50);
        let payloads = harness.get_payloads(RECEIVER);
        assert!(payloads.is_empty(), "client = {client}, fall_ms = {fall_ms}");
    }
}

#[test]
fn first_message_after_the_pause_of_its_receiver_is_delivered() {
    for build_grant in [build_single_homed_grant, build_dual_homed_grant] {
        for pause_ms in [10, 38, 200, 900] {
            let mut harness = Harness::start(build_grant());
            harness.run_ms(1_000);
            pause_client_and_clock(&mut harness, RECEIVER, pause_ms);
            harness.run_ms(pause_ms + 1);
            assert_eq!(send_fresh_message(&mut harness), ["fresh"], "pause_ms = {pause_ms}");
        }
    }
}

/// Pauses a sender and a receiver for 3 s. After `successor_ms` of those, `change_clocks` runs and their
/// successors start. Returns whether the successors then have the flow.
fn has_successor_won(
    grant: Grant,
    successor_ms: u64,
    change_clocks: impl Fn(&mut Harness),
) -> bool {
    let mut harness = Harness::start(grant);
    harness.has_wall_clock = true;
    let clients = [harness.start_sender(), harness.start_receiver()];
    harness.run_ms(200);
    let home_count = harness.clients[SENDER].homes.len();
    for client in clients {
        (0..home_count).for_each(|home_index| harness.disconnect(client, home_index));
        pause_client_and_clock(&mut harness, client, 3_000);
    }
    harness.run_ms(successor_ms);
    change_clocks(&mut harness);
    for client in clients {
        (0..home_count).for_each(|home_index| harness.disconnect(client, home_index));
    }
    let (sender, receiver) = (harness.start_sender(), harness.start_receiver());
    harness.run_ms(3_000 - successor_ms);
    for client in clients {
        (0..home_count).for_each(|home_index| harness.reconnect(client, home_index));
    }
    harness.run_ms(1_000);
    let results = [clients[0], sender].map(|client| harness.send(client, "fresh").err());
    harness.run_ms(50);
    results == [Some(Rejection::Fenced), None] && harness.get_payloads(receiver) == ["fresh"]
}

#[test]
fn paused_client_does_not_fence_its_successor() {
    for build_grant in [build_single_homed_grant, build_dual_homed_grant] {
        for successor_ms in [100, 2_500] {
            assert!(has_successor_won(build_grant(), successor_ms, |_| {}), "{successor_ms} ms");
            let use_earlier_release = |harness: &mut Harness| harness.relay_wall_error_ms = None;
            assert!(has_successor_won(build_grant(), successor_ms, use_earlier_release));
        }
    }
}

/// Restarts every relay `count` times, each time with a random clock.
fn reboot_relays(harness: &mut Harness, count: usize) {
    let relays = (0..harness.relays.len()).cycle().take(count * harness.relays.len());
    relays.for_each(|relay| harness.restart_relay(relay));
}

#[test]
fn paused_client_does_not_fence_its_successor_at_a_rebooted_relay() {
    for build_grant in [build_single_homed_grant, build_dual_homed_grant] {
        for (successor_ms, count) in [(100, 1), (100, 2), (1_500, 3), (2_500, 4)] {
            let has_won = has_successor_won(build_grant(), successor_ms, |harness| {
                reboot_relays(harness, count)
            });
            assert!(has_won, "successor_ms = {successor_ms}, count = {count}");
        }
    }
}

#[test]
fn paused_client_does_not_fence_a_successor_whose_wall_clock_is_behind() {
    for build_grant in [build_single_homed_grant, build_dual_homed_grant] {
        for error_ms in [-2_000, -60_000] {
            let set_error = |harness: &mut Harness| harness.client_wall_error_ms = error_ms;
            assert!(has_successor_won(build_grant(), 2_500, set_error), "error_ms = {error_ms}");
        }
    }
}

/// The paused client has the same inputs as a later one that ran throughout, beside a relay whose wall clock is right.
#[test]
#[should_panic(expected = "known issue CP2")]
fn paused_client_does_not_fence_its_successor_at_a_relay_that_rebooted_with_a_wrong_wall_clock() {
    let change_clocks = |harness: &mut Harness| {
        reboot_relays(harness, 1);
        harness.relay_wall_error_ms = Some(-3_000);
    };
    assert!(has_successor_won(build_single_homed_grant(), 100, change_clocks), "known issue CP2");
}

/// Returns how many trips are lost that are each sent 5 ms after a pause of their sender.
fn count_losses_after_sender_pause(pause_ms: u64) -> usize {
    let is_lost = |&start_ms: &u64| {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.run_ms(start_ms);
        pause_client_and_clock(&mut harness, SENDER, pause_ms);
        harness.run_ms(pause_ms + 5);
        send_fresh_message(&mut harness) != ["fresh"]
    };
    // The start times cover one ping interval of the sender.
    (0..500).step_by(100).filter(is_lost).count()
}

#[test]
fn trip_that_follows_a_long_pause_of_its_sender_is_delivered() {
    assert_eq!([0, 610, 3_000].map(count_losses_after_sender_pause), [0; 3]);
}

#[test]
#[should_panic(expected = "known issue CP1")]
fn trip_that_follows_a_short_pause_of_its_sender_is_delivered() {
    assert_eq!(count_losses_after_sender_pause(50), 0, "known issue CP1");
}
