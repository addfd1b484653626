//! The part of an online flow's bound that its routes leave for the frames of proxies.
//!
//! Only a relay knows its attachments, so it tests the flow against [`compute_frame_slack_ns`]. The search
//! estimates what that test needs from the default frames, wherever a certificate permits a proxy.

use std::sync::OnceLock;

use flatwire_model::timing::CLOCK_DRIFT_PPM;
use flatwire_model::{
    ClusterVersion, EndpointId, FlowSpec, FrameDirections, FrameLoad, Leg, NS_PER_MS, Network,
    RelayId, compute_frame_message_bytes, compute_max_window_ns,
};

use crate::bound::compute_max_delay_ns;
use crate::demand::{PPM, Traffic};
use crate::ledger::Ledger;

/// A window is this multiple of the time for the bursts that precede its end. The rest is for later flows.
const WINDOW_FACTOR: u64 = 2;
/// A window is at least the longest one divided by this, so that a later burst with a shorter bound can precede it.
const MIN_WINDOW_DIVISOR: u64 = 8;
/// What flows can book of the smallest frames in a millisecond. A window holds the flow's own burst even in those.
const MIN_FRAME_BYTES_PER_MS: u64 = 196;

/// Returns what the slowest path of `legs` leaves of the bound of `spec`, on the clock of any host.
pub fn compute_frame_slack_ns(network: &Network, spec: &FlowSpec, legs: &[Leg]) -> u64 {
    let delay_ns = compute_max_delay_ns(network, spec, legs);
    Traffic::new(spec, 1).bound_ns.saturating_sub(delay_ns) * (PPM - CLOCK_DRIFT_PPM) / PPM
}

/// Returns the time that the search leaves for the idle frames of a proxy, as far as the links allow.
pub fn compute_min_frame_slack_ns(spec: &FlowSpec) -> u64 {
    let burst_bytes = compute_frame_message_bytes(spec) * u64::from(spec.burst_messages);
    let (own_wait_ns, max_window_ns) =
        (burst_bytes * NS_PER_MS / MIN_FRAME_BYTES_PER_MS, compute_max_window_ns(spec));
    2 * own_wait_ns.clamp(max_window_ns / MIN_WINDOW_DIVISOR, max_window_ns)
}

/// What one network version shows of its proxies. Each part is computed on first use.
#[derive(Debug)]
pub(crate) struct ProxyTable {
    /// For each endpoint, whether a certificate permits it.
    has_certificates: Vec<OnceLock<bool>>,
    /// For each relay, the bytes a millisecond of the default frames.
    frame_rates: OnceLock<Vec<FrameDirections<u64>>>,
}

impl ProxyTable {
    pub(crate) fn new(network: &Network) -> Self {
        let may_have_proxies =
            network.cluster_version >= ClusterVersion::V5 && !network.policy.credentials.is_empty();
        let endpoint_count = if may_have_proxies { network.endpoints.len() } else { 0 };
        Self {
            has_certificates: vec![OnceLock::new(); endpoint_count],
            frame_rates: OnceLock::new(),
        }
    }

    fn may_use_proxy(&self, network: &Network, endpoint: EndpointId) -> bool {
        self.has_certificates.get(endpoint.to_index()).is_some_and(|has_certificate| {
            *has_certificate.get_or_init(|| {
                let name = &network.get_endpoint(endpoint).name;
                network.policy.credentials.iter().any(|entry| entry.principal.may_attach(name))
            })
        })
    }

    pub(crate) fn get_frame_rates(&self, network: &Network) -> &[FrameDirections<u64>] {
        self.frame_rates.get_or_init(|| {
            if self.has_certificates.is_empty() {
                return Vec::new();
            }
            let mut loads = vec![FrameLoad::default(); network.relays.len()];
            let get_homes = |id: &EndpointId| &network.get_endpoint(*id).home_relays;
            for circuit in network.circuits.iter_circuits() {
                let spec = &circuit.spec;
                let endpoints = spec.destinations.iter().chain([&spec.source]);
                let mut homes = Vec::from_iter(endpoints.flat_map(get_homes));
                homes.sort_unstable();
                homes.dedup();
                for home in homes {
                    let is_served = |id: &EndpointId| get_homes(id).contains(home);
                    loads[home.to_index()].add_flow(&circuit.name, spec, spec.into(), is_served);
                }
            }
            loads.iter().map(FrameLoad::estimate_default_bytes_per_ms).collect()
        })
    }
}

impl Ledger {
    /// Returns whether a certificate permits a proxy for `endpoint`, and relays count its frames toward a bound.
    pub fn may_use_proxy(&self, endpoint: EndpointId) -> bool {
        self.topology.proxies.may_use_proxy(self.network(), endpoint)
    }

    /// Returns the time that the routes of an online flow should leave of its bound. `spec` is valid.
    pub(crate) fn estimate_frame_slack_ns(&self, spec: &FlowSpec) -> u64 {
        let network = self.network();
        let compute_wait_ns = |relay: &RelayId, is_source: bool| {
            let select = |values: FrameDirections<u64>| match is_source {
                true => values.to_relay,
                false => values.to_proxy,
            };
            let rate = select(self.topology.proxies.get_frame_rates(network)[relay.to_index()]);
            select(self.edge_loads.sum_frame_bytes(spec, *relay)).saturating_mul(NS_PER_MS) / rate
        };
        let ends = spec.destinations.iter().map(|&id| (id, false)).chain([(spec.source, true)]);
        let waits_ns =
            ends.filter(|&(id, _)| self.may_use_proxy(id)).flat_map(|(id, is_source)| {
                let homes = network.get_endpoint(id).home_relays.iter();
                homes.map(move |relay| compute_wait_ns(relay, is_source))
            });
        // Both ends derive the same window from the slack.
        waits_ns.max().map_or(0, |wait_ns| {
            let window_ns = (WINDOW_FACTOR * wait_ns).min(compute_max_window_ns(spec));
            (2 * window_ns).max(compute_min_frame_slack_ns(spec))
        })
    }
}
