//! The network description that every relay and planner shares.

mod elements;
mod names;
mod port_groups;
pub mod version_2;
pub mod version_3;

use serde::{Deserialize, Serialize};

pub use self::elements::*;
use self::names::NameIndex;
pub use self::names::{MAX_NAME_BYTES, validate_name};
pub use self::port_groups::LinkEnd;
use crate::circuit_table::CircuitTable;
use crate::cluster_version::{ClusterVersion, deserialize_version, since_2};
use crate::ids::{
    DirectedLinkId, EndpointId, LinkId, NodeId, PlannerId, PortIndex, RelayId, SiteId,
};
use crate::policy::{Policy, UnixAccount};
use crate::schedule::Schedule;
use crate::service::Service;

/// Most relays, and most sites, in a network.
pub const MAX_RELAY_COUNT: usize = 4_096;
/// Most links of one relay, removed links included.
pub const MAX_PORT_COUNT: usize = 64;
/// Most endpoints in a network.
pub const MAX_ENDPOINT_COUNT: usize = 1_000_000;
/// Most planners in a network, removed planners included.
pub const MAX_PLANNER_COUNT: usize = 64;

/// The reason why an element cannot be added to a [`Network`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum NetworkError {
    /// Another element of this kind has the name.
    #[error("{kind} name {name:?} is already defined")]
    DuplicateName { kind: &'static str, name: String },
    /// The name is not valid.
    #[error(
        "{kind} name {name:?} must have 1 to {MAX_NAME_BYTES} bytes and no control character, ';', '>' or '|'"
    )]
    InvalidName { kind: &'static str, name: String },
    /// The network has the most elements of this kind that it can hold.
    #[error("{kind} count exceeds the limit of {limit}")]
    LimitExceeded { kind: &'static str, limit: usize },
    /// Both ends of the link are the named relay.
    #[error("link connects relay {0:?} to itself")]
    SelfLink(String),
    /// The named relays already have a link.
    #[error("relays {0:?} and {1:?} already have a link")]
    DuplicateLink(String, String),
    /// The named relay has the most links that it can have.
    #[error("relay {0:?} exceeds the limit of {MAX_PORT_COUNT} links")]
    TooManyPorts(String),
    /// The named endpoint has no home relay, a repeated one, or more than two.
    #[error("endpoint {0:?} must have one home relay or two different ones")]
    InvalidHomeRelays(String),
    /// No gateway can run the named service, for this reason.
    #[error("service {0:?}: {1}")]
    InvalidService(String, String),
}

/// Topology, schedules and public keys. Elements are appended with the `add_*` methods, which
/// maintain the port tables and name indices. The `get_*` methods panic on an identifier that is
/// out of range, so identifiers from a peer are checked against the vectors first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Network {
    /// Increases with each published change.
    pub version: u64,
    /// Indexed by [`SiteId`].
    pub sites: Vec<Site>,
    /// Indexed by [`RelayId`].
    pub relays: Vec<Relay>,
    /// Indexed by [`LinkId`].
    pub links: Vec<Link>,
    /// Indexed by [`EndpointId`].
    pub endpoints: Vec<Endpoint>,
    /// Indexed by [`PlannerId`].
    pub planners: Vec<Planner>,
    /// Who may attach and open flows. The default denies everything.
    pub policy: Policy,
    /// The accounts that may use the relays' Unix sockets, or `None` if only `relay.toml` lists them.
    pub unix_accounts: Option<Vec<UnixAccount>>,
    /// The Ed25519 keys that may sign the next version.
    pub authority_keys: Vec<PublicKey>,
    /// The flows that this version reserves.
    pub circuits: CircuitTable,
    /// The table of services.
    pub services: Vec<Service>,
    /// Selects the formats that nodes write, and the ledger's rules.
    #[serde(
        default = "ClusterVersion::get_implied",
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "deserialize_version"
    )]
    pub cluster_version: ClusterVersion,
    site_names: NameIndex,
    relay_names: NameIndex,
    endpoint_names: NameIndex,
    planner_names: NameIndex,
}

impl Network {
    /// Appends a site.
    pub fn add_site(&mut self, site: Site) -> Result<SiteId, NetworkError> {
        let index = self.site_names.insert("site", &site.name, MAX_RELAY_COUNT)?;
        self.sites.push(site);
        Ok(SiteId::from_index(index))
    }

    /// Appends a transit relay with an all-zero public key.
    pub fn add_relay(&mut self, name: &str, site: SiteId) -> Result<RelayId, NetworkError> {
        let index = self.relay_names.insert("relay", name, MAX_RELAY_COUNT)?;
        self.relays.push(Relay {
            name: name.to_owned(),
            site,
            transit: true,
            speed_percent: DEFAULT_SPEED_PERCENT,
            limits: HostLimits::default(),
            min_client_latency_ns: 0,
            public_key: PublicKey::default(),
            state: AdminState::Active,
            ports: Vec::new(),
        });
        Ok(RelayId::from_index(index))
    }

