//! The network file of format version 1. Its signature covers the encoding of these types, so they
//! never change. [`flatwire_model::version_1`] converts their content.

use std::collections::HashMap;
use std::net::SocketAddr;

use flatwire_model::Network;
use flatwire_model::version_1::{
    self as model, AdminState, Policy, PublicKey, RelayId, Schedule, Site, SiteId,
};
use serde::{Deserialize, Serialize};

use crate::document::{DocumentResult, NetworkDocument, parse_endpoint};
use crate::signed::Document;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DocumentVersion1 {
    version: u64,
    authority_keys: Vec<PublicKey>,
    sites: Vec<Site>,
    relays: Vec<RelayEntry>,
    planners: Vec<PlannerEntry>,
    links: Vec<LinkEntry>,
    endpoints: Vec<String>,
    policy: Policy,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RelayEntry {
    name: String,
    site: String,
    transit: bool,
    public_key: PublicKey,
    state: AdminState,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlannerEntry {
    name: String,
    relay: String,
    public_key: PublicKey,
    state: AdminState,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkEntry {
    relays: [String; 2],
    addresses: Option<[SocketAddr; 2]>,
    latency_ns: u64,
    min_latency_ns: u64,
    capacity_bps: u64,
    shared_risk_groups: Vec<String>,
    state: AdminState,
    schedules: [Schedule; 2],
}

impl Document for DocumentVersion1 {
    const FORMAT_VERSION: u32 = 1;

    fn to_network(&self) -> DocumentResult<Network> {
        let network = Network::try_from(self.resolve_names()?)?;
        // A later document checks the limits.
        NetworkDocument::<4>::from_network(&network).to_network()
    }
}

impl DocumentVersion1 {
    fn resolve_names(&self) -> DocumentResult<model::Network> {
        let sites = self.sites.iter().map(|site| site.name.as_str());
        let sites: HashMap<_, _> = sites.zip((0..=u16::MAX).map(SiteId)).collect();
        let relays = self.relays.iter().map(|relay| relay.name.as_str());
        let relays: HashMap<_, _> = relays.zip((0..=u16::MAX).map(RelayId)).collect();
        let resolve_relay =
            |name: &str| relays.get(name).copied().ok_or_else(|| format!("unknown relay {name:?}"));

        let relays = self.relays.iter().map(|entry| {
            let site = sites.get(entry.site.as_str());
            Ok(model::Relay {
                name: entry.name.clone(),
                site: *site.ok_or_else(|| format!("unknown site {:?}", entry.site))?,
                transit: entry.transit,
                public_key: entry.public_key,
                state: entry.state,
                ports: Vec::new(),
            })
        });
        let planners = self.planners.iter().map(|entry| {
            Ok(model::Planner {
                name: entry.name.clone(),
                relay: resolve_relay(&entry.relay)?,
                public_key: entry.public_key,
                state: entry.state,
            })
        });
        let links = self.links.iter().map(|entry| {
            Ok(model::Link {
                relays: [resolve_relay(&entry.relays[0])?, resolve_relay(&entry.relays[1])?],
                addresses: entry.addresses,
                schedules: entry.schedules,
                latency_ns: entry.latency_ns,
                min_latency_ns: entry.min_latency_ns,
                capacity_bps: entry.capacity_bps,
                shared_risk_groups: entry.shared_risk_groups.clone(),
                state: entry.state,
            })
        });
        let endpoints = self.endpoints.iter().map(|entry| {
            let (name, home_relays, state) = parse_endpoint(entry, resolve_relay)?;
            Ok(model::Endpoint { name: name.to_owned(), home_relays, state })
        });
        Ok(model::Network {
            version: self.version,
            sites: self.sites.clone(),
            relays: relays.collect::<DocumentResult<_>>()?,
            links: links.collect::<DocumentResult<_>>()?,
            endpoints: endpoints.collect::<DocumentResult<_>>()?,
            planners: planners.collect::<DocumentResult<_>>()?,
            policy: self.policy.clone(),
            authority_keys: self.authority_keys.clone(),
            name_indices: Default::default(),
        })
    }
}
