//! The input of one plan, with what all attempts to solve it share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_model::{
    Circuit, DirectedLinkId, FlowClass, FlowSpec, Leg, Network, Protection, RelayId, Replacement,
    Schedule, is_route_intact, iter_home_relays,
};

use super::candidates::{Choice, RouteFinder};
use super::control::estimate_control_rates;
use super::flows::{FlowState, LegState, Role};
use super::hosts::{create_smallest_schedule, list_planned_limits};
use super::online::{Group, find_group, select_peak_flows};
use super::optimizer::keeps_bound;
use super::periods::{MAX_PERIOD_US, PERIOD_STEP_US};
use super::setup_margin::{SetupLoads, is_short_lived};
use super::slots::{MAX_CAPACITY_PERCENT, SlotRule};
use super::transition::PreviousCircuit;
use super::{FailureHeadroom, ForecastFlow, PlanOptions, Progress, ScheduleOrigin};
use crate::demand::Traffic;
use crate::host_load::HostLimit;
use crate::link::Share;
use crate::repair::is_route_draining;
use crate::topology::is_leased;

/// The cost of cover inside a site, relative to leased cover. It takes only processing time.
const SITE_WEIGHT: f64 = 0.1;
/// The same between two gateways, in the search for working routes. One that changes planes there blocks both for its replacements.
const GATEWAY_WEIGHT: f64 = 1.0;

/// The capacity for an online trip with a burst is planned without this fraction of its slack, since
/// the online search divides the slack less well and may find other flows there first.
const ONLINE_TRIP_MARGIN_DIVISOR: u64 = 10;

#[derive(Clone)]
pub(super) struct Problem<'a> {
    pub network: &'a Network,
    pub forecast: &'a [ForecastFlow],
    pub options: &'a PlanOptions,
    /// The cost of each direction's cover.
    pub weights: Vec<f64>,
    pub host_limits: Vec<HostLimit>,
    pub control_rates: Vec<f64>,
    pub finder: RouteFinder,
    pub weighted_finder: RouteFinder,
    /// Evaluates the routes of the previous plan.
    pub previous_finder: RouteFinder,
    pub previous: Arc<[PreviousCircuit]>,
    /// Maps forecast indices to indices of `previous`.
    pub previous_indices: BTreeMap<usize, usize>,
    /// Like `previous_indices`, but also for flows whose specification has changed.
    pub predecessor_indices: BTreeMap<usize, usize>,
    /// The forecast indices of the flows that the previous plan admitted.
    pub kept_indices: BTreeSet<usize>,
    /// See [`RouteFinder::list_choices`].
    pub choices: Arc<Vec<Vec<Vec<Choice>>>>,
    /// The groups with online flows that are requested after time 0.
    pub setup_groups: BTreeSet<Group>,
    pub setup_loads: Arc<SetupLoads>,
    /// Whether the trips are being planned alone, which is one stage of the progress.
    pub is_planning_trips: bool,
    /// Whether only the admissions of the plan matter, since it tests advice.
    pub is_trial: bool,
}

/// Returns how many ends of `direction` have leased links.
pub(super) fn count_gateways(network: &Network, direction: DirectedLinkId) -> usize {
    let is_gateway = |&&relay: &&RelayId| {
        network.get_relay(relay).ports.iter().any(|&id| is_leased(network, id))
    };
    network.get_link(direction).relays.iter().filter(is_gateway).count()
}

/// Returns whether `direction` is inside a site, between two relays that have leased links.
pub(super) fn joins_gateways(network: &Network, direction: DirectedLinkId) -> bool {
    !is_leased(network, direction) && count_gateways(network, direction) == 2
}

