//! The least, floor and limit latencies: what they add to ages, and when a link leaves service.

use flatwire_model::timing::{LinkLatency, compute_reverse_cell_ns};
use flatwire_model::{ClusterVersion, DirectedLinkId, NS_PER_US, Network, Schedule};
use flatwire_proto::LinkState;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Harness, MS, create_line};

const US: u64 = NS_PER_US;

/// Creates a line of 100 Mbit/s links with the declared least, floor and limit latencies.
fn create_declared_line(relay_count: usize, [least_us, floor_us, limit_us]: [u64; 3]) -> Network {
    let mut network = create_line(relay_count, Schedule::default(), 100_000_000);
    for link in &mut network.links {
        (link.min_latency_ns, link.latency_ns) = (least_us * US, limit_us * US);
        link.floor_latency_ns = Some(floor_us * US);
    }
    network
}

fn set_latency(harness: &mut Harness, sender: usize, receiver: usize, latency_us: u64) {
    let limit_ns = harness.network.links[sender.min(receiver)].latency_ns;
    harness.get_channel(sender, receiver).extra_latency_ns =
        (latency_us * US) as i64 - limit_ns as i64;
}

/// Connects two relays whose link really has `latencies_us`, forward and in reverse.
fn connect_pair(declared_us: [u64; 3], latencies_us: [u64; 2]) -> Harness {
    let mut harness = Harness::new(create_declared_line(2, declared_us));
    set_latency(&mut harness, 0, 1, latencies_us[0]);
    set_latency(&mut harness, 1, 0, latencies_us[1]);
    harness.run_for(300 * MS);
    harness.nodes.iter_mut().for_each(|node| node.state_changes.clear());
    harness
}

/// Returns the most by which the ages of a stream from the first relay to the last are overstated.
fn measure_age_excess_ns(harness: &mut Harness) -> u64 {
    let relays = Vec::from_iter(0..harness.nodes.len());
    harness.send_stream(&relays, 0..300, 3 * MS);
    let deliveries = harness.nodes[relays.len() - 1].deliveries.iter();
    deliveries.map(|delivery| delivery.reported_age_ns - delivery.true_age_ns).max().unwrap()
}

/// Returns the age uncertainty that admission books for the first link.
fn compute_uncertainty_ns(network: &Network) -> u64 {
    let reverse_cell_ns = compute_reverse_cell_ns(network, DirectedLinkId(0));
    LinkLatency::new(&network.links[0]).compute_age_error_ns() + reverse_cell_ns + 10 * US
}

#[track_caller]
fn assert_high_latency(harness: &Harness) {
    let states = [harness.get_statistics(0, 1).state, harness.get_statistics(1, 0).state];
    assert_eq!(states, [LinkState::HighLatency; 2]);
}

#[test]
fn an_age_is_overstated_by_the_reverse_latency_less_the_least() {
    // The harness also checks the last case, in which the forward direction exceeds the floor.
    for latencies_us in [[200, 200], [200, 900], [900, 200], [900, 900], [3_000, 200]] {
        let mut harness = connect_pair([200, 900, 3_000], latencies_us);
        let excess_ns = measure_age_excess_ns(&mut harness);
        let expected_ns = (latencies_us[1] - 200) * US;
        assert!((expected_ns..expected_ns + 150 * US).contains(&excess_ns), "{latencies_us:?}");
        assert!(excess_ns <= compute_uncertainty_ns(&harness.network), "{latencies_us:?}");
    }
}

#[test]
fn serialization_adds_one_reverse_cell_to_the_age_uncertainty() {
    // A cell takes 1 ms at this capacity, unless the line is policed and has a faster port.
    for (rate_bps, unused_ns) in [(None, 0), (Some(1_000_000_000), MS)] {
        let schedule = Schedule { period_us: 2_000, ..Schedule::default() };
        let mut harness = Harness::new(create_line(2, schedule, 4_624_000));
        harness.get_channel(0, 1).rate_bps = rate_bps;
        harness.get_channel(1, 0).rate_bps = rate_bps;
        harness.run_for(200 * MS);
        let excess_ns = measure_age_excess_ns(&mut harness);
        assert!(excess_ns + unused_ns <= compute_uncertainty_ns(&harness.network), "{excess_ns}");
    }
}

