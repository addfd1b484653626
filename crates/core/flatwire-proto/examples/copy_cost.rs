//! Measures the CPU time that one spare copy adds to a pacer's receive and fill steps, and that
//! of a search for a detour and of a flood table.

use std::collections::BTreeSet;

use flatwire_model::{
    CopyHeader, CopyPriority, Link, Network, OutboundRecord, PortIndex, RecordBody, RelayId,
    Schedule, SiteId,
};
use flatwire_proto::{FloodTable, Forwarder, ForwarderCommand};
use rand::{RngExt, SeedableRng};

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/link/harness.rs"]
mod harness;

use harness::{Harness, LATENCY_NS, MS, add_real_time, create_line, create_private_key};

const SLOT_COUNT: u64 = 5_000;
const COPIES_PER_SLOT: u64 = 7;
/// A trip of 96 bytes in an envelope for two egresses.
const BODY_BYTES: usize = 164;
const RUN_COUNT: usize = 9;

/// Returns the receive and fill time of the transit relay, and the receive time of the egress.
/// The transit relay has `fan_out` ways to the egress, and the copies are flooded if that exceeds 1.
fn measure_line(copies_per_slot: u64, fan_out: usize) -> [u64; 3] {
    let schedule = Schedule { cell_bytes: 1_400, period_us: 1_000, cells_per_slot: 1 };
    let mut network = create_line(3, schedule, 100_000_000);
    for index in 3..fan_out + 2 {
        let relay = network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
        network.relays[index].public_key = create_private_key(index).to_public_key();
        for end in [1, 2].map(RelayId) {
            let link = Link::new([end, relay], LATENCY_NS, 100_000_000);
            network.add_link(Link { schedules: [schedule; 2], ..link }).unwrap();
        }
    }
    let mut harness = Harness::new(network);
    harness.run_for(200 * MS);
    harness.verifies_bodies = false;
    let flood_egress = (fan_out > 1).then_some(RelayId(2));
    let header = CopyHeader { egress: RelayId(2), priority: CopyPriority::Trip, flood_egress };
    harness.nodes.iter_mut().for_each(|node| node.forwarder.reserve_memory());
    for slot_index in 0..SLOT_COUNT {
        for tag in (0..copies_per_slot).map(|index| slot_index * copies_per_slot + index) {
            // Like a sequence number and an authentication tag, these bytes differ between copies.
            let mut body = harness.create_body(tag, BODY_BYTES - 8);
            body.extend(tag.wrapping_mul(0x9E37_79B9_7F4A_7C15).to_le_bytes());
            harness.send_copy(header, 38, body);
        }
        harness.run_for(MS);
    }
    harness.run_for(20 * MS);
    // A collision in the egress's duplicate table passes a copy on twice.
    let tags = BTreeSet::from_iter(harness.nodes[2].deliveries.iter().map(|delivery| delivery.tag));
    assert_eq!(tags.len() as u64, SLOT_COUNT * copies_per_slot);
    [harness.nodes[1].busy_ns[0], harness.nodes[1].busy_ns[1], harness.nodes[2].busy_ns[0]]
}

/// Creates a random network with four links for each relay on average. Relay 0 has one.
fn create_mesh(relay_count: usize) -> Network {
    let (mut network, mut rng) = (Network::default(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    for index in 0..relay_count {
        let relay = network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
        let shortcut = (index > 2).then(|| rng.random_range(1..index - 1));
        for neighbor in index.checked_sub(1).into_iter().chain(shortcut) {
            let relays = [RelayId::from_index(neighbor), relay];
            network.add_link(Link::new(relays, rng.random_range(MS..4 * MS), 100_000_000)).unwrap();
        }
    }
    network
}

/// Returns the total time and the longest step of the rerouting of one copy at relay 0, whose link is down.
fn measure_search(network: &Network) -> [u64; 2] {
    let (mut forwarder, now_ns) = (Forwarder::new(MS, network, RelayId(0)), 2 * MS);
    forwarder.reserve_memory();
    forwarder.fill_slot(now_ns, PortIndex(0), &mut Vec::new());
    let header =
        CopyHeader { egress: RelayId(2), priority: CopyPriority::Trip, flood_egress: None };
    let body = RecordBody::from_iter([1; BODY_BYTES]);
    let copy = OutboundRecord::Copy {
        header,
        origin_ns: now_ns,
        included_pause_ns: 0,
        max_age_ns: 38 * MS,
        body,
    };
    forwarder.handle_command(now_ns, ForwarderCommand::Send(copy));
    let (mut total_ns, mut longest_ns, mut is_pending) = (0, 0, true);
    while is_pending {
        let mut step_ns = 0;
        is_pending = add_real_time(&mut step_ns, || forwarder.advance_rerouting(now_ns));
        (total_ns, longest_ns) = (total_ns + step_ns, longest_ns.max(step_ns));
    }
    [total_ns, longest_ns]
}

fn main() {
    for relay_count in [400, 1_000] {
        let network = create_mesh(relay_count);
        let mut runs = [(); RUN_COUNT].map(|()| measure_search(&network));
        runs.sort_unstable();
        let [total_ns, longest_ns] = runs[RUN_COUNT / 2];
        println!("search at {relay_count} relays: {total_ns} ns, longest step {longest_ns} ns");
        let mut table_ns = 0;
        let table = add_real_time(&mut table_ns, || FloodTable::new(&network, RelayId(0)));
        std::hint::black_box(table);
        println!("flood table at {relay_count} relays: {table_ns} ns a port");
    }
    for fan_out in [1, 4] {
        let [idle_runs, loaded_runs] = [0, COPIES_PER_SLOT]
            .map(|copy_count| [(); RUN_COUNT].map(|()| measure_line(copy_count, fan_out)));
        for (index, step) in
            ["transit receive", "transit fill", "egress receive"].iter().enumerate()
        {
            let [idle_ns, loaded_ns] = [idle_runs, loaded_runs].map(|mut runs| {
                runs.sort_by_key(|run| run[index]);
                runs[RUN_COUNT / 2][index]
            });
            let trip_ns = loaded_ns.saturating_sub(idle_ns) / (SLOT_COUNT * COPIES_PER_SLOT);
            println!(
                "fan-out {fan_out}, {step}: {trip_ns} ns a trip, {} ns an empty slot",
                idle_ns / SLOT_COUNT
            );
        }
    }
}
