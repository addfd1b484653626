//! A ledger whose links grow when a request does not fit.

use std::sync::Arc;

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{FlowSpec, Network, Route, Schedule};

use super::periods::SlotFormat;
use super::slots::{MAX_CAPACITY_PERCENT, create_schedule};
use crate::demand::iter_route_demands;
use crate::ledger::{Ledger, Purpose};
use crate::link::LinkLedger;
use crate::search::refit_in_view;
use crate::search::view::View;
use crate::topology::Outages;
use crate::topology::is_leased;

/// A link that is too small grows by this fraction at a time.
const GROWTH_DIVISOR: u64 = 6;
/// The cost of cover inside a site, relative to leased cover.
const SITE_COST: f64 = 0.2;
/// Upgraded capacities are multiples of this.
const CAPACITY_STEP_BPS: u64 = 500_000;

/// How far the links may grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Growth {
    WithinCapacity,
    /// Within capacity where that suffices, and beyond it otherwise.
    WithUpgrades,
}

/// The same demand on links of their largest size. It shows whether growth can help, and where.
#[derive(Clone)]
struct Ceiling {
    ledger: Ledger,
    get_limit_bytes: fn(&SlotFormat) -> u64,
}

/// Growth leaves a link's serialization time as it was. Bounds must be checked again afterwards.
#[derive(Clone)]
pub(super) struct Sizer<'a> {
    pub ledger: Ledger,
    /// The slot payload of each direction.
    pub slot_bytes: Vec<u64>,
    formats: &'a [SlotFormat],
    growth: Option<Growth>,
    /// One for each [`Growth`].
    ceilings: [Ceiling; 2],
    /// Whether each direction's demand has changed since it was copied to the ceilings.
    is_stale: Vec<bool>,
}

/// Returns `network` with the schedules that have these formats and slot payloads, and with
/// a higher capacity for each link that they outgrow.
pub(super) fn create_network(
    network: &Network,
    formats: &[SlotFormat],
    slot_bytes: &[u64],
) -> Network {
    let mut network = network.clone();
    for (direction, (format, &bytes)) in
        network.iter_directions().zip(formats.iter().zip(slot_bytes))
    {
        network.set_schedule(direction, create_schedule(format.period_us, bytes));
    }
    for link in &mut network.links {
        let wire_bps = link.schedules.iter().map(Schedule::wire_bps).fold(0, u64::max);
        let needed_bps = wire_bps * 100 / MAX_CAPACITY_PERCENT;
        if needed_bps > link.capacity_bps {
            link.capacity_bps = needed_bps.next_multiple_of(CAPACITY_STEP_BPS);
        }
    }
    network
}

fn resize_link(link: &mut Arc<LinkLedger>, slot_bytes: u64) {
    let schedule = create_schedule(link.schedule.period_us, slot_bytes);
    // Rounding to whole cells can make a slightly larger request carry a few bytes less.
    if schedule.slot_payload_bytes() > link.schedule.slot_payload_bytes() {
        let resized =
            LinkLedger::new(schedule, link.fixed_delay_ns, link.pricing).with_demand_of(link);
        *link = Arc::new(resized.expect("a larger slot supplies no less"));
    }
}

impl<'a> Sizer<'a> {
    /// Starts from the schedules of `network`, whose slot payloads are `slot_bytes`.
    pub fn new(
        network: Network,
        formats: &'a [SlotFormat],
        slot_bytes: Vec<u64>,
        growth: Option<Growth>,
    ) -> Self {
        let ledger = Ledger::new(Arc::new(network));
        let create_ceiling = |get_limit_bytes: fn(&SlotFormat) -> u64| {
            let mut ledger = ledger.clone();
            for (link, format) in ledger.links.iter_mut().zip(formats) {
                resize_link(link, get_limit_bytes(format));
            }
            Ceiling { ledger, get_limit_bytes }
        };
        let ceilings = [
            create_ceiling(|format| format.limit_bytes),
            create_ceiling(|format| format.upgraded_limit_bytes),
        ];
        Self { ceilings, ledger, slot_bytes, formats, growth, is_stale: vec![true; formats.len()] }
    }

    /// Takes the demand of `ledger`, unless a link now supplies less. Returns whether it did.
    pub fn adopt_demand(&mut self, ledger: &Ledger) -> bool {
        let get_bytes = |link: &Arc<LinkLedger>| link.schedule.slot_payload_bytes();
        let mut links = self.ledger.links.iter().zip(&ledger.links);
        links.all(|(new, old)| get_bytes(new) >= get_bytes(old))
            && ledger
                .with_network(Arc::clone(self.ledger.network()))
                .map(|adopted| self.ledger = adopted)
                .is_ok()
    }

    /// Books `routes` if they pass the admission test, and returns whether they did.
    pub fn book_routes(&mut self, spec: &FlowSpec, routes: &[Route], purpose: Purpose) -> bool {
        self.mark_stale(routes);
        self.ledger.book_routes(spec, routes, purpose).is_ok()
    }