impl<'a> Problem<'a> {
    pub(crate) fn new(
        network: &'a Network,
        forecast: &'a [ForecastFlow],
        options: &'a PlanOptions,
    ) -> Self {
        let get_weight = |id| if is_leased(network, id) { 1.0 } else { SITE_WEIGHT };
        let weights = Vec::from_iter(network.iter_directions().map(get_weight));
        let period_us = options.min_period_us.max(PERIOD_STEP_US);
        let [finder, previous_finder] = [false, true]
            .map(|keeps_draining| RouteFinder::new(network, period_us, keeps_draining));
        let standing = forecast.iter().enumerate().filter(|(_, flow)| flow.is_standing);
        let indices = BTreeMap::from_iter(
            standing.map(|(index, flow)| ((flow.spec.source, flow.name.as_str()), index)),
        );
        let mut kept_indices = options.kept_indices.clone();
        let mut predecessor_indices = BTreeMap::new();
        let circuits = network.circuits.iter_circuits().zip(0..);
        let previous = Arc::from_iter(circuits.map(|(circuit, previous_index)| {
            let index = indices.get(&(circuit.spec.source, circuit.name.as_str())).copied();
            kept_indices.extend(index);
            predecessor_indices.extend(index.zip(Some(previous_index)));
            let forecast_index = index.filter(|&index| forecast[index].spec == circuit.spec);
            PreviousCircuit { circuit, forecast_index }
        }));
        let pairs =
            previous.iter().zip(0..).filter_map(|(entry, i)| Some((entry.forecast_index?, i)));
        let mut problem = Self {
            previous_indices: pairs.collect(),
            predecessor_indices,
            previous,
            kept_indices,
            network,
            forecast,
            options,
            host_limits: list_planned_limits(network, options),
            control_rates: estimate_control_rates(network, forecast),
            weighted_finder: finder.with_weights(&weights),
            finder,
            previous_finder,
            weights,
            choices: Arc::default(),
            setup_groups: BTreeSet::new(),
            setup_loads: Arc::default(),
            is_planning_trips: false,
            is_trial: false,
        };
        problem.report_progress("finding routes", 0, 1);
        let specs = Vec::from_iter(forecast.iter().map(|flow| &flow.spec));
        let route_weights =
            Vec::from_iter(network.iter_directions().map(|id| {
                if joins_gateways(network, id) { GATEWAY_WEIGHT } else { get_weight(id) }
            }));
        let mut choices = problem.finder.list_choices(&specs, &route_weights);
        for (index, choices) in choices.iter_mut().enumerate() {
            if problem
                .find_circuit(index)
                .is_some_and(|circuit| problem.abandons_first_homes(circuit, choices))
            {
                choices.clear();
            }
        }
        problem.choices = Arc::new(choices);
        let setups = problem.iter_routable(false).map(|index| &forecast[index]);
        let setups = setups.filter(|flow| flow.open_ns > 0);
        problem.setup_groups = setups.map(|flow| find_group(network, &flow.spec)).collect();
        problem.setup_loads = Arc::new(problem.compute_setup_loads());
        problem
    }

    pub(crate) fn report_progress(
        &self,
        stage: &'static str,
        completed_count: usize,
        total_count: usize,
    ) {
        if let Some(on_progress) = &self.options.on_progress {
            let stage = if self.is_planning_trips { "planning trips" } else { stage };
            on_progress(Progress { stage, completed_count, total_count });
        }
    }

    /// Iterates over the indices of the standing or of the online flows that have routes.
    pub(crate) fn iter_routable(&self, is_standing: bool) -> impl Iterator<Item = usize> {
        (0..self.forecast.len()).filter(move |&index| {
            self.forecast[index].is_standing == is_standing && !self.choices[index].is_empty()
        })
    }

    /// Returns whether the schedules are sized for the replacement routes of `flow`. Those of the
    /// placeholders are the capacity for setups during a failure. The other flows of their group need
    /// replacement routes too, or their repairs would take that capacity.
    pub(crate) fn needs_replacements(&self, flow: &FlowState) -> bool {
        let has_setups = self.setup_groups.contains(&find_group(self.network, flow.spec));
        match (self.options.failure_headroom, flow.role, flow.spec.class) {
            (FailureHeadroom::None, ..) | (_, Role::Margin, FlowClass::Trip) => false,
            (_, Role::Margin, _) => has_setups,
            (FailureHeadroom::All, ..) | (.., FlowClass::Trip) => true,
            _ => has_setups,
        }
    }

