//! The binary encoding of a network in ledger formats 2 to 6, whose network files have format version 2.
//!
//! Never change a type here. Copy an imported type here before changing it.

use std::net::SocketAddr;

use serde::Deserialize;

use super::{AdminState, Endpoint, NameIndex, Planner, PublicKey, Relay, Site};
use crate::{CircuitTable, Policy, RelayId, Schedule};

#[derive(Deserialize)]
struct Link {
    relays: [RelayId; 2],
    addresses: Option<[SocketAddr; 2]>,
    schedules: [Schedule; 2],
    latency_ns: u64,
    min_latency_ns: u64,
    floor_latency_ns: Option<u64>,
    capacity_bps: u64,
    shared_risk_groups: Vec<String>,
    state: AdminState,
}

/// Version 2 of [`crate::Network`].
#[derive(Deserialize)]
pub struct Network {
    version: u64,
    sites: Vec<Site>,
    relays: Vec<Relay>,
    links: Vec<Link>,
    endpoints: Vec<Endpoint>,
    planners: Vec<Planner>,
    policy: Policy,
    authority_keys: Vec<PublicKey>,
    circuits: CircuitTable,
    name_indices: [NameIndex; 4],
}

impl From<Network> for crate::Network {
    fn from(old: Network) -> Self {
        let links = old.links.into_iter().map(|old| crate::Link {
            relays: old.relays,
            addresses: old.addresses,
            schedules: old.schedules,
            latency_ns: old.latency_ns,
            min_latency_ns: old.min_latency_ns,
            floor_latency_ns: old.floor_latency_ns,
            capacity_bps: old.capacity_bps,
            mtu: None,
            shared_risk_groups: old.shared_risk_groups,
            state: old.state,
        });
        let [site_names, relay_names, endpoint_names, planner_names] = old.name_indices;
        let mut network = Self {
            version: old.version,
            sites: old.sites,
            relays: old.relays,
            links: links.collect(),
            endpoints: old.endpoints,
            planners: old.planners,
            policy: old.policy,
            unix_accounts: None,
            authority_keys: old.authority_keys,
            circuits: old.circuits,
            site_names,
            relay_names,
            endpoint_names,
            planner_names,
        };
        network.add_address_groups();
        network
    }
}