#[test]
fn serialization_adds_nothing_to_the_age_uncertainty_below_cluster_version_4() {
    // A cell takes 5.7 ms at this capacity, unless the line is policed and has a faster port.
    for rate_bps in [None, Some(1_000_000_000)] {
        let schedule = Schedule { cell_bytes: 1_400, period_us: 7_000, cells_per_slot: 1 };
        let mut network = create_line(2, schedule, 2_048_000);
        network.cluster_version = ClusterVersion::V3;
        let uncertainty_ns = LinkLatency::new(&network.links[0]).compute_age_error_ns() + 50 * US;
        let mut harness = Harness::new(network);
        (0..2).for_each(|sender| harness.get_channel(sender, 1 - sender).rate_bps = rate_bps);
        harness.run_for(1_000 * MS);
        assert!(measure_age_excess_ns(&mut harness) <= uncertainty_ns, "{rate_bps:?}");
    }
}

/// The harness checks each age. The last latency exceeds the limit.
#[test]
fn no_age_is_understated_on_a_line_that_keeps_its_least_latency() {
    // A cell takes 5.7 ms at this capacity.
    let schedule = Schedule { cell_bytes: 1_400, period_us: 7_000, cells_per_slot: 1 };
    let rates_bps = [None, Some(4_000_000), Some(1_000_000_000)];
    let directions = rates_bps.into_iter().flat_map(|rate_bps| {
        [(500, 0), (500, 9_000), (4_000, 0), (13_000, 0), (13_000, 2_000), (24_000, 0)]
            .map(|(latency_us, reordering_us)| (rate_bps, latency_us, reordering_us))
    });
    for (forward, reverse) in directions
        .clone()
        .flat_map(|forward| directions.clone().map(move |reverse| (forward, reverse)))
    {
        let mut network = create_declared_line(2, [500, 1_000, 15_000]);
        (network.links[0].capacity_bps, network.links[0].schedules) = (2_048_000, [schedule; 2]);
        let mut harness = Harness::new(network);
        for (sender, (rate_bps, latency_us, reordering_us)) in [(0, forward), (1, reverse)] {
            set_latency(&mut harness, sender, 1 - sender, latency_us);
            let channel = harness.get_channel(sender, 1 - sender);
            (channel.rate_bps, channel.reordering_ns) = (rate_bps, reordering_us * US);
        }
        harness.run_for(600 * MS);
        harness.send_stream(&[0, 1], 0..20, 20 * MS);
        harness.run_for(100 * MS);
        assert!(harness.nodes[1].deliveries.len() >= 20, "{forward:?}, {reverse:?}");
    }
}

#[test]
fn a_round_trip_that_disproves_the_least_latency_makes_no_record_look_fresh() {
    for latencies_us in [[50, 50], [2_000, 50], [50, 2_000]] {
        let mut harness = connect_pair([2_000; 3], latencies_us);
        assert!(measure_age_excess_ns(&mut harness) < 2_200 * US);
    }
}

#[test]
fn cells_at_the_limit_arrive_by_their_next_nominal_start() {
    let mut harness = Harness::new(create_declared_line(3, [200, 200, 6_000]));
    for (sender, receiver) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
        set_latency(&mut harness, sender, receiver, 200);
    }
    harness.run_for(200 * MS);
    let mut bound_ns = 0;
    for tag in 0..1_000 {
        set_latency(&mut harness, 0, 1, if tag % 50 < 25 { 200 } else { 6_000 });
        bound_ns = harness.send_record(&[0, 1, 2], MS, tag, 100);
        harness.run_for(MS + 13 * US);
    }
    harness.assert_delivered(2, 1_000, bound_ns);
    assert_eq!(harness.get_statistics(1, 2).overdue_records, 0);
}

