//! The control layer of one relay.

mod local_planners;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::{
    ControlDatagram, ControlPriority, NS_PER_S, Network, NodeId, PlannerId, PortIndex, RelayId,
};

use self::local_planners::LocalPlanners;
use self::requests::OwnerRequest;
use crate::agent::{Agent, LinkReporter};
use crate::messages::{
    ClientDifferences, Operation, OperationToken, RelayReply, RelayRequest, decode, encode,
};
use crate::router::{ControlBody, Router, decode_body, to_boot_tag};
use crate::transport::find_public_key;
use crate::{
    ControlOutput, ControlStatus, EdgeInput, KeyEvent, PeerBody, ReplyHandle, RequestId, Transport,
    TransportEvent,
};

const PEER_MESSAGE_TIMEOUT_NS: u64 = 2 * NS_PER_S;

fn has_queued_receipts(transport: &Transport, peer: RelayId) -> bool {
    transport.has_queued_message(NodeId::Relay(peer), ControlPriority::Receipt)
}

/// Transport, router and planner agent. After a batch of inputs, drain [`Self::poll_output`].
pub struct RelayControl {
    relay: RelayId,
    network: Arc<Network>,
    router: Router,
    agent: Agent,
    link_reporter: LinkReporter,
    owner_requests: BTreeMap<RequestId, OwnerRequest>,
    /// The relays whose latest [`EdgeInput::PeerBacklog`] reported a backlog.
    backlog_peers: BTreeSet<RelayId>,
    local_planners: LocalPlanners,
}

impl RelayControl {
    /// `seed` must be secret and differ on each boot. All local links start out of service.
    pub fn new(
        now_ns: u64,
        relay: RelayId,
        network: Arc<Network>,
        private_key: PrivateKey,
        seed: [u8; 32],
    ) -> Self {
        let transport = Transport::new(NodeId::Relay(relay), network.clone(), private_key, seed);
        let mut agent = Agent::new(relay, network.clone(), transport);
        agent.handle_network(now_ns, network.clone());
        Self {
            relay,
            router: Router::new(now_ns, relay, agent.transport.get_boot_id(), network.clone()),
            network,
            agent,
            link_reporter: LinkReporter::default(),
            owner_requests: BTreeMap::new(),
            backlog_peers: BTreeSet::new(),
            local_planners: LocalPlanners::default(),
        }
    }

    /// Takes the fields of an `InboundRecord::Control`.
    pub fn handle_record(
        &mut self,
        now_ns: u64,
        port: PortIndex,
        priority: ControlPriority,
        body: &[u8],
    ) {
        match decode_body(priority, body) {
            Some(ControlBody::Flood { sender, packet }) => {
                self.router.handle_flood_packet(port, sender, packet)
            }
            Some(ControlBody::Datagram(datagram)) if self.is_local(datagram.destination) => {
                self.route_datagram(now_ns, datagram);
            }
            _ => self.agent.transport.count_rejected_datagram(),
        }
    }

    /// Records that the link on `port` entered or left service.
    pub fn handle_link_state(&mut self, now_ns: u64, port: PortIndex, is_in_service: bool) {
        self.router.handle_link_state(now_ns, port, is_in_service);
        if is_in_service {
            self.agent.transport.retry_handshakes(now_ns);
        } else if self.router.is_isolated() {
            self.discard_watermarks();
        }
    }

    /// Records whether the link on `port`, while it is out of service, still suits the planners' datagrams.
    pub fn handle_slow_link(&mut self, port: PortIndex, is_only_slow: bool) {
        self.router.handle_slow_link(port, is_only_slow);
    }

    /// Reports that this relay may have resumed from a snapshot of its memory, which would have rolled
    /// its planners' watermarks back with their disks. A running planner sends its own again.
    pub fn discard_watermarks(&mut self) {
        self.local_planners.watermarks.clear();
    }

    /// Delivers or forwards a datagram from a planner that this relay hosts.
    pub fn handle_planner_datagram(&mut self, now_ns: u64, datagram: ControlDatagram) {
        let is_valid = matches!(datagram.source, NodeId::Planner(_))
            && self.is_local(datagram.source)
            && (datagram.priority != ControlPriority::LinkState || datagram.is_watermark());
        if !is_valid {
            self.agent.transport.count_rejected_datagram();
        } else if !datagram.is_watermark() {
            self.route_datagram(now_ns, datagram);
        } else if datagram.payload.is_empty() {
            let watermark =
                self.local_planners.watermarks.get(&datagram.source).cloned().unwrap_or(datagram);
            self.agent.outputs.push_back(ControlOutput::PlannerDatagram(watermark));
        } else {
            self.local_planners.store_watermark(datagram);
        }
    }

