//! Finds single paths for one leg under changing exclusions, within a work limit.

use std::collections::BTreeMap;

use flatwire_model::{DirectedLinkId, MAX_HOP_COUNT, RelayId};

use super::astar::{Access, Run, RunResult};
use super::frontier::Frontier;
use super::terminals::{ATTACHMENT_COUNT, Terminals};
use super::view::View;
use super::weights::{LinkWeights, Metric};
use crate::demand::Traffic;
use crate::topology::Resource;

/// The cost per hop that makes the search prefer the fewest hops.
const HOP_COST: u64 = 1 << 36;
/// The number of search steps after which a finder reports that its work limit is reached.
const WORK_LIMIT: usize = 10_000;
/// The limit for a flow other than a trip, once the search has met a link without capacity for it.
const SATURATED_WORK_LIMIT: usize = 2_500;
/// The limit of a search by price, which can only improve on routes that are already found.
const PRICE_WORK_LIMIT: usize = 300;

/// A sequence of links that has no budgets yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Candidate {
    pub ingress: RelayId,
    pub egress: RelayId,
    pub directions: Vec<DirectedLinkId>,
    pub uncertainty_ns: u64,
    /// The cost under the metric of the search that found it.
    pub cost: u64,
}

/// Finds paths for one leg over the links that are in service and have capacity for its traffic.
pub(super) struct PathFinder<'a> {
    view: &'a View<'a>,
    terminals: &'a Terminals,
    weights: LinkWeights<'a>,
    frontier: Frontier,
    /// The results of [`Self::find_path`] and their step counts, by the excluded resources.
    known_paths: BTreeMap<Vec<Resource>, (RunResult, usize)>,
    /// The steps that count toward the work limit.
    pub work_count: usize,
}

impl<'a> PathFinder<'a> {
    pub(crate) fn new(
        view: &'a View,
        terminals: &'a Terminals,
        traffic: Traffic,
        metric: Metric,
    ) -> Self {
        Self {
            view,
            terminals,
            weights: LinkWeights::new(view, &terminals.targets, traffic, metric),
            frontier: Frontier::new(view.topology.network.relays.len()),
            known_paths: BTreeMap::new(),
            work_count: 0,
        }
    }

    pub(crate) fn has_reached_work_limit(&self) -> bool {
        let is_saturated = self.weights.has_met_full_link.get() && !self.terminals.is_trip;
        let work_limit = match self.weights.metric {
            Metric::Price { .. } => PRICE_WORK_LIMIT,
            Metric::Delay if is_saturated => SATURATED_WORK_LIMIT,
            Metric::Delay => WORK_LIMIT,
        };
        self.work_count > work_limit
    }

    /// Finds the cheapest path that uses no `excluded` resource. A repeated call returns the stored
    /// result and counts its steps again, so that the work limit also bounds the number of calls.
    pub(crate) fn find_path(&mut self, excluded: &[Resource]) -> RunResult {
        if let Some((result, step_count)) = self.known_paths.get(excluded) {
            self.work_count += step_count;
            return result.clone();
        }
        let work_count = self.work_count;
        let result = self.find_detour(excluded, &[]);
        self.known_paths.insert(excluded.to_vec(), (result.clone(), self.work_count - work_count));
        result
    }

    /// Finds the cheapest path that uses no `excluded` resource and the fewest `avoided` ones.
    pub(crate) fn find_detour(&mut self, excluded: &[Resource], avoided: &[Resource]) -> RunResult {
        let topology = self.view.topology;
        let mut access = vec![Access::Free; topology.resource_count + ATTACHMENT_COUNT];
        for &resource in avoided {
            access[resource] = Access::Avoided;
        }
        let failed_relays = self.view.outages.relays.iter().map(|relay| relay.to_index());
        for resource in excluded.iter().copied().chain(failed_relays) {
            access[resource] = Access::Excluded;
        }
        for hop_cost in [0, HOP_COST] {
            let (terminals, weights) = (self.terminals, &self.weights);
            let run = Run { topology, terminals, weights, access: &access, hop_cost };
            let (result, step_count) = run.search_graph(&mut self.frontier);
            self.work_count += step_count;
            if !matches!(&result, RunResult::Found(path) if path.directions.len() > MAX_HOP_COUNT) {
                return result;
            }
        }
        RunResult::Unreachable
    }

    /// Lists the resources of `path` that the leg's other route must not use.
    pub(crate) fn list_resources(&self, path: &Candidate) -> Vec<Resource> {
        let directions = path.directions.iter().copied();
        self.terminals.list_resources(self.view.topology, [path.ingress, path.egress], directions)
    }
}