    /// Appends a link and gives it the next port of each of its relays.
    pub fn add_link(&mut self, link: Link) -> Result<LinkId, NetworkError> {
        let [a, b] = link.relays;
        let get_name = |relay| self.get_relay(relay).name.clone();
        if a == b {
            return Err(NetworkError::SelfLink(get_name(a)));
        }
        if self.find_direction(a, b).is_some() {
            return Err(NetworkError::DuplicateLink(get_name(a), get_name(b)));
        }
        let is_full = |relay: &RelayId| self.get_relay(*relay).ports.len() >= MAX_PORT_COUNT;
        if let Some(relay) = link.relays.into_iter().find(is_full) {
            return Err(NetworkError::TooManyPorts(get_name(relay)));
        }
        let id = LinkId::from_index(self.links.len());
        for (relay, direction) in link.relays.into_iter().zip(id.to_directions()) {
            self.relays[relay.to_index()].ports.push(direction);
        }
        self.links.push(link);
        Ok(id)
    }

    /// Appends an endpoint.
    pub fn add_endpoint(
        &mut self,
        name: &str,
        home_relays: &[RelayId],
    ) -> Result<EndpointId, NetworkError> {
        match home_relays {
            [_] => {}
            [first, second] if first != second => {}
            _ => return Err(NetworkError::InvalidHomeRelays(name.to_owned())),
        }
        let index = self.endpoint_names.insert("endpoint", name, MAX_ENDPOINT_COUNT)?;
        self.endpoints.push(Endpoint {
            name: name.to_owned(),
            home_relays: home_relays.to_vec(),
            state: AdminState::Active,
        });
        Ok(EndpointId::from_index(index))
    }

    /// Appends a planner with an all-zero public key.
    pub fn add_planner(&mut self, name: &str, relay: RelayId) -> Result<PlannerId, NetworkError> {
        let index = self.planner_names.insert("planner", name, MAX_PLANNER_COUNT)?;
        self.planners.push(Planner {
            name: name.to_owned(),
            relay,
            public_key: PublicKey::default(),
            state: AdminState::Active,
        });
        Ok(PlannerId::from_index(index))
    }

    /// Returns the relay with this identifier.
    pub fn get_relay(&self, id: RelayId) -> &Relay {
        &self.relays[id.to_index()]
    }

    /// Returns the endpoint with this identifier.
    pub fn get_endpoint(&self, id: EndpointId) -> &Endpoint {
        &self.endpoints[id.to_index()]
    }

    /// Returns the link that `direction` belongs to.
    pub fn get_link(&self, direction: DirectedLinkId) -> &Link {
        &self.links[direction.to_link().to_index()]
    }

    /// Returns the schedule of `direction`.
    pub fn get_schedule(&self, direction: DirectedLinkId) -> Schedule {
        self.get_link(direction).schedules[direction.to_side()]
    }

    /// Replaces the schedule of `direction`.
    pub fn set_schedule(&mut self, direction: DirectedLinkId, schedule: Schedule) {
        self.links[direction.to_link().to_index()].schedules[direction.to_side()] = schedule;
    }

    /// Returns the relay that sends on `direction`.
    pub fn get_sender(&self, direction: DirectedLinkId) -> RelayId {
        self.get_link(direction).relays[direction.to_side()]
    }

    /// Returns the relay that receives on `direction`.
    pub fn get_receiver(&self, direction: DirectedLinkId) -> RelayId {
        self.get_sender(direction.to_reverse())
    }

    /// Returns the port of `direction` at its sender.
    pub fn get_port(&self, direction: DirectedLinkId) -> PortIndex {
        let ports = &self.get_relay(self.get_sender(direction)).ports;
        let index = ports.iter().position(|port| *port == direction);
        PortIndex::from_index(index.expect("add_link gives each direction a port"))
    }

    /// Returns the relay through which `node` reaches the network.
    pub fn get_host_relay(&self, node: NodeId) -> RelayId {
        match node {
            NodeId::Relay(relay) => relay,
            NodeId::Planner(planner) => self.planners[planner.to_index()].relay,
        }
    }

    /// Iterates over both directions of every link, removed links included.
    pub fn iter_directions(&self) -> impl ExactSizeIterator<Item = DirectedLinkId> + use<> {
        (0..self.links.len() * 2).map(DirectedLinkId::from_index)
    }

    /// Formats `direction` as `sender>receiver`.
    pub fn format_direction(&self, direction: DirectedLinkId) -> String {
        let sender = self.get_relay(self.get_sender(direction));
        let receiver = self.get_relay(self.get_receiver(direction));
        format!("{}>{}", sender.name, receiver.name)
    }

    /// Finds the direction from `sender` to `receiver` among the links that are not removed.
    pub fn find_direction(&self, sender: RelayId, receiver: RelayId) -> Option<DirectedLinkId> {
        self.get_relay(sender).ports.iter().copied().find(|&direction| {
            self.get_receiver(direction) == receiver
                && self.get_link(direction).state != AdminState::Removed
        })
    }

    /// Finds a site by name.
    pub fn find_site(&self, name: &str) -> Option<SiteId> {
        self.site_names.get(name).map(SiteId::from_index)
    }

    /// Finds a relay by name.
    pub fn find_relay(&self, name: &str) -> Option<RelayId> {
        self.relay_names.get(name).map(RelayId::from_index)
    }

    /// Finds an endpoint by name.
    pub fn find_endpoint(&self, name: &str) -> Option<EndpointId> {
        self.endpoint_names.get(name).map(EndpointId::from_index)
    }

    /// Finds a planner by name.
    pub fn find_planner(&self, name: &str) -> Option<PlannerId> {
        self.planner_names.get(name).map(PlannerId::from_index)
    }
}
