//! The supply with which an adopted network version is judged.

use std::sync::Arc;

use flatwire_admission::version_2::create_adoption_ledger;
use flatwire_admission::{Ledger, Purpose};
use flatwire_model::*;

use crate::support::*;

#[test]
fn adoption_has_the_old_supply_unless_the_circuits_need_more() {
    let mut network = create_network(&[(0, 1, 0)]);
    let schedule = Schedule { cell_bytes: 1_028, period_us: 1_000, cells_per_slot: 8 };
    network.set_schedule(DirectedLinkId(0), schedule);
    let (spec, route) =
        (create_spec(0, 1, Protection::None), create_chain_route(0, &[NS_PER_MS], 0));
    let fill = |ledger: &mut Ledger| {
        (0..)
            .take_while(|_| ledger.book_routes(&spec, [&route], Purpose::Restoration).is_ok())
            .count()
    };
    // Records of 142 bytes fill 7,500 bytes a slot in release 0.4.0, and 7,807 now.
    for (circuit_count, expected_count) in [(0, 52), (52, 52), (53, 54)] {
        network.circuits.set_circuits((0..circuit_count).map(|index| Circuit {
            name: index.to_string(),
            spec: spec.clone(),
            bound_ns: spec.deadline_ns,
            legs: vec![Leg { destination: EndpointId(1), routes: vec![route.clone()] }],
            replacements: Vec::new(),
        }));
        let shared = Arc::new(network.clone());
        let mut ledger = create_adoption_ledger(shared.clone(), &network);
        assert_eq!(fill(&mut ledger), expected_count);
        // Today's records have 140 bytes.
        assert_eq!(fill(&mut Ledger::new(shared)), 55);
    }
}