    pub fn release_routes(&mut self, spec: &FlowSpec, routes: &[Route]) {
        self.mark_stale(routes);
        self.ledger.release_routes(spec, routes);
    }

    fn mark_stale(&mut self, routes: &[Route]) {
        for hop in routes.iter().flat_map(Route::iter_hops) {
            self.is_stale[hop.direction.to_index()] = true;
        }
    }

    /// Copies the current demand to the ceilings. A link that has outgrown one replaces it.
    pub fn update_ceilings(&mut self) {
        for ceiling in &mut self.ceilings {
            ceiling.ledger.edge_loads = self.ledger.edge_loads.clone();
        }
        for (index, link) in self.ledger.links.iter().enumerate() {
            if std::mem::take(&mut self.is_stale[index]) {
                for ceiling in &mut self.ceilings {
                    let large = &mut ceiling.ledger.links[index];
                    resize_link(large, link.schedule.slot_payload_bytes());
                    *large = Arc::new(large.with_demand_of(link).expect("it supplies no less"));
                }
            }
        }
    }

    /// Returns the ledger with the largest links that growth allows, as of the last update.
    pub fn get_largest_ledger(&self) -> &Ledger {
        self.growth.map_or(&self.ledger, |growth| self.get_ceiling(growth))
    }

    pub fn get_ceiling(&self, growth: Growth) -> &Ledger {
        &self.ceilings[growth as usize].ledger
    }

    /// Grows each link to its largest entry in `sizes`.
    pub fn raise_sizes(&mut self, sizes: impl IntoIterator<Item = Vec<u64>>) {
        for least_bytes in sizes {
            for (bytes, least_bytes) in self.slot_bytes.iter_mut().zip(least_bytes) {
                *bytes = least_bytes.max(*bytes);
            }
        }
        for (link, &bytes) in self.ledger.links.iter_mut().zip(&self.slot_bytes) {
            resize_link(link, bytes);
        }
    }

    /// Grows links until `search` succeeds, and returns its result. If it never does, no link grows.
    pub fn grow_until_found<T>(
        &mut self,
        spec: &FlowSpec,
        purpose: Purpose,
        search: impl Fn(&Ledger) -> Option<(T, Vec<Route>)>,
    ) -> Option<(T, Vec<Route>)> {
        self.update_ceilings();
        let Some(growth) = self.growth else { return search(&self.ledger) };
        let outages = Outages::default();
        for level in 0..=growth as usize {
            let Some((_, routes)) = search(&self.ceilings[level].ledger) else { continue };
            let get_limit_bytes = self.ceilings[level].get_limit_bytes;
            let mut undo_log = Vec::new();
            loop {
                let next_index = self.find_link_to_grow(spec, &routes, purpose, get_limit_bytes);
                // A search that fails costs far more than fitting the known routes.
                let view = View::new(&self.ledger, &outages, purpose.to_share(spec.class));
                if (next_index.is_none() || refit_in_view(&view, spec, &routes).is_some())
                    && let Some(found) = search(&self.ledger)
                {
                    return Some(found);
                }
                let Some(index) = next_index else { break };
                let (bytes, format) = (self.slot_bytes[index], &self.formats[index]);
                undo_log.push((index, bytes, Arc::clone(&self.ledger.links[index])));
                self.slot_bytes[index] =
                    (bytes + bytes / GROWTH_DIVISOR).min(get_limit_bytes(format));
                resize_link(&mut self.ledger.links[index], self.slot_bytes[index]);
            }
            for (index, bytes, link) in undo_log.into_iter().rev() {
                (self.slot_bytes[index], self.ledger.links[index]) = (bytes, link);
            }
        }
        None
    }

    /// Returns the link that can still grow and that, for the cost of its growth, falls the
    /// furthest short of its budget in `routes`.
    fn find_link_to_grow(
        &self,
        spec: &FlowSpec,
        routes: &[Route],
        purpose: Purpose,
        get_limit_bytes: fn(&SlotFormat) -> u64,
    ) -> Option<usize> {
        let demands = routes.iter().flat_map(|route| iter_route_demands(spec, route));
        let shortfalls = demands.filter_map(|(hop, demand)| {
            let index = hop.direction.to_index();
            let least_ns = (self.ledger.links[index])
                .find_least_budget(&demand, purpose.to_share(spec.class))
                .map_or(u64::MAX, |budget_index| BUDGET_GRID_NS[budget_index]);
            let (bytes, format) = (self.slot_bytes[index], &self.formats[index]);
            let shortfall_ns = least_ns.saturating_sub(hop.budget.to_ns());
            let cost =
                if is_leased(self.ledger.network(), hop.direction) { 1.0 } else { SITE_COST };
            (bytes < get_limit_bytes(format) && shortfall_ns > 0).then(|| {
                (shortfall_ns as f64 / (cost * bytes as f64 * format.slots_per_second()), index)
            })
        });
        shortfalls.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, index)| index)
    }
}
