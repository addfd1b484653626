//! A rectangular mesh of relays with a planner transport on each of the first three.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use flatwire_control::{
    ControlOutput, EdgeInput, PeerBody, RelayControl, ReplyHandle, Transport, TransportEvent,
};
use flatwire_crypto::PrivateKey;
use flatwire_model::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) const PLANNERS: [NodeId; 3] =
    [NodeId::Planner(PlannerId(0)), NodeId::Planner(PlannerId(1)), NodeId::Planner(PlannerId(2))];
const LINK_LATENCY_NS: u64 = NS_PER_MS;
const MAX_QUEUE_DELAY_NS: u64 = 500 * NS_PER_MS;

#[derive(Clone)]
pub(crate) struct Packet {
    pub relay: usize,
    pub port: PortIndex,
    pub priority: ControlPriority,
    pub body: RecordBody,
    path: VecDeque<PortIndex>,
}

pub(crate) struct Grid {
    pub now_ns: u64,
    pub network: Arc<Network>,
    /// `None` for a crashed relay.
    pub relays: Vec<Option<RelayControl>>,
    pub planners: Vec<Transport>,
    pub edge_inputs: Vec<Vec<EdgeInput>>,
    pub planner_events: [Vec<TransportEvent>; 3],
    /// Every record that reached the end of its path.
    pub delivered_packets: Vec<Packet>,
    /// The management requests that any relay has received.
    pub management_handles: Vec<ReplyHandle>,
    pub loss_rate: f64,
    packets: BTreeMap<(u64, u64), Packet>,
    packet_count: u64,
    /// For each link direction, the time at which its FIFO queue is empty.
    link_idle_ns: Vec<u64>,
    rng: ChaCha8Rng,
}

pub(crate) fn create_private_key(index: usize) -> PrivateKey {
    PrivateKey::from_bytes([index as u8 + 1; 32])
}

pub(crate) fn to_node(relay: usize) -> NodeId {
    NodeId::Relay(RelayId::from_index(relay))
}

fn build_network(row_count: usize, column_count: usize, capacity_bps: u64) -> Network {
    let mut network = Network::default();
    for index in 0..row_count * column_count {
        let relay = network.add_relay(&format!("relay{index}"), SiteId(0)).unwrap();
        network.relays[index].public_key = create_private_key(index).to_public_key();
        let left = (index % column_count > 0).then(|| index - 1);
        for neighbor in left.into_iter().chain(index.checked_sub(column_count)) {
            let relays = [RelayId::from_index(neighbor), relay];
            network.add_link(Link::new(relays, LINK_LATENCY_NS, capacity_bps)).unwrap();
        }
    }
    for index in 0..PLANNERS.len() {
        network.add_planner(&format!("planner{index}"), RelayId::from_index(index)).unwrap();
        network.planners[index].public_key = create_private_key(200 + index).to_public_key();
    }
    for (name, home) in [("sender", 0), ("receiver", network.relays.len() - 1)] {
        network.add_endpoint(name, &[RelayId::from_index(home)]).unwrap();
    }
    network
}

impl Grid {
    /// Starts every node, and runs for a second so that the relays are connected to the planners.
    pub(crate) fn new(row_count: usize, column_count: usize, capacity_bps: u64) -> Self {
        let network = Arc::new(build_network(row_count, column_count, capacity_bps));
        let mut grid = Self {
            now_ns: 0,
            relays: network.relays.iter().map(|_| None).collect(),
            planners: Vec::new(),
            edge_inputs: vec![Vec::new(); network.relays.len()],
            planner_events: Default::default(),
            delivered_packets: Vec::new(),
            management_handles: Vec::new(),
            loss_rate: 0.0,
            packets: BTreeMap::new(),
            packet_count: 0,
            link_idle_ns: vec![0; 2 * network.links.len()],
            rng: ChaCha8Rng::seed_from_u64(1),
            network,
        };
        grid.planners = (0..PLANNERS.len()).map(|index| grid.create_planner(index)).collect();
        (0..grid.relays.len()).for_each(|index| grid.start_relay(index));
        grid.run_for_ms(1_000);
        grid
    }

    pub(crate) fn create_planner(&mut self, index: usize) -> Transport {
        Transport::new(
            PLANNERS[index],
            self.network.clone(),
            create_private_key(200 + index),
            self.rng.random(),
        )
    }

    /// Boots a relay with all of its ports in service. Its neighbors are not notified.
    pub(crate) fn start_relay(&mut self, index: usize) {
        let (id, key) = (RelayId::from_index(index), create_private_key(index));
        let mut relay =
            RelayControl::new(self.now_ns, id, self.network.clone(), key, self.rng.random());
        for port in 0..self.network.relays[index].ports.len() {
            relay.handle_link_state(self.now_ns, PortIndex::from_index(port), true);
        }
        self.relays[index] = Some(relay);
        self.edge_inputs[index].clear();
    }

