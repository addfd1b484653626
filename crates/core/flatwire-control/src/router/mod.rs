//! Link-state flooding, and the conversion between control datagrams and source-routed records.

mod adjacency;
mod flood;
mod link_changes;
pub(crate) mod routes;
mod wire;

use std::collections::VecDeque;
use std::sync::Arc;

use flatwire_model::{
    ControlDatagram, ControlPriority, LinkId, NS_PER_MS, Network, NodeId, OutboundRecord,
    PortIndex, RelayId, TokenBucket,
};

use self::flood::{Flood, iter_port_links};
use self::routes::Routes;
pub(crate) use self::wire::{
    BootTag, ControlBody, FloodPacket, NeighborState, decode_body, to_boot_tag,
};
use crate::messages::encode;
use crate::{ControlOutput, EdgeInput};

/// The route index for each route variant, modulo the table's length, which divides 256.
pub(crate) const ROUTE_INDICES: [usize; 4] = [0, 1, 2, 1];
/// Link-state changes within this interval are reported together.
const MIN_REPORT_INTERVAL_NS: u64 = 5 * NS_PER_MS;
/// Limits the searches for alternative routes, which share a thread with the ingress and egress. A
/// search visits up to every link, so the mean interval grows with their number.
const SEARCH_INTERVAL_PER_LINK_NS: u64 = 50_000;
const SEARCH_BURST_COUNT: u32 = 64;

pub(crate) struct Router {
    relay: RelayId,
    network: Arc<Network>,
    flood: Flood,
    routes: Routes,
    /// The first choice to and from a planner, which keeps links that are only slow. Schedules provide for a
    /// storm's setups only on the usual routes, and a detour would queue them for longer
    /// (journal/control-on-contended-hosts.md).
    planner_routes: Routes,
    down_links: Arc<[LinkId]>,
    starting_relays: Arc<[RelayId]>,
    next_report_ns: u64,
    search_limit: TokenBucket,
}

impl Router {
    pub(crate) fn new(now_ns: u64, relay: RelayId, boot_id: u64, network: Arc<Network>) -> Self {
        let search_interval_ns = SEARCH_INTERVAL_PER_LINK_NS * network.links.len() as u64;
        Self {
            relay,
            flood: Flood::new(now_ns, relay, to_boot_tag(boot_id), &network),
            network,
            routes: Routes::new(relay, Vec::new()),
            planner_routes: Routes::new(relay, Vec::new()),
            down_links: Arc::default(),
            starting_relays: Arc::default(),
            next_report_ns: 0,
            search_limit: TokenBucket::new(SEARCH_BURST_COUNT, search_interval_ns, 0),
        }
    }

    pub(crate) fn get_down_links(&self) -> &Arc<[LinkId]> {
        &self.down_links
    }

    pub(crate) fn handle_link_state(&mut self, now_ns: u64, port: PortIndex, is_in_service: bool) {
        self.flood.handle_link_state(now_ns, &self.network, port, is_in_service);
        self.reset_routes();
    }

    pub(crate) fn handle_slow_link(&mut self, port: PortIndex, is_only_slow: bool) {
        self.flood.handle_slow_link(port, is_only_slow);
        self.update_planner_routes();
    }

    pub(crate) fn is_isolated(&self) -> bool {
        self.flood.is_isolated()
    }

    pub(crate) fn handle_flood_packet(
        &mut self,
        port: PortIndex,
        sender: NeighborState,
        packet: FloodPacket,
    ) {
        self.flood.handle_neighbor_state(&self.network, port, sender);
        self.flood.handle_packet(port, packet);
    }

    /// Returns a relay whose advertised boot has changed, with the new one.
    pub(crate) fn poll_restart(&mut self) -> Option<(RelayId, BootTag)> {
        self.flood.restarted_relays.pop_first()
    }

    pub(crate) fn handle_registration(&mut self, now_ns: u64) {
        self.flood.handle_registration(now_ns);
    }

    pub(crate) fn handle_network(&mut self, network: Arc<Network>) {
        self.network = network;
        self.flood.handle_network_change(&self.network);
        self.flood.is_changed = true;
        self.reset_routes();
    }

    fn reset_routes(&mut self) {
        let down_ports = self.flood.compute_down_ports(&self.network);
        let local_links = iter_port_links(&self.network, self.relay, down_ports);
        self.routes =
            Routes::new(self.relay, local_links.chain(self.down_links.iter().copied()).collect());
        self.planner_routes =
            Routes::new(self.relay, self.flood.compute_failed_links(&self.network));
    }

    /// Keeps the cached routes unless the failed links have changed.
    fn update_planner_routes(&mut self) {
        let failed_links = self.flood.compute_failed_links(&self.network);
        if failed_links != self.planner_routes.get_down_links() {
            self.planner_routes = Routes::new(self.relay, failed_links);
        }
    }

    /// Returns the record that carries `datagram` to `host`, or `None` if there is no path.
    pub(crate) fn build_record(
        &mut self,
        now_ns: u64,
        host: RelayId,
        datagram: &ControlDatagram,
    ) -> Option<OutboundRecord> {
        let priority = datagram.priority;
        let route_index = ROUTE_INDICES[usize::from(datagram.route_variant) % ROUTE_INDICES.len()];
        let is_available = priority == ControlPriority::Consensus
            || self.routes.is_cached(host, route_index)
            || self.search_limit.try_take_token(now_ns);
        let route_index = if is_available { route_index } else { 0 };
        let routes = match (datagram.source, datagram.destination, route_index) {
            (NodeId::Planner(_), _, 0) | (_, NodeId::Planner(_), 0) => &mut self.planner_routes,
            _ => &mut self.routes,
        };
        let path = routes.find_path(&self.network, host, route_index)?;
        Some(OutboundRecord::Control { path, priority, body: wire::encode_datagram(datagram)? })
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let report_ns = self.flood.is_changed.then_some(self.next_report_ns);
        crate::find_earliest([self.flood.poll_timeout(), report_ns])
    }

    /// Appends the due flood records and link-state report to `outputs`. If the link state changed,
    /// returns the links that were down before.
    pub(crate) fn flush_outputs(
        &mut self,
        now_ns: u64,
        outputs: &mut VecDeque<ControlOutput>,
    ) -> Option<Arc<[LinkId]>> {
        self.flood.flush_packets(now_ns, &self.network, |port, packet| {
            outputs.push_back(ControlOutput::Record(OutboundRecord::Control {
                path: [port].into_iter().collect(),
                priority: ControlPriority::LinkState,
                body: encode(&packet).into_iter().collect(),
            }));
        });
        if now_ns < self.next_report_ns || !std::mem::take(&mut self.flood.is_changed) {
            return None;
        }
        self.next_report_ns = now_ns + MIN_REPORT_INTERVAL_NS;
        let starting_relays = self.flood.list_starting_relays();
        if *starting_relays != *self.starting_relays {
            self.starting_relays = starting_relays.into();
            outputs.push_back(ControlOutput::Edge(EdgeInput::StartingRelays(
                self.starting_relays.clone(),
            )));
        }
        let down_links: Arc<[LinkId]> = self.flood.compute_down_links(&self.network).into();
        if down_links == self.down_links {
            self.update_planner_routes();
            return None;
        }
        let previous_links = std::mem::replace(&mut self.down_links, down_links.clone());
        self.reset_routes();
        outputs.push_back(ControlOutput::Edge(EdgeInput::LinkState { down_links }));
        Some(previous_links)
    }
}
