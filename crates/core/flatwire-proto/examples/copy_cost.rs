//! Measures the CPU time that one spare copy adds to a pacer's receive and fill steps.

use flatwire_model::{CopyHeader, CopyPriority, RelayId, Schedule};

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/link/harness.rs"]
mod harness;

use harness::{Harness, MS, create_line};

const SLOT_COUNT: u64 = 5_000;
const COPIES_PER_SLOT: u64 = 8;
/// A trip of 96 bytes in its envelope.
const BODY_BYTES: usize = 131;
const RUN_COUNT: usize = 9;

/// Returns the receive and fill time of the transit relay, and the receive time of the egress.
fn measure_line(copies_per_slot: u64) -> [u64; 3] {
    let schedule = Schedule { cell_bytes: 1_400, period_us: 1_000, cells_per_slot: 1 };
    let mut harness = Harness::connect_network(create_line(3, schedule, 100_000_000));
    harness.verifies_bodies = false;
    let header = CopyHeader { egress: RelayId(2), priority: CopyPriority::FirstTrip };
    harness.nodes.iter_mut().for_each(|node| node.forwarder.reserve_memory());
    for slot_index in 0..SLOT_COUNT {
        for tag in (0..copies_per_slot).map(|index| slot_index * copies_per_slot + index) {
            // Like an authentication tag, the last bytes differ between copies.
            let mut body = harness.create_body(tag, BODY_BYTES - 8);
            body.extend(tag.wrapping_mul(0x9E37_79B9_7F4A_7C15).to_le_bytes());
            harness.send_copy(header, 38, body);
        }
        harness.run_for(MS);
    }
    harness.run_for(20 * MS);
    assert_eq!(harness.nodes[2].deliveries.len() as u64, SLOT_COUNT * copies_per_slot);
    [harness.nodes[1].busy_ns[0], harness.nodes[1].busy_ns[1], harness.nodes[2].busy_ns[0]]
}

fn main() {
    let [idle_runs, loaded_runs] =
        [0, COPIES_PER_SLOT].map(|copy_count| [(); RUN_COUNT].map(|()| measure_line(copy_count)));
    for (index, step) in ["transit receive", "transit fill", "egress receive"].iter().enumerate() {
        let [idle_ns, loaded_ns] = [idle_runs, loaded_runs].map(|mut runs| {
            runs.sort_by_key(|run| run[index]);
            runs[RUN_COUNT / 2][index]
        });
        let copy_ns = loaded_ns.saturating_sub(idle_ns) / (SLOT_COUNT * COPIES_PER_SLOT);
        println!("{step}: {copy_ns} ns a copy, {} ns an empty slot", idle_ns / SLOT_COUNT);
    }
}
