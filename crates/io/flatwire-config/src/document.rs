//! The stored form of a [`Network`]: names in place of indices, and no derived tables.

use std::net::SocketAddr;

use flatwire_model::{
    AdminState, CircuitTable, ClusterVersion, HostLimits, Link, MAX_CELL_BYTES,
    MAX_CLIENT_LATENCY_NS, MAX_DSCP, MIN_CELL_BYTES, MIN_MTU, NS_PER_S, Network, Policy,
    PreSharedKeyId, PublicKey, Relay, RelayId, Schedule, Service, Site, UnixAccount, since_2,
};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format::select_encoding;
use crate::signed::Document;

pub(crate) type DocumentResult<T> = Result<T, Box<dyn std::error::Error>>;

/// The content in format version `V`, which is 2 or later.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NetworkDocument<const V: u32> {
    version: u64,
    #[serde(default)]
    cluster_version: Since<5, V, ClusterVersion>,
    authority_keys: Vec<PublicKey>,
    sites: Vec<Site>,
    relays: Vec<RelayEntry<V>>,
    planners: Vec<PlannerEntry>,
    links: Vec<LinkEntry<V>>,
    /// Each is `name|home;home|state`. A TOML table for each of 12,000 endpoints would dominate a
    /// relay's start-up time and memory.
    endpoints: Vec<String>,
    policy: Policy,
    #[serde(default)]
    unix_accounts: Since<3, V, Vec<UnixAccount>>,
    #[serde(default)]
    services: Since<4, V, Vec<Service>>,
    pub circuits: CircuitTable,
}

/// An optional field that format version `FIRST` added. It takes no byte in an earlier version `V`, whose
/// signatures therefore stay valid.
struct Since<const FIRST: u32, const V: u32, T>(Option<T>);

impl<const FIRST: u32, const V: u32, T> Default for Since<FIRST, V, T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<const FIRST: u32, const V: u32, T: Clone + Default + PartialEq> Since<FIRST, V, T> {
    /// Omits a default `value`, which is the only one in an earlier version.
    fn from_value(value: &T) -> Self {
        Self((*value != T::default()).then(|| value.clone()))
    }

    fn to_value(&self) -> T {
        self.0.clone().unwrap_or_default()
    }
}

impl<const FIRST: u32, const V: u32, T: Serialize> Serialize for Since<FIRST, V, T> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        if V >= FIRST || output.is_human_readable() {
            self.0.serialize(output)
        } else {
            output.serialize_unit()
        }
    }
}

