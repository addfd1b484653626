//! Read-only queries of the ledger for monitoring.
//!
//! A copy of the ledger is too large for a slow link, so the leader evaluates the filter. Each
//! request covers a bounded range, so that it does not delay admission or repair.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_model::{
    AdminState, EndpointId, FaultTolerance, FlowClass, FlowHealth, FlowId, FlowState, Grant,
    HealthLabel, LinkId, Network, PlannerId, RelayId, Route, assess_flow, is_route_intact,
};
use serde::{Deserialize, Serialize};

use crate::activity::ActivityReport;
use crate::presence::SoleHomes;

/// Most flows that one [`FlowScan`] examines.
pub const MAX_SCANNED_FLOW_COUNT: usize = 8_192;
/// Most rows in one [`FlowScanResult`].
pub const MAX_FLOW_ROW_COUNT: usize = 50;
/// Most link directions in one [`MonitorReply::Reservations`].
pub const MAX_RESERVATION_COUNT: usize = 256;

/// Numbers of flows, indexed by [`FlowClass`] and then by [`HealthLabel`].
pub type FlowCounts = [[u32; HealthLabel::ALL.len()]; 5];

/// A query for the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum MonitorRequest {
    /// Takes one step of a search through the flows.
    ScanFlows(FlowScan),
    /// Describes one flow.
    GetFlow(FlowId),
    /// Lists the reservations of consecutive link directions.
    ListReservations { first_index: usize },
    /// Returns what the leader has spent its time on.
    GetActivities,
}

/// The answer to the [`MonitorRequest`] variant at the same position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MonitorReply {
    /// The result of one step of a search.
    Flows(Box<FlowScanResult>),
    /// `None` unless the flow is active.
    Flow(Option<FlowDetail>),
    /// Consecutive link directions, from the requested one on.
    Reservations(Vec<LinkReservation>),
    /// The planner that answered, and its totals.
    Activities(PlannerId, ActivityReport),
}

/// The capacity that is booked on one link direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReservation {
    /// The largest ratio of demand to supply over all window lengths.
    pub utilization_permille: u16,
    /// The summed peak rate of the booked records.
    pub bytes_per_second: u64,
}

/// The part of the network that is in service in one relay's view.
#[derive(Clone, Debug)]
pub struct Connectivity {
    /// The links that are out of service.
    pub down_links: BTreeSet<LinkId>,
    /// Only the leader knows these. Initially none.
    pub sole_homes: SoleHomes,
    reachable_relays: Vec<bool>,
}

impl Connectivity {
    /// Finds the relays that `observer` reaches without `down_links`. As for every route, only
    /// transit relays forward.
    pub fn new(network: &Network, observer: RelayId, down_links: BTreeSet<LinkId>) -> Self {
        let mut reachable_relays = vec![false; network.relays.len()];
        let mut stack = vec![observer];
        while let Some(relay) = stack.pop() {
            if !std::mem::replace(&mut reachable_relays[relay.to_index()], true)
                && (relay == observer || network.get_relay(relay).transit)
            {
                let directions = network.get_relay(relay).ports.iter().filter(|&&direction| {
                    network.get_link(direction).state != AdminState::Removed
                        && !down_links.contains(&direction.to_link())
                });
                stack.extend(directions.map(|&direction| network.get_receiver(direction)));
            }
        }
        Self { down_links, sole_homes: SoleHomes::default(), reachable_relays }
    }

    /// Returns whether links in service connect `relay` to the observer.
    pub fn is_reachable(&self, relay: RelayId) -> bool {
        self.reachable_relays.get(relay.to_index()) == Some(&true)
    }

    /// Applies the link state and `sole_homes` to `route` of `grant`. No relay advertises a link between two failed relays as
    /// down, hence the reachability test.
    pub fn is_route_up(&self, grant: &Grant, route: &Route) -> bool {
        self.is_reachable(route.ingress)
            && self.sole_homes.is_route_served(grant, route)
            && route.iter_hops().all(|hop| !self.down_links.contains(&hop.direction.to_link()))
    }
}

