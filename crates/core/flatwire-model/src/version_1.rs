//! The types of stored format version 1, and their conversions to the current types.
//!
//! Never change a type here: signatures and stored files depend on its encoding. A new field of a
//! current type gets its initial value in the conversion. The types that this module imports are
//! still those of version 1; copy one here before changing it, except to append an enum variant.
#![expect(missing_docs, reason = "the current types document these fields")]

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub use crate::{
    AdminState, BudgetIndex, DirectedLinkId, EndpointId, FlowClass, FlowId, Policy, Protection,
    PublicKey, RelayId, Site, SiteId,
};

/// Converts each element of `items`.
pub fn convert_all<T: Into<U>, U>(items: Vec<T>) -> Vec<U> {
    items.into_iter().map(Into::into).collect()
}

/// Version 1 of [`crate::Schedule`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Schedule {
    cell_bytes: u16,
    period_us: u32,
    cells_per_slot: u16,
}

impl From<Schedule> for crate::Schedule {
    fn from(Schedule { cell_bytes, period_us, cells_per_slot }: Schedule) -> Self {
        Self { cell_bytes, period_us, cells_per_slot }
    }
}

/// Version 1 of [`crate::Relay`].
#[derive(Deserialize)]
pub struct Relay {
    pub name: String,
    pub site: SiteId,
    pub transit: bool,
    pub public_key: PublicKey,
    pub state: AdminState,
    /// Ignored: the conversion derives the ports from the links.
    pub ports: Vec<DirectedLinkId>,
}

/// Version 1 of [`crate::Link`].
#[derive(Deserialize)]
pub struct Link {
    pub relays: [RelayId; 2],
    pub addresses: Option<[SocketAddr; 2]>,
    pub schedules: [Schedule; 2],
    pub latency_ns: u64,
    pub min_latency_ns: u64,
    pub capacity_bps: u64,
    pub shared_risk_groups: Vec<String>,
    pub state: AdminState,
}

impl From<Link> for crate::Link {
    fn from(old: Link) -> Self {
        Self {
            addresses: old.addresses,
            schedules: old.schedules.map(Into::into),
            min_latency_ns: old.min_latency_ns,
            shared_risk_groups: old.shared_risk_groups,
            state: old.state,
            ..Self::new(old.relays, old.latency_ns, old.capacity_bps)
        }
    }
}

/// Version 1 of [`crate::Endpoint`].
#[derive(Deserialize)]
pub struct Endpoint {
    pub name: String,
    pub home_relays: Vec<RelayId>,
    pub state: AdminState,
}

/// Version 1 of [`crate::Planner`].
#[derive(Deserialize)]
pub struct Planner {
    pub name: String,
    pub relay: RelayId,
    pub public_key: PublicKey,
    pub state: AdminState,
}

/// Version 1 of [`crate::Network`]. Network files and ledgers share its conversion.
#[derive(Deserialize)]
pub struct Network {
    pub version: u64,
    pub sites: Vec<Site>,
    pub relays: Vec<Relay>,
    pub links: Vec<Link>,
    pub endpoints: Vec<Endpoint>,
    pub planners: Vec<Planner>,
    pub policy: Policy,
    pub authority_keys: Vec<PublicKey>,
    /// Ignored: the conversion derives the indices of sites, relays, endpoints and planners.
    pub name_indices: [BTreeMap<String, usize>; 4],
}

impl TryFrom<Network> for crate::Network {
    type Error = crate::NetworkError;

    fn try_from(old: Network) -> Result<Self, Self::Error> {
        let mut network = Self::default();
        network.version = old.version;
        network.cluster_version = crate::ClusterVersion::V1;
        network.policy = old.policy;
        network.authority_keys = old.authority_keys;
        for site in old.sites {
            network.add_site(site)?;
        }
        for old in old.relays {
            let index = network.add_relay(&old.name, old.site)?.to_index();
            let relay = &mut network.relays[index];
            (relay.transit, relay.public_key, relay.state) =
                (old.transit, old.public_key, old.state);
        }
        for link in old.links {
            network.add_link(link.into())?;
        }
        for old in old.endpoints {
            let index = network.add_endpoint(&old.name, &old.home_relays)?.to_index();
            network.endpoints[index].state = old.state;
        }
        for old in old.planners {
            let index = network.add_planner(&old.name, old.relay)?.to_index();
            let planner = &mut network.planners[index];
            (planner.public_key, planner.state) = (old.public_key, old.state);
        }
        network.add_address_groups();
        Ok(network)
    }
}

#[derive(Deserialize)]
struct FlowSpec {
    source: EndpointId,
    destinations: Vec<EndpointId>,
    class: FlowClass,
    deadline_ns: u64,
    max_message_bytes: u32,
    burst_messages: u32,
    message_interval_ns: u64,
    protection: Protection,
}

impl From<FlowSpec> for crate::FlowSpec {
    fn from(old: FlowSpec) -> Self {
        Self {
            source: old.source,
            destinations: old.destinations,
            class: old.class,
            deadline_ns: old.deadline_ns,
            max_message_bytes: old.max_message_bytes,
            burst_messages: old.burst_messages,
            message_interval_ns: old.message_interval_ns,
            protection: old.protection,
        }
    }
}

/// Version 1 of [`crate::Grant`].
#[derive(Deserialize)]
pub struct Grant {
    flow: FlowId,
    version: u32,
    name: String,
    spec: FlowSpec,
    bound_ns: u64,
    legs: Vec<Leg>,
}

impl From<Grant> for crate::Grant {
    fn from(Grant { flow, version, name, spec, bound_ns, legs }: Grant) -> Self {
        Self { flow, version, name, spec: spec.into(), bound_ns, legs: convert_all(legs) }
    }
}

/// Version 1 of [`crate::Leg`].
#[derive(Deserialize)]
pub struct Leg {
    destination: EndpointId,
    routes: Vec<Route>,
}

impl From<Leg> for crate::Leg {
    fn from(Leg { destination, routes }: Leg) -> Self {
        Self { destination, routes: convert_all(routes) }
    }
}

/// Version 1 of [`crate::Route`].
#[derive(Deserialize)]
pub struct Route {
    ingress: RelayId,
    egress: RelayId,
    paths: Vec<Path>,
}

impl From<Route> for crate::Route {
    fn from(Route { ingress, egress, paths }: Route) -> Self {
        Self { ingress, egress, paths: convert_all(paths) }
    }
}

#[derive(Deserialize)]
struct Path {
    hops: Vec<Hop>,
    spacing_ns: u64,
}

impl From<Path> for crate::Path {
    fn from(Path { hops, spacing_ns }: Path) -> Self {
        Self { hops: convert_all(hops), spacing_ns }
    }
}

#[derive(Deserialize)]
struct Hop {
    direction: DirectedLinkId,
    /// An index into the budget grid of version 1, which is still the current one.
    budget: BudgetIndex,
}

impl From<Hop> for crate::Hop {
    fn from(Hop { direction, budget }: Hop) -> Self {
        Self { direction, budget }
    }
}