    pub(crate) fn create_flow(&self, forecast_index: usize, role: Role) -> FlowState<'a> {
        let spec = &self.forecast[forecast_index].spec;
        let legs = spec.destinations.iter().zip(&self.choices[forecast_index]);
        let mut flow = FlowState {
            forecast_index,
            spec,
            traffic: Traffic::new(spec, 1),
            role,
            is_transient: self.forecast[forecast_index].close_ns.is_some(),
            is_kept: role != Role::Margin && self.kept_indices.contains(&forecast_index),
            is_guaranteed: false,
            is_active: true,
            legs: legs.map(|(&id, choices)| LegState::new(id, choices.clone())).collect(),
        };
        if flow.is_trip() && flow.get_share() == Share::Unreserved {
            let choice = flow.legs[0].get_choice();
            let slacks_ns = choice.iter().map(|path| {
                self.finder.compute_leg_slack_ns(&path.directions, choice, flow.traffic.bound_ns)
            });
            flow.traffic.bound_ns -=
                slacks_ns.min().unwrap_or_default() / ONLINE_TRIP_MARGIN_DIVISOR;
        }
        flow
    }

    /// Lists the standing flows, pinned to their previous circuits, and the capacity for online flows.
    pub(crate) fn list_flows(&self) -> Vec<FlowState<'a>> {
        let mut flows = Vec::from_iter(self.iter_routable(true).map(|index| {
            let mut flow = self.create_flow(index, Role::Standing);
            match self.find_circuit(index) {
                Some(circuit) if self.can_keep_circuit(circuit) => {
                    flow.pin_routes(&circuit.legs, &circuit.replacements)
                }
                _ => {
                    let previous_legs = self.find_predecessor(index).map(|circuit| &circuit.legs);
                    for leg in &mut flow.legs {
                        let mut previous = previous_legs.into_iter().flatten();
                        let choices = previous
                            .find(|previous| previous.destination == leg.destination)
                            .and_then(|previous| {
                                self.keep_homes(flow.spec, &leg.choices, previous)
                            });
                        if let Some(choices) = choices.filter(|choices| !choices.is_empty()) {
                            (leg.choices, leg.has_fixed_homes) = (choices, true);
                        }
                    }
                }
            }
            flow
        }));
        let groups = select_peak_flows(self.network, self.forecast, self.iter_routable(false));
        for index in groups.into_iter().flatten() {
            flows.push(self.create_flow(index, Role::Online));
            // The online search sees one request at a time, in an unknown order, and so needs up to
            // twice the cover of the optimizer. The peak of short-lived flows includes part of that.
            if !is_short_lived(&self.forecast[index]) {
                flows.push(self.create_flow(index, Role::Margin));
            }
        }
        flows
    }

    /// Finds the previous circuit of a standing flow whose specification is unchanged.
    pub(crate) fn find_circuit(&self, forecast_index: usize) -> Option<&Circuit> {
        Some(&self.previous[*self.previous_indices.get(&forecast_index)?].circuit)
    }

    /// Finds the previous circuit with the source and name of a standing flow.
    fn find_predecessor(&self, forecast_index: usize) -> Option<&Circuit> {
        Some(&self.previous[*self.predecessor_indices.get(&forecast_index)?].circuit)
    }

    /// Returns whether `circuit` still works, and its `choices` could use a second home relay only by
    /// leaving no route between the first ones.
    fn abandons_first_homes(&self, circuit: &Circuit, choices: &[Vec<Choice>]) -> bool {
        let (network, spec) = (self.network, &circuit.spec);
        let is_abandoned = |(leg, choices): (&Leg, &Vec<Choice>)| {
            matches!(&leg.routes[..], [a, b] if a.ingress == b.ingress || a.egress == b.egress)
                && self.keep_homes(spec, choices, leg).is_some_and(|choices| choices.is_empty())
        };
        let is_working = |leg: &Leg| {
            leg.routes.iter().all(|route| {
                is_route_intact(network, [spec.source, leg.destination], route)
                    && !is_route_draining(network, route)
            }) && keeps_bound(network, spec, &leg.routes)
        };
        circuit.legs.iter().zip(choices).any(is_abandoned) && circuit.legs.iter().all(is_working)
    }

    /// Returns the choices that still join the ends of a route of `previous`, since running clients
    /// may be attached only there. Returns `None` if no choice can lose those ends.
    fn keep_homes(
        &self,
        spec: &FlowSpec,
        choices: &[Choice],
        previous: &Leg,
    ) -> Option<Vec<Choice>> {
        let [sources, targets] = [spec.source, previous.destination]
            .map(|endpoint| Vec::from_iter(iter_home_relays(self.network, endpoint)));
        let routes = || previous.routes.iter();
        // With one home at either end, the routes of a protected leg join every pair of homes.
        let route_count = if spec.protection == Protection::None { 1 } else { 2 };
        let may_change = sources.len() * targets.len() > route_count;
        let mut pairs = sources.iter().flat_map(|&a| targets.iter().map(move |&b| (a, b)));
        let kept =
            pairs.find_map(|ends| routes().find(|route| (route.ingress, route.egress) == ends));
        let kept = kept.filter(|_| may_change)?;
        let mut choices = choices.to_vec();
        choices.retain(|choice| {
            choice.iter().any(|path| (path.ingress, path.egress) == (kept.ingress, kept.egress))
        });
        if choices.is_empty() {
            choices.extend(self.finder.find_choice_between(spec, previous.destination, kept));
        }
        Some(choices)
    }

    fn can_keep_circuit(&self, circuit: &Circuit) -> bool {
        circuit.legs.iter().map(|leg| &leg.destination).eq(&circuit.spec.destinations)
            && circuit
                .legs
                .iter()
                .all(|leg| self.previous_finder.is_valid_leg(&circuit.spec, leg, None))
    }

    pub(crate) fn can_replace_route(
        &self,
        spec: &FlowSpec,
        leg: &Leg,
        replacement: &Replacement,
        failed_relay: RelayId,
    ) -> bool {
        let mut leg = leg.clone();
        leg.routes[usize::from(replacement.route_index)] = replacement.route.clone();
        self.previous_finder.is_valid_leg(spec, &leg, Some(failed_relay))
    }

    /// Returns the rule of each direction, where `get_previous_rule` gives that of a previous
    /// schedule. One that the capacity or the options no longer allow is chosen again.
    pub(crate) fn list_rules(
        &self,
        get_previous_rule: impl Fn(Schedule) -> SlotRule,
    ) -> Vec<SlotRule> {
        let Self { network, options, .. } = *self;
        let get_previous_schedule = |id: DirectedLinkId| match options
            .schedule_origins
            .get(id.to_index())
            .copied()
            .unwrap_or_default()
        {
            ScheduleOrigin::New => create_smallest_schedule(MAX_PERIOD_US),
            _ => network.get_schedule(id),
        };
        let exceeded = (self.host_limits.iter())
            .filter(|limit| limit.compute_load(get_previous_schedule) > limit.max_load);
        let overloading = BTreeSet::from_iter(exceeded.flat_map(|limit| &limit.directions));
        let to_rule = |id| {
            let schedule = network.get_schedule(id);
            let is_allowed = schedule.wire_bps()
                <= network.get_link(id).capacity_bps / 100 * MAX_CAPACITY_PERCENT
                && schedule.period_us >= options.min_period_us
                && !overloading.contains(&id);
            match options.schedule_origins.get(id.to_index()) {
                Some(ScheduleOrigin::Fixed) => SlotRule::Fixed(schedule),
                Some(ScheduleOrigin::Previous) if is_allowed => get_previous_rule(schedule),
                _ => SlotRule::Free,
            }
        };
        network.iter_directions().map(to_rule).collect()
    }
}