/// An active flow and the state of its routes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowDetail {
    /// Its routes and bound.
    pub grant: Arc<Grant>,
    /// What it survives now.
    pub health: FlowHealth,
    /// Whether each of [`Grant::iter_routes`] is in service.
    pub routes_in_service: Vec<bool>,
}

impl FlowDetail {
    /// Describes `grant` as the observer of `connectivity` sees it.
    pub fn new(network: &Network, grant: &Arc<Grant>, connectivity: &Connectivity) -> Self {
        let routes_in_service = grant.legs.iter().flat_map(|leg| {
            let endpoints = [grant.spec.source, leg.destination];
            leg.routes.iter().map(move |route| {
                is_route_intact(network, endpoints, route) && connectivity.is_route_up(grant, route)
            })
        });
        Self {
            grant: grant.clone(),
            health: assess_flow(network, grant, |route| connectivity.is_route_up(grant, route)),
            routes_in_service: routes_in_service.collect(),
        }
    }
}

/// Conditions that a flow must all meet. The default matches every flow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct FlowFilter {
    /// A substring of the name of the flow or of one of its endpoints, in any letter case,
    /// with any spaces and any kind of dash.
    pub text: String,
    /// The exact name of the flow.
    pub name: Option<String>,
    /// The exact name of its source.
    pub source: Option<String>,
    /// Matches only flows of this class.
    pub class: Option<FlowClass>,
    /// Requires the flow to be degraded or down.
    pub is_impaired: bool,
    /// A relay on one of the routes.
    pub relay: Option<RelayId>,
    /// A link on one of the routes.
    pub link: Option<LinkId>,
}

impl FlowFilter {
    fn matches_names(&self, network: &Network, grant: &Grant) -> bool {
        self.name.as_ref().is_none_or(|name| *name == grant.name)
            && (self.source.as_ref())
                .is_none_or(|source| *source == network.get_endpoint(grant.spec.source).name)
    }

    fn matches_routes(&self, network: &Network, grant: &Grant) -> bool {
        let iter_directions =
            || grant.iter_routes().flat_map(Route::iter_hops).map(|hop| hop.direction);
        self.link.is_none_or(|link| iter_directions().any(|direction| direction.to_link() == link))
            && self.relay.is_none_or(|relay| {
                grant.iter_routes().any(|route| route.ingress == relay)
                    || iter_directions().any(|direction| network.get_receiver(direction) == relay)
            })
    }
}

/// The sort key of a listing: the worst state first, then by class priority, then the oldest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowRank {
    /// The first sort key.
    pub state: HealthLabel,
    /// The second sort key.
    pub class: FlowClass,
    /// The third sort key. Identifiers increase with time.
    pub flow: FlowId,
}

impl FlowRank {
    fn to_key(self) -> impl Ord {
        (Reverse(self.state), self.class, self.flow)
    }
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowRow {
    /// Its position in the listing.
    pub rank: FlowRank,
    /// What the flow survives now.
    pub tolerance: FaultTolerance,
    /// Unique among the flows of `source`.
    pub name: String,
    /// The sender.
    pub source: EndpointId,
    /// The receivers.
    pub destinations: Vec<EndpointId>,
}

/// One step of a search through the active flows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowScan {
    /// Selects the flows.
    pub filter: FlowFilter,
    /// The scan starts past this flow.
    pub cursor: Option<FlowId>,
    /// Exclusive lower limit on the ranks of the rows.
    pub after_rank: Option<FlowRank>,
    /// Exclusive upper limit on the ranks of the rows.
    pub before_rank: Option<FlowRank>,
    /// Requests no rows.
    pub is_count_only: bool,
}

