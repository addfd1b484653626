//! A generated grid with scarce cover, and the 40 ms flows that every scheme is offered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use flatwire_admission::{
    CellLimit, FailureHeadroom, ForecastFlow, Ledger, Outages, PlanOptions, RESERVED_PERCENT,
    Traffic, choose_schedules, compute_delay_limit_ns, compute_hop_uncertainty_ns, find_placement,
};
use flatwire_model::timing::HopTiming;
use flatwire_model::{DirectedLinkId, FlowClass, FlowSpec, Leg, Network, Route, Schedule};
use flatwire_scenario::generate::{GenerateError, GenerateOptions, Shape, generate_unsized_grid};
use flatwire_scenario::resolve_protection;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;

/// Links inside a site are not leased, so they get ample cover on a gigabit port.
const SITE_COVER_BPS: u64 = 200_000_000;
/// Relative rates of the leased links under [`CoverModel::Uneven`].
const UNEVEN_WEIGHTS: [f64; 5] = [10.0, 20.0, 20.0, 34.0, 45.0];
const MAX_CANDIDATE_COUNT: usize = 8;

/// How the leased cover is divided among the links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CoverModel {
    /// Rates are drawn at random, whatever the load.
    Uneven,
    /// Rates follow the load on the fastest routes.
    Sized,
    /// Rings with spurs, at the rates of the generator.
    Rings,
}

pub(crate) struct Request {
    pub spec: FlowSpec,
    pub traffic: Traffic,
    /// Disjoint route pairs that meet the deadline on idle links, the fastest first.
    pub candidates: Vec<Leg>,
}

impl Request {
    /// Returns the part of a link that the request may fill. Every scheme keeps the rest for trips.
    pub(crate) fn get_usable_fraction(&self) -> f64 {
        if self.spec.class == FlowClass::Trip { 1.0 } else { 1.0 - RESERVED_PERCENT as f64 / 100.0 }
    }
}

pub(crate) struct Instance {
    /// A leased link's cover fills its capacity.
    network: Network,
    pub requests: Vec<Request>,
    /// For each direction, the burst bytes of all requests on their fastest routes.
    pub offered_bytes: Vec<f64>,
}

impl Instance {
    /// Generates the grid and shuffles its trips and alarms.
    pub(crate) fn generate(
        relay_count: usize,
        shape: Shape,
        seed: u64,
    ) -> Result<Self, GenerateError> {
        let options = GenerateOptions { relay_count, shape, seed, ..GenerateOptions::default() };
        let (network, mut flows) = generate_unsized_grid(&options)?;
        flows.retain(|flow| flow.spec.class <= FlowClass::Alarm);
        resolve_protection(&network, &mut flows);
        flows.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let offered_bytes = vec![0.0; network.iter_directions().len()];
        let mut instance = Self { network, requests: Vec::new(), offered_bytes };
        let ledger = Ledger::new(Arc::new(instance.create_packed_network(0)));
        let get_homes = |spec: &FlowSpec| {
            [spec.source, spec.destinations[0]]
                .map(|id| &ledger.network().get_endpoint(id).home_relays)
        };
        let specs: BTreeMap<_, _> =
            flows.iter().map(|flow| (get_homes(&flow.spec), &flow.spec)).collect();
        let candidates: BTreeMap<_, _> = specs
            .into_par_iter()
            .map(|(homes, spec)| (homes, instance.find_candidates(&ledger, spec)))
            .collect();
        let create_request = |spec: &FlowSpec| Request {
            spec: spec.clone(),
            traffic: Traffic::new(spec, 1),
            candidates: candidates[&get_homes(spec)].clone(),
        };
        instance.requests = flows.iter().map(|flow| create_request(&flow.spec)).collect();
        instance.requests.retain(|request| !request.candidates.is_empty());
        for Request { traffic, candidates, .. } in &instance.requests {
            for hop in candidates[0].routes.iter().flat_map(Route::iter_hops) {
                instance.offered_bytes[hop.direction.to_index()] +=
                    traffic.count_records(0) as f64 * traffic.body_bytes as f64;
            }
        }
        Ok(instance)
    }

    /// Finds the fastest route pair, then pairs that avoid leased links of those already found.
    fn find_candidates(&self, ledger: &Ledger, spec: &FlowSpec) -> Vec<Leg> {
        let list_leased = |leg: &Leg| {
            let directions = leg.routes.iter().flat_map(Route::iter_hops).map(|hop| hop.direction);
            BTreeSet::from_iter(directions.filter(|&direction| self.is_leased(direction)))
        };
        let spec = FlowSpec { class: FlowClass::Trip, burst_messages: 1, ..spec.clone() };
        let mut candidates: Vec<Leg> = Vec::new();
        let mut queue = VecDeque::from([Outages::default()]);
        while let Some(outages) =
            queue.pop_front().filter(|_| candidates.len() < MAX_CANDIDATE_COUNT)
        {
            let Ok(mut placement) = find_placement(ledger, &outages, &spec) else { continue };
            let leased = list_leased(&placement.legs[0]);
            if candidates.iter().all(|known| list_leased(known) != leased) {
                candidates.append(&mut placement.legs);
                for direction in leased.into_iter().filter(|_| outages.directions.len() < 2) {
                    let mut outages = outages.clone();
                    outages.directions.insert(direction);
                    queue.push_back(outages);
                }
            }
        }
        candidates
    }