#[test]
fn link_returns_after_congestion_only_if_each_direction_keeps_its_limit() {
    for (latencies_us, expected) in
        [([4_500, 4_500], LinkState::InService), ([5_500, 3_500], LinkState::HighLatency)]
    {
        let mut harness = connect_pair([1_000, 5_000, 5_000], [1_000; 2]);
        for [forward_us, reverse_us] in [[12_000; 2], latencies_us] {
            set_latency(&mut harness, 0, 1, forward_us);
            set_latency(&mut harness, 1, 0, reverse_us);
            harness.run_for(3_000 * MS);
        }
        assert_eq!(harness.get_statistics(0, 1).state, expected);
    }
}

#[test]
fn link_within_its_limit_returns_after_long_congestion() {
    let mut harness = connect_pair([1_000, 5_000, 5_000], [1_000; 2]);
    harness.assert_in_service(0, 1);
    for (latency_us, duration_ms) in [(12_000, 10_000), (4_500, 3_000)] {
        set_latency(&mut harness, 0, 1, latency_us);
        set_latency(&mut harness, 1, 0, latency_us);
        harness.run_for(duration_ms * MS);
    }
    assert_eq!(harness.get_statistics(0, 1).state, LinkState::InService);
}

#[test]
fn drift_during_long_congestion_is_not_taken_for_latency() {
    for drift_ppm in [-180, 180] {
        for (latencies_us, expected) in [
            ([4_500, 4_500], LinkState::InService),
            ([5_500, 3_500], LinkState::HighLatency),
            ([3_500, 5_500], LinkState::HighLatency),
        ] {
            let mut harness = Harness::new(create_declared_line(2, [1_000, 5_000, 5_000]));
            harness.nodes[1].drift_ppm = drift_ppm;
            for ([forward_us, reverse_us], duration_ms) in
                [([1_000; 2], 500), ([12_000; 2], 12_000), (latencies_us, 4_000)]
            {
                set_latency(&mut harness, 0, 1, forward_us);
                set_latency(&mut harness, 1, 0, reverse_us);
                harness.run_for(duration_ms * MS);
            }
            let state = harness.get_statistics(0, 1).state;
            assert_eq!(state, expected, "drift_ppm = {drift_ppm}, {latencies_us:?}");
        }
    }
}

#[test]
fn a_growing_carrier_queue_takes_the_link_out_of_service_within_a_second() {
    for declared_us in [[2_000; 3], [0, 2_000, 2_000], [0, 20_000, 20_000]] {
        let mut harness = connect_pair(declared_us, [declared_us[0] + 20; 2]);
        harness.get_channel(0, 1).rate_bps = Some(Schedule::default().wire_bps() * 9 / 10);
        harness.run_for(450 * MS);
        harness.assert_in_service(0, 1);
        harness.run_for(300 * MS);
        assert_high_latency(&harness);
        harness.get_channel(0, 1).rate_bps = None;
        harness.run_for(300 * MS);
        harness.assert_in_service(0, 1);
    }
}

#[test]
fn a_step_above_the_limit_keeps_the_link_out_of_service_until_it_ends() {
    // In the second case the round trip stays below twice the limit.
    for (declared_us, step_us) in [([2_000; 3], 2_500), ([0, 2_000, 2_000], 3_000)] {
        let latency_us = declared_us[0] + 20;
        let mut harness = connect_pair(declared_us, [latency_us; 2]);
        set_latency(&mut harness, 0, 1, step_us);
        harness.run_for(600 * MS);
        assert_high_latency(&harness);
        harness.run_for(10_000 * MS);
        assert!(harness.nodes.iter().all(|node| node.state_changes.len() == 1));
        set_latency(&mut harness, 0, 1, latency_us);
        harness.run_for(200 * MS);
        harness.assert_in_service(0, 1);
    }
}

#[test]
fn steps_within_the_limit_change_no_link_state() {
    let mut harness = connect_pair([0, 500, 2_000], [20; 2]);
    for latencies_us in [[2_000, 2_000], [20, 2_000], [2_000, 20], [20, 20]] {
        set_latency(&mut harness, 0, 1, latencies_us[0]);
        set_latency(&mut harness, 1, 0, latencies_us[1]);
        harness.run_for(5_000 * MS);
    }
    assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
}

