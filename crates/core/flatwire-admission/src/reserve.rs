//! Keeps new flows out of the capacity that the plan has left for the replacement routes of trips.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::budget::BUDGET_COUNT;
use flatwire_model::{DirectedLinkId, Failure, FlowClass, FlowSpec, Replacement};

use crate::circuits::is_failure_present;
use crate::demand::{HopDemand, iter_route_demands};
use crate::{Ledger, Outages};

/// The most that the replacement routes for any one failure demand from one link direction.
#[derive(Clone, Debug)]
pub(crate) struct ReplacementReserve {
    pub due_bytes: [u32; BUDGET_COUNT],
    pub bytes_per_second: u64,
    /// The failures that have a replacement route here.
    failures: Vec<Failure>,
}

/// The reserve of each direction that has one.
pub(crate) type ReplacementReserves = BTreeMap<DirectedLinkId, Arc<ReplacementReserve>>;

impl ReplacementReserve {
    const EMPTY: Self =
        Self { due_bytes: [0; BUDGET_COUNT], bytes_per_second: 0, failures: Vec::new() };

    /// Makes the reserve cover `demands`, which are those of `failure` with their budget indices.
    fn add_failure(&mut self, failure: Failure, demands: &[(HopDemand, usize)]) {
        let mut sums = [0_u32; BUDGET_COUNT];
        for (demand, budget_index) in demands {
            let due_bytes = demand.compute_due_bytes(*budget_index);
            sums.iter_mut()
                .zip(due_bytes)
                .for_each(|(sum, bytes)| *sum = sum.saturating_add(bytes));
        }
        self.due_bytes.iter_mut().zip(sums).for_each(|(max, sum)| *max = sum.max(*max));
        let rate = demands.iter().map(|(demand, _)| demand.compute_bytes_per_second()).sum();
        self.bytes_per_second = self.bytes_per_second.max(rate);
        self.failures.push(failure);
    }
}

/// Takes the specification and the replacements of each circuit.
pub(crate) fn compute_reserves(
    circuits: impl Iterator<Item = (FlowSpec, Vec<Replacement>)>,
) -> ReplacementReserves {
    let mut demands: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (spec, replacements) in circuits.filter(|(spec, _)| spec.class == FlowClass::Trip) {
        for replacement in &replacements {
            for (hop, demand) in iter_route_demands(&spec, &replacement.route) {
                for &failure in &replacement.failures {
                    let entry = demands.entry((hop.direction, failure)).or_default();
                    entry.push((demand, usize::from(hop.budget.0).min(BUDGET_COUNT - 1)));
                }
            }
        }
    }
    let mut reserves = ReplacementReserves::new();
    for ((direction, failure), demands) in demands {
        let reserve = reserves.entry(direction).or_insert(Arc::new(ReplacementReserve::EMPTY));
        Arc::make_mut(reserve).add_failure(failure, &demands);
    }
    reserves
}

impl Ledger {
    /// Makes later setups leave room for the planned replacements of the network's trip circuits. A link
    /// on which a failure among `outages` has replacements keeps no room, since those are booked then.
    pub fn reserve_replacements(&mut self, outages: &Outages) {
        let network = &self.topology.network;
        for (direction, reserve) in self.topology.get_reserves() {
            let is_free = !reserve
                .failures
                .iter()
                .any(|failure| is_failure_present(network, outages, failure));
            let link = &mut self.links[direction.to_index()];
            if link.has_reserve() != is_free {
                Arc::make_mut(link).set_reserve(is_free.then(|| reserve.clone()));
            }
        }
    }
}