    /// Sets the leased capacities so that their mean is `mean_bps`. Those of rings stay.
    pub(crate) fn assign_cover(&mut self, model: CoverModel, mean_bps: u64, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        if model == CoverModel::Rings {
            return;
        }
        let leased: Vec<_> =
            self.network.iter_directions().step_by(2).filter(|&id| self.is_leased(id)).collect();
        let get_load = |id: &DirectedLinkId| {
            self.offered_bytes[id.to_index()].max(self.offered_bytes[id.to_reverse().to_index()])
        };
        let mean_load = leased.iter().map(get_load).sum::<f64>() / leased.len() as f64;
        let draw_weight = |direction| match model {
            CoverModel::Uneven => *UNEVEN_WEIGHTS.choose(&mut random).expect("there are weights"),
            _ => get_load(direction) + mean_load / 4.0,
        };
        let weights: Vec<f64> = leased.iter().map(draw_weight).collect();
        let bps_per_weight = (mean_bps * leased.len() as u64) as f64 / weights.iter().sum::<f64>();
        for (direction, weight) in leased.iter().zip(weights) {
            self.network.links[direction.to_link().to_index()].capacity_bps =
                (weight * bps_per_weight) as u64;
        }
    }

    /// Counts the requests that `flatwire plan` admits as standing flows. Unlike the other schemes,
    /// it has them all in advance, but it puts trips first, lets the sites take turns, and fills
    /// a line to 95%.
    pub(crate) fn count_planned_flows(&self) -> usize {
        let to_flow = |(index, request): (usize, &Request)| ForecastFlow {
            name: index.to_string(),
            spec: request.spec.clone(),
            is_standing: true,
            open_ns: 0,
            close_ns: None,
        };
        let forecast = Vec::from_iter(self.requests.iter().enumerate().map(to_flow));
        let options = PlanOptions { failure_headroom: FailureHeadroom::None, ..Default::default() };
        let plan = choose_schedules(&self.network, &forecast, &options);
        plan.map_or(0, |plan| plan.outcomes.iter().flatten().count())
    }

    pub(crate) fn is_leased(&self, direction: DirectedLinkId) -> bool {
        flatwire_admission::is_leased(&self.network, direction)
    }

    pub(crate) fn sum_leased_bps(&self) -> u64 {
        let leased = self.network.iter_directions().filter(|&direction| self.is_leased(direction));
        leased.map(|direction| self.get_cover_bps(direction)).sum()
    }

    pub(crate) fn get_cover_bps(&self, direction: DirectedLinkId) -> u64 {
        if self.is_leased(direction) {
            self.network.get_link(direction).capacity_bps
        } else {
            SITE_COVER_BPS
        }
    }

    /// Returns the network with the schedule that `create_schedule` gives for each cover rate.
    pub(crate) fn create_network(&self, create_schedule: impl Fn(u64) -> Schedule) -> Network {
        let mut network = self.network.clone();
        for direction in network.iter_directions() {
            network.set_schedule(direction, create_schedule(self.get_cover_bps(direction)));
        }
        network
    }

    /// Fills each link with the shortest period whose slots carry at least `min_slot_bytes`.
    pub(crate) fn create_packed_network(&self, min_slot_bytes: u64) -> Network {
        self.create_network(|cover_bps| {
            (0..16)
                .filter_map(|exponent| {
                    CellLimit::default().fit_schedule(250 << exponent, cover_bps)
                })
                .find(|schedule| schedule.slot_payload_bytes() >= min_slot_bytes)
                .expect("every link carries a cell in eight seconds")
        })
    }
}

/// The delays that every scheme incurs at a hop: jitter, serialization, latency and clock error.
pub(crate) struct FixedDelays(Vec<u64>);

impl FixedDelays {
    pub(crate) fn new(network: &Network) -> Self {
        let compute_delay_ns = |direction| {
            HopTiming::new(network, direction).total_ns()
                + compute_hop_uncertainty_ns(network, direction)
        };
        Self(network.iter_directions().map(compute_delay_ns).collect())
    }

    /// Returns the part of the deadline that is left for queueing on `route`.
    pub(crate) fn compute_slack_ns(&self, request: &Request, route: &Route) -> u64 {
        let fixed_ns = route.iter_hops().map(|hop| self.0[hop.direction.to_index()]).sum();
        compute_delay_limit_ns(request.traffic.bound_ns, route.iter_hops().count())
            .saturating_sub(fixed_ns)
    }
}