/// The flows in the scanned range that match the filter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowScanResult {
    /// The limits on rank do not apply.
    pub flow_counts: FlowCounts,
    /// The first rows in rank order.
    pub rows: Vec<FlowRow>,
    /// The cursor of the next step, unless the search is complete.
    pub next_cursor: Option<FlowId>,
}

impl FlowScanResult {
    /// Adds the result of the next step.
    pub fn merge_step(&mut self, step: Self) {
        let totals = self.flow_counts.as_flattened_mut().iter_mut();
        totals.zip(step.flow_counts.as_flattened()).for_each(|(total, count)| *total += count);
        self.rows.extend(step.rows);
        self.rows.sort_by_key(|row| row.rank.to_key());
        self.rows.truncate(MAX_FLOW_ROW_COUNT);
        self.next_cursor = step.next_cursor;
    }
}

impl FlowScan {
    /// Evaluates the step on `grants`: the active flows past `cursor`, in order of identifier.
    pub fn scan_grants<'a>(
        &self,
        network: &Network,
        mut grants: impl Iterator<Item = &'a Grant>,
        connectivity: &Connectivity,
    ) -> FlowScanResult {
        let (filter, text) = (&self.filter, normalize_text(&self.filter.text));
        let (mut result, mut matches) = (FlowScanResult::default(), Vec::new());
        for grant in grants.by_ref().take(MAX_SCANNED_FLOW_COUNT) {
            result.next_cursor = Some(grant.flow);
            let class = grant.spec.class;
            if filter.class.is_some_and(|expected| expected != class)
                || !filter.matches_names(network, grant)
                || !matches_text(network, grant, &text)
                || !filter.matches_routes(network, grant)
            {
                continue;
            }
            let health =
                assess_flow(network, grant, |route| connectivity.is_route_up(grant, route));
            if filter.is_impaired && health.state == FlowState::Protected {
                continue;
            }
            let state = health.to_label();
            result.flow_counts[class as usize][state as usize] += 1;
            let rank = FlowRank { state, class, flow: grant.flow };
            if self.is_listed(rank) {
                matches.push((rank, health.tolerance, grant));
            }
        }
        result.next_cursor = grants.next().and(result.next_cursor);
        matches.sort_unstable_by_key(|(rank, ..)| rank.to_key());
        let rows =
            matches.into_iter().take(MAX_FLOW_ROW_COUNT).map(|(rank, tolerance, grant)| FlowRow {
                rank,
                tolerance,
                name: grant.name.clone(),
                source: grant.spec.source,
                destinations: grant.spec.destinations.clone(),
            });
        FlowScanResult { rows: rows.collect(), ..result }
    }

    fn is_listed(&self, rank: FlowRank) -> bool {
        !self.is_count_only
            && self.after_rank.is_none_or(|limit| rank.to_key() > limit.to_key())
            && self.before_rank.is_none_or(|limit| rank.to_key() < limit.to_key())
    }
}

fn matches_text(network: &Network, grant: &Grant, normalized_text: &str) -> bool {
    let endpoints = grant.spec.destinations.iter().chain([&grant.spec.source]);
    let mut names = endpoints.map(|&id| &network.get_endpoint(id).name).chain([&grant.name]);
    normalized_text.is_empty() || names.any(|name| normalize_text(name).contains(normalized_text))
}

/// Returns `text` in lowercase, without spaces, and with `-` for every dash. The console's
/// `normalizeText` applies the same rule to relays and links.
fn normalize_text(text: &str) -> String {
    let characters = text.chars().filter_map(|character| match character {
        '\u{2010}'..='\u{2015}' | '\u{2212}' | '\u{fe58}' | '\u{fe63}' | '\u{ff0d}' => Some('-'),
        '\u{ad}' | '\u{200b}' | '\u{feff}' => None,
        _ => (!character.is_whitespace()).then_some(character),
    });
    characters.flat_map(char::to_lowercase).collect()
}