    /// Notifies the neighbors of a relay of the state of their links to it.
    pub(crate) fn notify_neighbors(&mut self, index: usize, is_in_service: bool) {
        for &direction in &self.network.relays[index].ports {
            if let Some(neighbor) =
                &mut self.relays[self.network.get_receiver(direction).to_index()]
            {
                neighbor.handle_link_state(
                    self.now_ns,
                    self.network.get_port(direction.to_reverse()),
                    is_in_service,
                );
            }
        }
    }

    pub(crate) fn get_relay(&mut self, index: usize) -> &mut RelayControl {
        self.relays[index].as_mut().unwrap()
    }

    pub(crate) fn send_to_relay(&mut self, source: usize, destination: usize, body: &[u8]) {
        let now_ns = self.now_ns;
        self.get_relay(source).send_to_relay(
            now_ns,
            RelayId::from_index(destination),
            PeerBody::Message(body.to_vec()),
        );
    }

    pub(crate) fn list_peer_messages(&self, relay: usize) -> Vec<&[u8]> {
        let bodies = self.edge_inputs[relay].iter().filter_map(|input| match input {
            EdgeInput::PeerMessage { body, .. } => Some(&body[..]),
            _ => None,
        });
        bodies.collect()
    }

    pub(crate) fn run_for_ms(&mut self, duration_ms: u64) {
        let end_ns = self.now_ns + duration_ms * NS_PER_MS;
        loop {
            while self.poll_nodes() {}
            let timeouts = self.relays.iter().flatten().map(RelayControl::poll_timeout);
            let timeouts = timeouts.chain(self.planners.iter().map(Transport::poll_timeout));
            let arrival_ns = self.packets.keys().next().map(|&(time_ns, _)| time_ns);
            let next_ns = timeouts.flatten().chain(arrival_ns).min().unwrap_or(u64::MAX);
            assert!(next_ns > self.now_ns, "a timeout at {next_ns} ns is still due after polling");
            self.now_ns = next_ns.min(end_ns);
            if next_ns > end_ns {
                return;
            }
            while let Some(entry) =
                self.packets.first_entry().filter(|entry| entry.key().0 == next_ns)
            {
                let packet = entry.remove();
                self.forward_packet(packet);
            }
        }
    }

    /// Drains every node, and returns whether a planner has new input.
    fn poll_nodes(&mut self) -> bool {
        let now_ns = self.now_ns;
        for (index, planner) in self.planners.iter_mut().enumerate() {
            planner.handle_timeout(now_ns);
            self.planner_events[index].extend(std::iter::from_fn(|| planner.poll_event()));
            while let Some(datagram) = planner.poll_datagram(now_ns) {
                if let Some(relay) = &mut self.relays[index] {
                    relay.handle_planner_datagram(now_ns, datagram);
                }
            }
        }
        let mut has_planner_input = false;
        for relay in 0..self.relays.len() {
            self.relays[relay].iter_mut().for_each(|control| control.handle_timeout(now_ns));
            while let Some(output) =
                self.relays[relay].as_mut().and_then(|control| control.poll_output(now_ns))
            {
                match output {
                    ControlOutput::Record(OutboundRecord::Control { path, priority, body }) => {
                        let path = path.into_iter().collect();
                        self.forward_packet(Packet {
                            relay,
                            port: PortIndex(0),
                            priority,
                            body,
                            path,
                        });
                    }
                    ControlOutput::PlannerDatagram(datagram) => {
                        self.planners[relay].handle_datagram(now_ns, datagram);
                        has_planner_input = true;
                    }
                    ControlOutput::Edge(input) => self.edge_inputs[relay].push(input),
                    ControlOutput::ManagementRequest { handle, .. } => {
                        self.management_handles.push(handle)
                    }
                    output => panic!("unexpected output {output:?}"),
                }
            }
        }
        has_planner_input
    }

    /// Moves `packet` onto its next link, or delivers it at the end of its path.
    pub(crate) fn forward_packet(&mut self, mut packet: Packet) {
        let Some(control) = &mut self.relays[packet.relay] else { return };
        let Some(port) = packet.path.pop_front() else {
            control.handle_record(self.now_ns, packet.port, packet.priority, &packet.body);
            return self.delivered_packets.push(packet);
        };
        let direction = self.network.relays[packet.relay].ports[port.to_index()];
        let idle_ns = &mut self.link_idle_ns[direction.to_index()];
        if *idle_ns > self.now_ns + MAX_QUEUE_DELAY_NS || self.rng.random_bool(self.loss_rate) {
            return;
        }
        let bit_count = 8 * (4 + packet.path.len() + packet.body.len()) as u64;
        *idle_ns = self.now_ns.max(*idle_ns)
            + bit_count * NS_PER_S / self.network.get_link(direction).capacity_bps;
        packet.relay = self.network.get_receiver(direction).to_index();
        packet.port = self.network.get_port(direction.to_reverse());
        self.packet_count += 1;
        self.packets.insert((*idle_ns + LINK_LATENCY_NS, self.packet_count), packet);
    }
}
