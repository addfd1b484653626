//! The admission test of release 0.4.0, whose ledger commands must keep their outcomes on replay.

use std::sync::Arc;

use flatwire_model::{Circuit, Network};

use crate::Ledger;
use crate::link::LinkLedger;
use crate::version_1::create_ledger;

/// Creates a ledger in which every slot leaves 1/16 of its payload to control traffic.
fn create_strict_ledger(network: Arc<Network>) -> Ledger {
    let mut ledger = create_ledger(network);
    for link in &mut ledger.links {
        let payload_bytes = link.schedule.slot_payload_bytes();
        let slot_bytes = payload_bytes - payload_bytes.div_ceil(16);
        let LinkLedger { schedule, fixed_delay_ns, pricing, .. } = **link;
        *link =
            Arc::new(LinkLedger::with_slot_bytes(schedule, slot_bytes, fixed_delay_ns, pricing));
    }
    ledger
}

/// Creates the empty ledger of `transitional` that decides which flows stay when `target` is
/// adopted. It has the supply of release 0.4.0, unless the circuits of `target` exceed that, which
/// shows that a later release committed it. It has the former envelope, so it serves only that decision.
pub fn create_adoption_ledger(transitional: Arc<Network>, target: &Network) -> Ledger {
    let mut trial = create_strict_ledger(Arc::new(target.clone()));
    let circuits = Vec::from_iter(target.circuits.iter_circuits());
    let book = |circuit: &Circuit| trial.overbook_routes(&circuit.spec, circuit.iter_routes());
    let fits = circuits.iter().try_for_each(book).is_ok()
        && trial.check_supply(circuits.iter().flat_map(Circuit::iter_routes)).is_ok();
    if fits { create_strict_ledger(transitional) } else { create_ledger(transitional) }
}