#[test]
fn one_timely_cell_in_500_ms_keeps_the_link_in_service() {
    let mut harness = connect_pair([300, 500, 1_000], [300; 2]);
    for _ in 0..10 {
        set_latency(&mut harness, 0, 1, 5_000);
        harness.run_for(480 * MS);
        set_latency(&mut harness, 0, 1, 300);
        harness.run_for(10 * MS);
    }
    assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
    assert!(harness.get_statistics(1, 0).delayed_cells.abs_diff(4_830) < 30);
}

#[test]
fn a_sender_that_is_late_for_seconds_is_not_taken_for_a_slow_link() {
    let mut harness = connect_pair([300, 500, 1_000], [300; 2]);
    for lateness_ms in [3, 10, 40] {
        harness.nodes[0].lateness_ns = lateness_ms * MS;
        harness.run_for(2_000 * MS);
    }
    assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
}

#[test]
fn link_with_high_latency_suits_control_records_until_it_is_much_slower_or_silent() {
    let mut harness = connect_pair([300, 500, 1_000], [300; 2]);
    for (latency_ms, loss_rate, expected) in
        [(20, 0.0, true), (90, 0.0, false), (20, 0.0, true), (20, 1.0, false)]
    {
        set_latency(&mut harness, 0, 1, latency_ms * 1_000);
        harness.get_channel(0, 1).loss_rate = loss_rate;
        harness.run_for(if loss_rate == 0.0 { 700 } else { 150 } * MS);
        assert!(!harness.get_statistics(0, 1).state.is_in_service());
        let reports = Vec::from_iter(harness.nodes.iter().map(|node| node.is_only_slow));
        assert_eq!(reports, [expected; 2], "latency_ms = {latency_ms}, loss_rate = {loss_rate}");
    }
}

#[test]
fn link_returns_soon_after_each_of_its_host_s_periodic_stalls() {
    let mut harness = connect_pair([300, 500, 1_000], [300; 2]);
    for _ in 0..10 {
        harness.nodes[0].paused_until_ns = harness.now_ns + 150 * MS;
        harness.run_for(140 * MS);
        assert_eq!(harness.get_statistics(1, 0).state, LinkState::Silent);
        harness.run_for(160 * MS);
        harness.assert_in_service(0, 1);
        harness.run_for(200 * MS);
    }
}

#[test]
fn silence_between_two_delayed_cells_is_not_high_latency() {
    let mut harness = connect_pair([300, 500, 1_000], [300; 2]);
    set_latency(&mut harness, 0, 1, 5_000);
    for (loss_rate, duration_ms) in [(0.0, 20), (1.0, 1_000), (0.0, 200)] {
        harness.get_channel(0, 1).loss_rate = loss_rate;
        harness.run_for(duration_ms * MS);
    }
    let mut changes = harness.nodes.iter().flat_map(|node| &node.state_changes);
    assert!(changes.all(|(_, state)| *state != LinkState::HighLatency));
    harness.assert_in_service(0, 1);
}

/// The delays are those of small virtual machines: at least 0.3 ms, and over 5 ms for 1% of the cells.
#[test]
fn jittery_hosts_keep_their_links_in_service_and_overstate_ages_little() {
    let mut harness = Harness::new(create_declared_line(9, [300, 500, 1_500]));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let relays = Vec::from_iter(0..9);
    for step in 0..5_300 {
        for (sender, receiver) in (0..8).flat_map(|relay| [(relay, relay + 1), (relay + 1, relay)])
        {
            let max_us = if rng.random_bool(0.01) { 20_000 } else { 1_500 };
            set_latency(&mut harness, sender, receiver, rng.random_range(300..max_us));
        }
        if step == 300 {
            harness.nodes.iter_mut().for_each(|node| node.state_changes.clear());
        }
        if step >= 300 && step % 5 == 0 {
            harness.send_record(&relays, MS, (step - 300) / 5, 131);
        }
        harness.run_for(MS);
    }
    harness.run_for(100 * MS);
    assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
    assert_eq!(harness.nodes[8].deliveries.len(), 1_000);
    let uncertainty_ns = 8 * compute_uncertainty_ns(&harness.network);
    for delivery in &harness.nodes[8].deliveries {
        assert!(delivery.reported_age_ns < delivery.true_age_ns + uncertainty_ns, "{delivery:?}");
    }
}
