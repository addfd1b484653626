//! Prints flow sets at the ledger's admission limit, one JSON object a line, for `check_oracle.py`.
//! All times are whole slots, so that a response-time analysis must reach the same verdicts.

#[allow(dead_code, reason = "the tests use the other helpers")]
#[path = "../tests/admission/support.rs"]
mod support;

use flatwire_admission::{Purpose, Traffic};
use flatwire_model::timing::POLICING_TOLERANCE_NS;
use flatwire_model::*;
use rand::{RngExt, SeedableRng};
use serde_json::json;

fn print_cases(seed: u64) {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let schedule = Schedule { cell_bytes: random.random_range(300..900), ..Schedule::default() };
    let slot_ns = schedule.period_ns();
    let mut network = support::create_network(&[(0, 1, 0)]);
    network.set_schedule(DirectedLinkId(0), schedule);
    let mut ledger = support::create_ledger(&network);
    let mut flows = Vec::new();
    loop {
        let [budget, spacing, interval] =
            [2..30, 0..4, 12..100].map(|slots| random.random_range(slots));
        let spec = FlowSpec {
            max_message_bytes: random.random_range(1..500),
            burst_messages: random.random_range(1..5),
            message_interval_ns: support::find_contract_interval_ns(interval * slot_ns),
            ..support::create_spec(0, 1, Protection::None)
        };
        let traffic = Traffic::new(&spec, 1);
        flows.push(json!({
            "record_bytes": compute_record_bytes(traffic.body_bytes, 1),
            "records_per_message": traffic.records_per_message,
            "burst_messages": spec.burst_messages,
            "interval_slots": interval,
            "tolerance_slots": POLICING_TOLERANCE_NS / slot_ns,
            "spacing_slots": spacing,
            "budget_slots": budget,
        }));
        let route = support::create_chain_route(0, &[budget * slot_ns], spacing * slot_ns);
        if ledger.book_routes(&spec, [&route], Purpose::Setup).is_err() {
            break;
        }
    }
    for (flows, is_admitted) in [(&flows[..flows.len() - 1], true), (&flows[..], false)] {
        let case = json!({
            "slot_bytes": schedule.slot_guaranteed_bytes(),
            "grid_slots": budget::BUDGET_GRID_NS.map(|point_ns| point_ns / slot_ns).to_vec(),
            "flows": flows,
            "is_admitted": is_admitted,
        });
        println!("{case}");
    }
}

fn main() {
    (0..250).for_each(print_cases);
}
