//! The flows that the optimizer places, and the order in which scarce capacity goes to them.

use std::collections::BTreeMap;

use flatwire_model::{EndpointId, FlowClass, FlowSpec, Leg, Network, Replacement, Route, SiteId};

use super::candidates::{Choice, convert_routes, has_same_paths};
use super::load::{HopLoad, list_hop_loads};
use super::replacement_paths::ReplacementState;
use crate::demand::Traffic;
use crate::link::Share;

/// Why capacity is planned for a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// Its routes become a circuit.
    Standing,
    /// It holds capacity for a flow that is admitted online.
    Online,
    /// It holds further capacity, since online admission packs a link less tightly.
    Margin,
}

#[derive(Clone)]
pub(super) struct LegState {
    pub destination: EndpointId,
    pub choices: Vec<Choice>,
    pub choice_index: usize,
    /// Empty if no choice keeps the bound on the present schedules.
    pub routes: Vec<Route>,
    /// The demand of `routes`.
    pub loads: Vec<HopLoad>,
    /// Whether `routes` stay as they are for as long as they keep the bound.
    pub is_pinned: bool,
    /// Whether every choice joins two home relays that the previous circuit joined.
    pub has_fixed_homes: bool,
    pub replacements: Vec<ReplacementState>,
    /// The paths that `replacements` were searched for.
    pub replaced_choice: Option<Choice>,
    /// The replacement routes of the previous plan.
    pub previous_replacements: Vec<Replacement>,
}

impl LegState {
    pub(crate) fn new(destination: EndpointId, choices: Vec<Choice>) -> Self {
        Self {
            destination,
            choices,
            choice_index: 0,
            routes: Vec::new(),
            loads: Vec::new(),
            is_pinned: false,
            has_fixed_homes: false,
            replacements: Vec::new(),
            replaced_choice: None,
            previous_replacements: Vec::new(),
        }
    }

    pub(crate) fn get_choice(&self) -> &Choice {
        &self.choices[self.choice_index]
    }

    /// Returns the index of `choice`, which is appended if it is new.
    pub(crate) fn insert_choice(&mut self, choice: Choice) -> usize {
        let known_index = self.choices.iter().position(|known| has_same_paths(known, &choice));
        known_index.unwrap_or_else(|| {
            self.choices.push(choice);
            self.choices.len() - 1
        })
    }

    /// Takes `routes`, and returns the demand of the former ones.
    pub(crate) fn replace_routes(&mut self, spec: &FlowSpec, routes: Vec<Route>) -> Vec<HopLoad> {
        if !routes.is_empty() {
            self.choice_index = self.insert_choice(convert_routes(&routes));
        }
        self.routes = routes;
        std::mem::replace(&mut self.loads, list_hop_loads(spec, &self.routes))
    }

    pub(crate) fn to_leg(&self) -> Leg {
        Leg { destination: self.destination, routes: self.routes.clone() }
    }
}

#[derive(Clone)]
pub(super) struct FlowState<'a> {
    pub forecast_index: usize,
    pub spec: &'a FlowSpec,
    pub traffic: Traffic,
    pub role: Role,
    pub is_transient: bool,
    /// Whether the previous plan admitted it, which ranks it before all others.
    pub is_kept: bool,
    /// Whether the [`Baseline`](super::baseline::Baseline) has it.
    pub is_guaranteed: bool,
    /// Whether the optimizer reserves capacity for it. A flow that was refused is inactive.
    pub is_active: bool,
    pub legs: Vec<LegState>,
}

impl FlowState<'_> {
    pub(crate) fn is_trip(&self) -> bool {
        self.spec.class == FlowClass::Trip
    }

    /// Returns the part of a link that the flow may fill. Only a circuit may use the reserved
    /// share. Every flow leaves capacity for one blocking record, without which no later flow could
    /// join its links, except a trip of one record, whose demand that would double.
    pub(crate) fn get_share(&self) -> Share {
        match (self.role, self.is_trip()) {
            (_, true) if self.traffic.count_records(0) == 1 => Share::Whole,
            (Role::Standing, _) => Share::Extensible,
            _ => Share::Unreserved,
        }
    }

    /// Returns whether its capacity is planned for less than its bound.
    pub(crate) fn has_margin(&self) -> bool {
        self.traffic.bound_ns < Traffic::new(self.spec, 1).bound_ns
    }

    pub(crate) fn drop_margin(&mut self) {
        self.traffic = Traffic::new(self.spec, 1);
    }

    pub(crate) fn compute_burst_bytes(&self) -> u64 {
        self.traffic.count_records(0) * self.traffic.body_bytes as u64
    }

    /// Starts from the routes of an earlier plan, and keeps them where possible.
    pub(crate) fn pin_routes(&mut self, legs: &[Leg], replacements: &[Replacement]) {
        self.is_kept = true;
        for (leg_index, (state, leg)) in self.legs.iter_mut().zip(legs).enumerate() {
            state.replace_routes(self.spec, leg.routes.clone());
            state.is_pinned = true;
            let is_own =
                |replacement: &&Replacement| usize::from(replacement.leg_index) == leg_index;
            state.previous_replacements = replacements.iter().filter(is_own).cloned().collect();
        }
    }
}

/// Returns the site that depends on a flow: that of its source, or that of its first destination
/// if it starts at a control center.
pub(super) fn find_served_site(network: &Network, spec: &FlowSpec) -> SiteId {
    let [source, destination] = find_end_sites(network, spec);
    if network.sites[source.to_index()].is_control_center { destination } else { source }
}

/// Returns the sites of the source and of the first destination of a valid `spec`.
pub(super) fn find_end_sites(network: &Network, spec: &FlowSpec) -> [SiteId; 2] {
    [spec.source, spec.destinations[0]]
        .map(|endpoint| network.get_relay(network.get_endpoint(endpoint).home_relays[0]).site)
}

/// Sorts `flows` by their claim to capacity: kept flows, trips, the first flow of each class at
/// each site, then class by class. Within a class the sites take turns, the smallest flows first.
/// Flows that close again follow the permanent ones.
pub(super) fn sort_by_priority<'a>(
    network: &Network,
    mut flows: Vec<FlowState<'a>>,
) -> Vec<FlowState<'a>> {
    flows.sort_by_key(|flow| {
        (!flow.is_kept, flow.role == Role::Margin, flow.is_transient, flow.compute_burst_bytes())
    });
    let mut turn_counts: BTreeMap<_, usize> = BTreeMap::new();
    let mut ranked = Vec::from_iter(flows.into_iter().map(|flow| {
        let turn_count = turn_counts.entry((find_served_site(network, flow.spec), flow.spec.class));
        let turn = *turn_count.and_modify(|count| *count += 1).or_default();
        let is_margin = flow.role == Role::Margin;
        (
            (
                !flow.is_kept,
                is_margin,
                !flow.is_trip(),
                !flow.is_active,
                flow.is_transient,
                turn > 0,
                flow.spec.class,
                turn,
            ),
            flow,
        )
    }));
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, flow)| flow).collect()
}