    /// Notifies the other planners that the socket of the local `planner` has closed, so that they need
    /// not wait for an election timeout.
    pub fn handle_planner_disconnect(&mut self, now_ns: u64, planner: PlannerId) {
        self.local_planners.handle_disconnect(now_ns, planner, &mut self.agent.transport);
    }

    /// Records whether the owner has a socket on which it delivers datagrams to the local `planner`. A
    /// disconnect does not show that, since another socket may have replaced the closed one.
    pub fn set_planner_socket_open(&mut self, planner: PlannerId, is_open: bool) {
        match is_open {
            true => self.local_planners.closed_sockets.remove(&planner),
            false => self.local_planners.closed_sockets.insert(planner),
        };
    }

    /// See [`Transport::set_private_key`].
    pub fn set_private_key(&mut self, private_key: PrivateKey) {
        self.agent.transport.set_private_key(private_key);
    }

    /// See [`Transport::set_alternate_keys`].
    pub fn set_alternate_keys(&mut self, private_keys: Vec<PrivateKey>) {
        self.agent.transport.set_alternate_keys(private_keys);
    }

    /// Adopts a new network description.
    pub fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        self.router.handle_network(network.clone());
        self.agent.handle_network(now_ns, network.clone());
        // A planner may have run at another relay under a version that this one has skipped.
        let is_consecutive = network.version <= self.network.version + 1;
        (self.local_planners.watermarks)
            .retain(|&planner, _| is_consecutive && network.get_host_relay(planner) == self.relay);
        self.network = network;
    }

    /// Reports that a key for `peer` is missing or did not open a message. Starts a handshake, at a
    /// limited rate.
    pub fn handle_missing_key(&mut self, now_ns: u64, peer: RelayId) {
        self.agent.transport.rekey_session(now_ns, NodeId::Relay(peer));
    }

    /// Forwards `operation` to the leader, with retries. `token` must be unique within this boot.
    pub fn submit_operation(&mut self, now_ns: u64, token: OperationToken, operation: Operation) {
        if let Operation::Put { put, .. } = &operation
            && let Some(spec) = put.change.get_spec()
        {
            // The handshakes with the possible egresses overlap with admission.
            let endpoints =
                spec.destinations.iter().filter_map(|id| self.network.endpoints.get(id.to_index()));
            for &egress in endpoints.flat_map(|endpoint| &endpoint.home_relays) {
                self.agent.transport.connect(now_ns, NodeId::Relay(egress));
            }
        }
        self.agent.submit_operation(now_ns, token, operation);
    }

    /// Passes the clients for which this relay differs from their other home to every planner.
    pub fn report_client_differences(&mut self, differences: Arc<ClientDifferences>) {
        self.agent.client_reporter.set_differences(differences);
    }

    /// Returns what the flows need of each frame limit, if one of them may have become or ceased to be too low.
    pub fn take_required_frame_rates(
        &mut self,
    ) -> Option<Vec<flatwire_model::FrameDirections<u64>>> {
        self.agent.frames.take_required_rates()
    }

    /// Replaces the capacities of the paced attachments, beyond which online flows are refused.
    pub fn set_frame_limits(&mut self, limits: Vec<crate::FrameLimit>) {
        self.agent.frames.set_limits(limits);
    }

    /// Sends `body` reliably and unordered, with a timeout of 2 s. `peer` may be this relay.
    pub fn send_to_relay(&mut self, now_ns: u64, peer: RelayId, body: PeerBody) {
        let (transport, node) = (&self.agent.transport, NodeId::Relay(peer));
        let priority = match body {
            PeerBody::Message(_) => ControlPriority::Receipt,
            PeerBody::List(_) => ControlPriority::Restoration,
            PeerBody::RepeatedList(_) => ControlPriority::Telemetry,
        };
        if transport.has_queued_message(node, priority) {
            match body {
                PeerBody::RepeatedList(_) => return,
                PeerBody::Message(_) if self.backlog_peers.insert(peer) => {
                    self.agent.emit_input(EdgeInput::PeerBacklog { peer, has_backlog: true })
                }
                _ => {}
            }
        }
        for body in body.into_messages() {
            self.agent.transport.send_notification(
                now_ns,
                node,
                priority,
                body,
                PEER_MESSAGE_TIMEOUT_NS,
            );
        }
    }

    /// Returns whether the routes that start here still come from the stored network version.
    pub fn runs_stored_circuits(&self) -> bool {
        !self.agent.circuits.is_registered
    }

    /// Summarizes the control layer's state.
    pub fn get_status(&self) -> ControlStatus {
        ControlStatus {
            down_links: self.router.get_down_links().to_vec(),
            ..self.agent.get_status()
        }
    }

    /// Processes the timers that are due.
    pub fn handle_timeout(&mut self, now_ns: u64) {
        self.agent.transport.handle_timeout(now_ns);
    }

    /// Returns the time of the next timer. Valid once [`Self::poll_output`] has returned `None`.
    pub fn poll_timeout(&self) -> Option<u64> {
        crate::find_earliest([
            self.router.poll_timeout(),
            self.agent.poll_timeout(),
            self.link_reporter.poll_timeout(),
            self.local_planners.poll_timeout(),
        ])
    }

    /// Returns the next output.
    pub fn poll_output(&mut self, now_ns: u64) -> Option<ControlOutput> {
        loop {
            if let Some(output) = self.agent.outputs.pop_front() {
                return Some(output);
            }
            while let Some(event) = self.agent.transport.poll_event() {
                self.handle_event(now_ns, event);
            }
            self.flush_outputs(now_ns);
            match self.agent.transport.poll_datagram(now_ns) {
                Some(datagram) => self.route_datagram(now_ns, datagram),
                None => match self.agent.transport.poll_event() {
                    Some(event) => self.handle_event(now_ns, event),
                    None => return self.agent.outputs.pop_front(),
                },
            }
        }
    }

    /// Reports the end of the backlog for `peer`, if it has ended.
    fn check_backlog(&mut self, peer: RelayId) {
        if self.backlog_peers.contains(&peer) && !has_queued_receipts(&self.agent.transport, peer) {
            self.backlog_peers.remove(&peer);
            self.agent.emit_input(EdgeInput::PeerBacklog { peer, has_backlog: false });
        }
    }

    /// Replaces each send key that belongs to an earlier boot of its peer.
    fn handle_restarts(&mut self, now_ns: u64) {
        while let Some((peer, boot_tag)) = self.router.poll_restart() {
            let boot_id = self.agent.transport.get_peer_boot_id(NodeId::Relay(peer));
            if boot_id.is_some_and(|boot_id| to_boot_tag(boot_id) != boot_tag) {
                self.agent.emit_input(EdgeInput::Key(KeyEvent::SendKeyInvalidated { peer }));
                self.agent.transport.replace_session(now_ns, NodeId::Relay(peer));
            }
        }
    }

    fn flush_outputs(&mut self, now_ns: u64) {
        self.handle_restarts(now_ns);
        let previous_links = self.router.flush_outputs(now_ns, &mut self.agent.outputs);
        let down_links = self.router.get_down_links();
        let is_restored = |link| down_links.binary_search(link).is_err();
        if previous_links.as_ref().is_some_and(|links| links.iter().any(is_restored)) {
            self.agent.transport.retry_handshakes(now_ns);
        }
        if previous_links.is_some() {
            self.agent.transport.set_down_links(down_links);
        }
        self.link_reporter.send_reports(now_ns, down_links, &mut self.agent.transport);
        self.local_planners.send_due_hints(now_ns, &self.network, &mut self.agent.transport);
        self.agent.flush_outputs(now_ns);
    }

    fn find_host(&self, node: NodeId) -> Option<RelayId> {
        find_public_key(&self.network, node).map(|_| self.network.get_host_relay(node))
    }

    fn is_local(&self, node: NodeId) -> bool {
        self.find_host(node) == Some(self.relay)
    }

    fn route_datagram(&mut self, now_ns: u64, datagram: ControlDatagram) {
        let Some(host) = self.find_host(datagram.destination) else { return };
        if host != self.relay {
            let record = self.router.build_record(now_ns, host, &datagram);
            self.agent.outputs.extend(record.map(ControlOutput::Record));
        } else if datagram.destination == NodeId::Relay(self.relay) {
            let source = datagram.source;
            self.agent.transport.handle_datagram(now_ns, datagram);
            if let NodeId::Relay(peer) = source {
                self.check_backlog(peer);
            }
        } else {
            self.agent.outputs.push_back(ControlOutput::PlannerDatagram(datagram));
        }
    }

    fn handle_event(&mut self, now_ns: u64, event: TransportEvent) {
        match event {
            TransportEvent::Request { handle, body } => self.handle_request(now_ns, handle, &body),
            TransportEvent::Reply { request, result } => self.handle_reply(now_ns, request, result),
            TransportEvent::Notification { peer: NodeId::Relay(peer), body } => {
                self.agent.emit_input(EdgeInput::PeerMessage { peer, body });
            }
            TransportEvent::Notification { peer: NodeId::Planner(planner), body } => {
                match decode(&body) {
                    Some(notification) => {
                        self.agent.handle_notification(now_ns, planner, notification, None)
                    }
                    None => self.agent.transport.count_rejected_datagram(),
                }
            }
            TransportEvent::Connected { peer: peer @ NodeId::Planner(planner) }
                if self.is_local(peer) =>
            {
                self.link_reporter.add_planner(planner);
            }
            TransportEvent::Connected { .. } => self.agent.key_gate.handle_connected(now_ns),
            TransportEvent::Key(event) => self.agent.emit_input(EdgeInput::Key(event)),
        }
    }

    fn handle_request(&mut self, now_ns: u64, handle: ReplyHandle, body: &[u8]) {
        match (decode(body), handle.peer) {
            (Some(RelayRequest::Instruct(batch)), NodeId::Planner(planner)) => {
                self.agent.handle_batch(now_ns, planner, batch, Vec::new(), Some(handle));
            }
            (Some(RelayRequest::Notify(notification)), NodeId::Planner(planner)) => {
                self.agent.handle_notification(now_ns, planner, notification, Some(handle));
            }
            (Some(RelayRequest::CircuitRevision), _) => {
                let reply = RelayReply::CircuitRevision(self.network.circuits.get_revision());
                self.agent.transport.send_reply(now_ns, handle, encode(&reply));
            }
            (Some(RelayRequest::ReroutedGrants { term }), NodeId::Planner(_)) => {
                let reply = self.agent.list_rerouted_grants(term);
                self.agent.transport.send_reply(now_ns, handle, encode(&reply));
            }
            (Some(RelayRequest::CheckGrant { term, flow }), NodeId::Planner(planner)) => {
                let reply = self.agent.check_grant(planner, term, flow);
                self.agent.transport.send_reply(now_ns, handle, encode(&reply));
            }
            (Some(RelayRequest::ListDisabledFlows { term }), NodeId::Planner(planner)) => {
                let reply = self.agent.list_disabled_flows(planner, term);
                self.agent.transport.send_reply(now_ns, handle, encode(&reply));
            }
            (Some(RelayRequest::AppliedVersion), NodeId::Planner(_)) => {
                let reply = self.agent.get_applied_version();
                self.agent.transport.send_reply(now_ns, handle, encode(&reply));
            }
            (Some(RelayRequest::FinalWatermark(planner)), NodeId::Planner(_)) => {
                let bytes = self.local_planners.get_final_watermark(planner);
                self.agent.transport.send_reply(
                    now_ns,
                    handle,
                    encode(&RelayReply::FinalWatermark(bytes)),
                );
            }
            (Some(RelayRequest::CheckFrames { name, spec, slack_ns }), NodeId::Planner(_)) => {
                let reply = match self.agent.frames.admit_replacement(name, &spec, slack_ns) {
                    true => RelayReply::Applied,
                    false => RelayReply::Declined(Vec::new()),
                };
                self.agent.transport.send_reply(now_ns, handle, encode(&reply));
            }
            (Some(RelayRequest::CheckPlannerSocket(planner)), NodeId::Planner(_)) => {
                let is_closed = self.local_planners.closed_sockets.contains(&planner);
                let reply = RelayReply::SocketClosed(is_closed);
                self.agent.transport.send_reply(now_ns, handle, encode(&reply));
            }
            (Some(RelayRequest::RereadFlows { sequence }), NodeId::Planner(_)) => {
                self.agent.reread_flows(sequence);
                self.agent.transport.send_reply(now_ns, handle, encode(&RelayReply::Applied));
            }
            (Some(RelayRequest::QueryClients(clients)), NodeId::Planner(_)) => {
                self.agent.outputs.push_back(ControlOutput::ClientQuery { handle, clients });
            }
            (Some(RelayRequest::Management(body)), _) => {
                self.agent.outputs.push_back(ControlOutput::ManagementRequest { handle, body });
            }
            _ => self.agent.transport.count_rejected_datagram(),
        }
    }
}
