//! The binary encoding of a network in ledger format 7, whose network files have format version 3.
//! Its conversion gives each later field its initial value, also for version 2.
//!
//! Never change a type here. Copy an imported type here before changing it.

use std::net::SocketAddr;

use serde::Deserialize;

use super::{AdminState, Endpoint, HostLimits, NameIndex, Planner, PublicKey, Site};
use crate::version_1::convert_all;
use crate::{CircuitTable, DirectedLinkId, Policy, RelayId, Schedule, SiteId, UnixAccount};

#[derive(Deserialize)]
pub(super) struct Relay {
    name: String,
    site: SiteId,
    transit: bool,
    speed_percent: u16,
    public_key: PublicKey,
    state: AdminState,
    ports: Vec<DirectedLinkId>,
}

impl From<Relay> for crate::Relay {
    fn from(old: Relay) -> Self {
        Self {
            name: old.name,
            site: old.site,
            transit: old.transit,
            speed_percent: old.speed_percent,
            limits: HostLimits::default(),
            min_client_latency_ns: 0,
            public_key: old.public_key,
            state: old.state,
            ports: old.ports,
        }
    }
}

/// `Mtu` is `()`, which takes no byte, in version 2.
#[derive(Deserialize)]
pub(super) struct Link<Mtu> {
    relays: [RelayId; 2],
    addresses: Option<[SocketAddr; 2]>,
    schedules: [Schedule; 2],
    latency_ns: u64,
    min_latency_ns: u64,
    floor_latency_ns: Option<u64>,
    capacity_bps: u64,
    mtu: Mtu,
    shared_risk_groups: Vec<String>,
    state: AdminState,
}

/// The fields of a network. `Mtu` and `Accounts` are `()` in version 2.
#[derive(Deserialize)]
pub(super) struct NetworkFields<Mtu, Accounts> {
    version: u64,
    sites: Vec<Site>,
    relays: Vec<Relay>,
    links: Vec<Link<Mtu>>,
    endpoints: Vec<Endpoint>,
    planners: Vec<Planner>,
    policy: Policy,
    unix_accounts: Accounts,
    authority_keys: Vec<PublicKey>,
    circuits: CircuitTable,
    name_indices: [NameIndex; 4],
}

impl<Mtu, Accounts> NetworkFields<Mtu, Accounts> {
    pub(super) fn into_network(
        self,
        convert_mtu: fn(Mtu) -> Option<u16>,
        convert_accounts: fn(Accounts) -> Option<Vec<UnixAccount>>,
    ) -> crate::Network {
        let links = self.links.into_iter().map(|old| crate::Link {
            relays: old.relays,
            addresses: old.addresses,
            schedules: old.schedules,
            latency_ns: old.latency_ns,
            min_latency_ns: old.min_latency_ns,
            floor_latency_ns: old.floor_latency_ns,
            capacity_bps: old.capacity_bps,
            mtu: convert_mtu(old.mtu),
            dscp: 0,
            pre_shared_key: None,
            shared_risk_groups: old.shared_risk_groups,
            state: old.state,
        });
        let [site_names, relay_names, endpoint_names, planner_names] = self.name_indices;
        crate::Network {
            version: self.version,
            sites: self.sites,
            relays: convert_all(self.relays),
            links: links.collect(),
            endpoints: self.endpoints,
            planners: self.planners,
            policy: self.policy,
            unix_accounts: convert_accounts(self.unix_accounts),
            authority_keys: self.authority_keys,
            circuits: self.circuits,
            services: Vec::new(),
            cluster_version: crate::ClusterVersion::V1,
            site_names,
            relay_names,
            endpoint_names,
            planner_names,
        }
    }
}

/// Version 3 of [`crate::Network`].
#[derive(Deserialize)]
pub struct Network(NetworkFields<Option<u16>, Option<Vec<UnixAccount>>>);

impl From<Network> for crate::Network {
    fn from(old: Network) -> Self {
        old.0.into_network(|mtu| mtu, |accounts| accounts)
    }
}