impl<'de, const FIRST: u32, const V: u32, T: Deserialize<'de>> Deserialize<'de>
    for Since<FIRST, V, T>
{
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if V >= FIRST {
            Option::deserialize(input).map(Self)
        } else if input.is_human_readable() {
            Err(D::Error::custom(format!("this key requires format_version {FIRST}")))
        } else {
            Ok(Self(None))
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RelayEntry<const V: u32> {
    name: String,
    site: String,
    transit: bool,
    speed_percent: u16,
    #[serde(default)]
    limits: Since<4, V, HostLimits>,
    #[serde(default)]
    min_client_latency_ns: Since<4, V, u64>,
    public_key: PublicKey,
    state: AdminState,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlannerEntry {
    name: String,
    relay: String,
    public_key: PublicKey,
    state: AdminState,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkEntry<const V: u32> {
    relays: [String; 2],
    addresses: Option<[SocketAddr; 2]>,
    latency_ns: u64,
    min_latency_ns: u64,
    floor_latency_ns: Option<u64>,
    capacity_bps: u64,
    #[serde(default)]
    mtu: Since<3, V, u16>,
    #[serde(default)]
    dscp: Since<4, V, u8>,
    shared_risk_groups: Vec<String>,
    state: AdminState,
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pre_shared_key: Option<PreSharedKeyId>,
    schedules: [Schedule; 2],
}

impl<const V: u32> NetworkDocument<V> {
    pub(crate) fn from_network(network: &Network) -> Self {
        let get_name = |relay: RelayId| network.get_relay(relay).name.clone();
        let relays = network.relays.iter().map(|relay| RelayEntry {
            name: relay.name.clone(),
            site: network.sites[relay.site.to_index()].name.clone(),
            transit: relay.transit,
            speed_percent: relay.speed_percent,
            limits: Since::from_value(&relay.limits),
            min_client_latency_ns: Since::from_value(&relay.min_client_latency_ns),
            public_key: relay.public_key,
            state: relay.state,
        });
        let planners = network.planners.iter().map(|planner| PlannerEntry {
            name: planner.name.clone(),
            relay: get_name(planner.relay),
            public_key: planner.public_key,
            state: planner.state,
        });
        let links = network.links.iter().map(|link| LinkEntry {
            relays: link.relays.map(get_name),
            addresses: link.addresses,
            latency_ns: link.latency_ns,
            min_latency_ns: link.min_latency_ns,
            floor_latency_ns: link.floor_latency_ns,
            capacity_bps: link.capacity_bps,
            mtu: Since(link.mtu),
            dscp: Since::from_value(&link.dscp),
            shared_risk_groups: link.shared_risk_groups.clone(),
            state: link.state,
            pre_shared_key: link.pre_shared_key,
            schedules: link.schedules,
        });
        let endpoints = network.endpoints.iter().map(|endpoint| {
            let homes: Vec<_> = endpoint.home_relays.iter().copied().map(get_name).collect();
            format!("{}|{}|{}", endpoint.name, homes.join(";"), endpoint.state)
        });
        Self {
            version: network.version,
            cluster_version: Since((V >= 5).then_some(network.cluster_version)),
            authority_keys: network.authority_keys.clone(),
            sites: network.sites.clone(),
            relays: relays.collect(),
            planners: planners.collect(),
            links: links.collect(),
            endpoints: endpoints.collect(),
            policy: network.policy.clone(),
            unix_accounts: Since(network.unix_accounts.clone()),
            services: Since::from_value(&network.services),
            circuits: network.circuits.clone(),
        }
    }
}

impl<const V: u32> Document for NetworkDocument<V> {
    const FORMAT_VERSION: u32 = V;

    fn to_network(&self) -> DocumentResult<Network> {
        let mut network = Network::default();
        network.version = self.version;
        network.cluster_version = self.cluster_version.0.unwrap_or(ClusterVersion::V1);
        let encoding = select_encoding(V);
        if network.cluster_version < encoding {
            return Err(
                format!("format_version {V} requires cluster_version {encoding} or later").into()
            );
        }
        network.authority_keys = self.authority_keys.clone();
        network.policy = self.policy.clone();
        network.unix_accounts = self.unix_accounts.0.clone();
        for site in &self.sites {
            network.add_site(site.clone())?;
        }
        for entry in &self.relays {
            let site = network.find_site(&entry.site);
            let site = site.ok_or_else(|| format!("unknown site {:?}", entry.site))?;
            let index = network.add_relay(&entry.name, site)?.to_index();
            let relay = &mut network.relays[index];
            relay.transit = entry.transit;
            relay.speed_percent = entry.speed_percent;
            relay.limits = entry.limits.to_value();
            relay.min_client_latency_ns = entry.min_client_latency_ns.to_value();
            relay.public_key = entry.public_key;
            relay.state = entry.state;
            check_relay(relay)?;
        }
        for entry in &self.planners {
            let index = network
                .add_planner(&entry.name, resolve_relay(&network, &entry.relay)?)?
                .to_index();
            network.planners[index].public_key = entry.public_key;
            network.planners[index].state = entry.state;
        }
        for entry in &self.links {
            network.add_link(entry.to_link(&network)?)?;
        }
        for entry in &self.endpoints {
            let (name, homes, state) = parse_endpoint(entry, |name| resolve_relay(&network, name))?;
            let index = network.add_endpoint(name, &homes)?.to_index();
            network.endpoints[index].state = state;
        }
        network.circuits = self.circuits.clone();
        network.check_circuits()?;
        network.services = self.services.to_value();
        network.check_services()?;
        Ok(network)
    }
}

impl<const V: u32> LinkEntry<V> {
    fn to_link(&self, network: &Network) -> DocumentResult<Link> {
        let [a, b] = &self.relays;
        let is_invalid = |schedule: &&Schedule| {
            !(MIN_CELL_BYTES..=MAX_CELL_BYTES).contains(&schedule.cell_bytes)
                || schedule.period_us == 0
                || schedule.cells_per_slot == 0
        };
        if let Some(schedule) = self.schedules.iter().find(is_invalid) {
            return Err(format!("link {a}>{b} has an invalid {schedule:?}").into());
        }
        let floor_latency_ns = self.floor_latency_ns.unwrap_or(self.latency_ns);
        if ![self.min_latency_ns, floor_latency_ns, self.latency_ns, 10 * NS_PER_S].is_sorted() {
            return Err(format!(
                "link {a}>{b} must have min_latency_ns <= floor_latency_ns <= latency_ns <= 10 s"
            )
            .into());
        }
        if let Some(mtu) = self.mtu.0.filter(|&mtu| mtu < MIN_MTU) {
            return Err(format!("link {a}>{b} has mtu {mtu}, below {MIN_MTU}").into());
        }
        let dscp = self.dscp.to_value();
        if dscp > MAX_DSCP {
            return Err(format!("link {a}>{b} has dscp {dscp}, above {MAX_DSCP}").into());
        }
        let link = Link {
            relays: [resolve_relay(network, a)?, resolve_relay(network, b)?],
            addresses: self.addresses,
            schedules: self.schedules,
            latency_ns: self.latency_ns,
            min_latency_ns: self.min_latency_ns,
            floor_latency_ns: self.floor_latency_ns,
            capacity_bps: self.capacity_bps,
            mtu: self.mtu.0,
            dscp,
            shared_risk_groups: self.shared_risk_groups.clone(),
            state: self.state,
            pre_shared_key: self.pre_shared_key,
        };
        for schedule in link.schedules {
            link.check_cell_size(schedule).map_err(|cause| format!("link {a}>{b}: {cause}"))?;
        }
        Ok(link)
    }
}

fn check_relay(Relay { name, limits, min_client_latency_ns, .. }: &Relay) -> Result<(), String> {
    if let Some(index) = limits.to_array().iter().position(|&limit| limit == Some(0)) {
        return Err(format!("relay {name} has {} 0", HostLimits::NAMES[index]));
    }
    if *min_client_latency_ns > MAX_CLIENT_LATENCY_NS {
        return Err(format!(
            "relay {name} has min_client_latency_ns {min_client_latency_ns}, above {MAX_CLIENT_LATENCY_NS}"
        ));
    }
    Ok(())
}

/// Splits `entry` into an endpoint's name, home relays and state.
pub(crate) fn parse_endpoint(
    entry: &str,
    resolve_relay: impl Fn(&str) -> Result<RelayId, String>,
) -> DocumentResult<(&str, Vec<RelayId>, AdminState)> {
    let [name, homes, state] = entry.split('|').collect::<Vec<_>>()[..] else {
        return Err(format!("endpoint {entry:?} is not name|home_relays|state").into());
    };
    Ok((name, homes.split(';').map(resolve_relay).collect::<Result<_, _>>()?, state.parse()?))
}

fn resolve_relay(network: &Network, name: &str) -> Result<RelayId, String> {
    network.find_relay(name).ok_or_else(|| format!("unknown relay {name:?}"))
}
