//! The production ledger under its own search, and under variations of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, Purpose, find_placement, refit_routes};
use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{BudgetIndex, FlowClass, FlowSpec, Hop, Leg, Network, Route};

use crate::capacity::compute_scarcity;
use crate::capacity::instance::{FixedDelays, Instance, Request};

/// Existing flows are moved this many times while the requests arrive.
const MOVE_ROUND_COUNT: usize = 8;

/// The requests of an instance on one choice of schedules.
pub(crate) struct Experiment<'a> {
    requests: &'a [Request],
    idle_ledger: Ledger,
    fixed_delays: FixedDelays,
}

/// Searches and books `spec` as the planner does, and returns its routes.
fn admit_flow(ledger: &mut Ledger, spec: &FlowSpec) -> Option<Vec<Route>> {
    let routes = find_placement(ledger, &Outages::default(), spec).ok()?.legs.pop()?.routes;
    ledger.book_routes(spec, &routes, Purpose::Setup).ok().map(|()| routes)
}

impl<'a> Experiment<'a> {
    pub(crate) fn new(instance: &'a Instance, network: Network) -> Self {
        let fixed_delays = FixedDelays::new(&network);
        Self {
            requests: &instance.requests,
            idle_ledger: Ledger::new(Arc::new(network)),
            fixed_delays,
        }
    }

    /// Counts the admissions of the production search, after `change_spec` has edited each request.
    pub(crate) fn count_flows(&self, change_spec: impl Fn(&Request, &mut FlowSpec)) -> usize {
        let mut ledger = self.idle_ledger.clone();
        let is_admitted = |request: &&Request| {
            let mut spec = request.spec.clone();
            change_spec(request, &mut spec);
            admit_flow(&mut ledger, &spec).is_some()
        };
        self.requests.iter().filter(is_admitted).count()
    }

    /// Counts the requests for which the ledger accepts one of the route sets from `list_options`.
    fn count_bookings(&self, list_options: impl Fn(&Ledger, &Request) -> Vec<Vec<Route>>) -> usize {
        let mut ledger = self.idle_ledger.clone();
        let is_admitted = |request: &&Request| {
            let options = list_options(&ledger, request);
            options
                .iter()
                .any(|routes| ledger.book_routes(&request.spec, routes, Purpose::Setup).is_ok())
        };
        self.requests.iter().filter(is_admitted).count()
    }

    /// Fitted budgets on the fastest route pair only.
    pub(crate) fn count_flows_without_route_choice(&self) -> usize {
        self.count_bookings(|ledger, request| {
            Vec::from_iter(refit_routes(ledger, &request.spec, &request.candidates[0]))
        })
    }

    /// The slack divided equally among the hops and the gaps of the burst, on the fastest pair.
    pub(crate) fn count_flows_with_equal_budgets(&self) -> usize {
        self.count_bookings(|_, request| {
            let gap_count = request.traffic.count_records(0) - 1;
            vec![self.assign_budgets(request, &request.candidates[0], |slack_ns, hop_count| {
                let share_ns = slack_ns / (hop_count + gap_count).max(1);
                (share_ns, share_ns.min(request.traffic.compute_max_spacing_ns()))
            })]
        })
    }

    /// The whole slack as the budget of every hop. No scheduler keeps the bounds that this admits.
    pub(crate) fn count_yardstick_flows(&self) -> usize {
        self.count_bookings(|ledger, request| {
            let compute_price = |hop: &Hop| {
                let wire_bps = ledger.network().get_schedule(hop.direction).wire_bps();
                compute_scarcity(ledger.compute_utilization(hop.direction))
                    / (wire_bps as f64 * hop.budget.to_ns() as f64)
            };
            let price_leg = |leg| {
                let routes = self.assign_budgets(request, leg, |slack_ns, _| (slack_ns, 0));
                (routes.iter().flat_map(Route::iter_hops).map(compute_price).sum::<f64>(), routes)
            };
            let mut options: Vec<_> = request.candidates.iter().map(price_leg).collect();
            options.sort_by(|left, right| left.0.total_cmp(&right.0));
            options.into_iter().map(|(_, routes)| routes).collect()
        })
    }

    /// `divide_slack` maps a route's slack and hop count to each hop's budget and the spacing.
    fn assign_budgets(
        &self,
        request: &Request,
        leg: &Leg,
        divide_slack: impl Fn(u64, u64) -> (u64, u64),
    ) -> Vec<Route> {
        let mut routes = leg.routes.clone();
        for route in &mut routes {
            let slack_ns = self.fixed_delays.compute_slack_ns(request, route);
            let path = &mut route.paths[0];
            let (budget_ns, spacing_ns) = divide_slack(slack_ns, path.hops.len() as u64);
            let index =
                BUDGET_GRID_NS.partition_point(|&point_ns| point_ns <= budget_ns).saturating_sub(1);
            path.spacing_ns = spacing_ns;
            path.hops.iter_mut().for_each(|hop| hop.budget = BudgetIndex(index as u8));
        }
        routes
    }

    /// Periodically searches every admitted flow again and moves it make-before-break. Hold times
    /// are not charged, so the result is optimistic.
    pub(crate) fn count_flows_with_moves(&self) -> usize {
        let mut ledger = self.idle_ledger.clone();
        let mut flows: Vec<(&FlowSpec, Vec<Route>)> = Vec::new();
        for requests in self.requests.chunks(self.requests.len() / MOVE_ROUND_COUNT + 1) {
            for (spec, routes) in &mut flows {
                if let Some(new_routes) = admit_flow(&mut ledger, spec) {
                    ledger.release_routes(spec, &std::mem::replace(routes, new_routes));
                }
            }
            for Request { spec, .. } in requests {
                flows.extend(admit_flow(&mut ledger, spec).map(|routes| (spec, routes)));
            }
        }
        flows.len()
    }

    /// Alarms between the same relays share one spaced reservation, which is searched again
    /// whenever one joins. The change is free and the rate is not summed, so the result is optimistic.
    pub(crate) fn count_flows_with_shared_reservations(&self) -> usize {
        let mut ledger = self.idle_ledger.clone();
        let network = self.idle_ledger.network();
        let mut trunks: BTreeMap<_, (u32, FlowSpec, Vec<Route>)> = BTreeMap::new();
        let is_admitted = |Request { spec, .. }: &&Request| {
            if spec.class == FlowClass::Trip {
                return admit_flow(&mut ledger, spec).is_some();
            }
            let key =
                [spec.source, spec.destinations[0]].map(|id| &network.get_endpoint(id).home_relays);
            let create_empty = || (0, FlowSpec { burst_messages: 0, ..spec.clone() }, Vec::new());
            let (summed_bytes, old_spec, old_routes) =
                trunks.entry(key).or_insert_with(create_empty);
            let flow_count = old_spec.burst_messages + 1;
            let new_spec = FlowSpec {
                max_message_bytes: (*summed_bytes + spec.max_message_bytes) / flow_count,
                burst_messages: flow_count,
                ..spec.clone()
            };
            ledger.release_routes(old_spec, &*old_routes);
            let Some(new_routes) = admit_flow(&mut ledger, &new_spec) else {
                if !old_routes.is_empty() {
                    ledger
                        .book_routes(old_spec, &*old_routes, Purpose::Restoration)
                        .expect("it was booked");
                }
                return false;
            };
            *summed_bytes += spec.max_message_bytes;
            (*old_spec, *old_routes) = (new_spec, new_routes);
            true
        };
        self.requests.iter().filter(is_admitted).count()
    }
}
