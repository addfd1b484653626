//! The typical delay of an 8-hop path above its propagation. Run with `--nocapture` for the figures.

use flatwire_model::{NS_PER_US, Schedule};

use crate::harness::{Harness, MS, create_line};

/// Shifts each relay's clock so that its cut-off just follows the latest arrival from its predecessor.
fn align_phases(harness: &mut Harness, period_ns: u64) {
    let mut aligned_ns = 0;
    let margin_ns = 10 * NS_PER_US + period_ns / 4;
    for (index, node) in harness.nodes.iter_mut().enumerate() {
        let slot_time_ns = node.forwarder.poll_slot().unwrap().slot_time_ns - node.clock_offset_ns;
        node.clock_offset_ns += (slot_time_ns + period_ns - aligned_ns) % period_ns;
        let latency_ns = harness.network.links.get(index).map_or(0, |link| link.latency_ns);
        aligned_ns = (aligned_ns + latency_ns + margin_ns) % period_ns;
    }
}

/// Returns the median and maximum in µs, for the forward and the reverse direction.
fn measure_excess_us(period_us: u32, is_aligned: bool) -> [[u64; 2]; 2] {
    let schedule = Schedule { period_us, ..Schedule::default() };
    let mut network = create_line(9, schedule, 1_000_000_000);
    for (index, link) in (0..).zip(&mut network.links) {
        link.latency_ns += index * 137 * NS_PER_US;
    }
    let propagation_ns: u64 = network.links.iter().map(|link| link.latency_ns).sum();
    let mut harness = Harness::new(network);
    if is_aligned {
        align_phases(&mut harness, schedule.period_ns());
    }
    harness.run_for(100 * MS);
    [Vec::from_iter(0..9), Vec::from_iter((0..9).rev())].map(|relays| {
        harness.send_stream(&relays, 0..300, 2_013 * NS_PER_US);
        let deliveries = &mut harness.nodes[relays[8]].deliveries;
        deliveries.sort_by_key(|delivery| delivery.true_age_ns);
        [deliveries.len() / 2, deliveries.len() - 1]
            .map(|index| (deliveries[index].true_age_ns - propagation_ns) / NS_PER_US)
    })
}

#[test]
fn a_hop_adds_less_than_two_periods_whatever_the_phases() {
    for period_us in [250, 500, 1_000, 2_000] {
        for is_aligned in [false, true] {
            let excess_us = measure_excess_us(period_us, is_aligned);
            println!("period_us {period_us}, is_aligned {is_aligned}: {excess_us:?}");
            assert!(excess_us.iter().all(|[_, max_us]| *max_us < 8 * 2 * u64::from(period_us)));
        }
    }
}
