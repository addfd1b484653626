//! The sessions and channels shared with one other node.

use flatwire_model::{ControlDatagram, ControlPriority, MAX_DATAGRAM_BYTES, NS_PER_S, NodeId};

use super::channel::Channel;
use super::congestion::WindowLimits;
use super::outbox::{OutgoingMessage, carries_transfers};
use super::route_selector::RouteSelector;
use super::sessions::Sessions;
use super::wire::{Header, MessageKind, compute_nonce, iter_frames};
use super::{Context, ReplyHandle, RequestError, TransportEvent};
use crate::PathEstimate;

const CONFIRMATION_TIMEOUT_NS: u64 = 10 * NS_PER_S;

pub(crate) struct Peer {
    id: NodeId,
    local: NodeId,
    pub sessions: Sessions,
    pub boot_id: Option<u64>,
    pub channels: [Option<Box<Channel>>; ControlPriority::ALL.len()],
    route: RouteSelector,
    /// The argument of [`WindowLimits::new`].
    path: PathEstimate,
    /// This peer's entry in the transport's timer queue.
    pub timer_ns: Option<u64>,
}

impl Peer {
    pub(crate) fn new(id: NodeId, context: &mut Context) -> Self {
        Self {
            id,
            local: context.local,
            sessions: Sessions::new(id, context),
            boot_id: None,
            channels: Default::default(),
            route: RouteSelector::default(),
            path: context.estimate_path(id),
            timer_ns: None,
        }
    }

    fn get_channel(&mut self, priority: ControlPriority) -> &mut Channel {
        self.channels[priority as usize].get_or_insert_with(|| {
            let limits = WindowLimits::new([self.local, self.id], priority, self.path);
            Box::new(Channel::new(limits))
        })
    }

    /// Adapts the windows to the path, which a network version or the link state may have changed.
    pub(crate) fn update_capacity(&mut self, context: &mut Context) {
        let path = context.estimate_path(self.id);
        if std::mem::replace(&mut self.path, path) == path {
            return;
        }
        for (priority, channel) in ControlPriority::ALL.into_iter().zip(&mut self.channels) {
            if let Some(channel) = channel {
                channel.recovery.congestion.limits =
                    WindowLimits::new([self.local, self.id], priority, self.path);
            }
        }
    }

    pub(crate) fn has_packets_in_flight(&self) -> bool {
        self.channels.iter().flatten().any(|channel| channel.recovery.has_packets_in_flight())
    }

    /// Repeats every packet in flight on the cheapest route, which the link state has just changed.
    pub(crate) fn handle_route_failure(&mut self) {
        self.route.select_cheapest();
        self.channels.iter_mut().flatten().for_each(|channel| channel.repeat_packets());
    }

    fn is_between_planners(&self) -> bool {
        matches!((self.local, self.id), (NodeId::Planner(_), NodeId::Planner(_)))
    }

    fn get_handshake_priority(&self) -> ControlPriority {
        if self.is_between_planners() {
            ControlPriority::Consensus
        } else {
            ControlPriority::Restoration
        }
    }

    /// Queues `message`. Returns `false` if it exceeds a size limit.
    pub(crate) fn queue_message(
        &mut self,
        now_ns: u64,
        priority: ControlPriority,
        message: OutgoingMessage,
    ) -> bool {
        let is_transfer = carries_transfers([self.local, self.id], priority);
        self.get_channel(priority).outbox.push(now_ns, message, is_transfer)
    }

    /// Processes a datagram. Returns `None` if it is malformed, replayed or not authentic.
    pub(crate) fn handle_datagram(
        &mut self,
        now_ns: u64,
        mut datagram: ControlDatagram,
        context: &mut Context,
    ) -> Option<()> {
        let (header, body) = postcard::take_from_bytes::<Header>(&datagram.payload).ok()?;
        match header {
            Header::Initiation => {
                self.sessions.handle_initiation(now_ns, body, datagram.route_variant, context)
            }
            Header::Response { key_id } => {
                self.sessions.handle_response(now_ns, key_id, body, context)?;
                self.update_boot_id(context);
                let confirmation = OutgoingMessage::new(
                    MessageKind::Confirmation,
                    Vec::new(),
                    CONFIRMATION_TIMEOUT_NS,
                );
                self.queue_message(now_ns, self.get_handshake_priority(), confirmation);
                Some(())
            }
            Header::Data { key_id, packet_number } => {
                let header_bytes = datagram.payload.len() - body.len();
                let nonce = compute_nonce(datagram.priority, packet_number)?;
                let sealed = &mut datagram.payload[header_bytes..];
                let frames = self.sessions.open_packet(now_ns, key_id, nonce, sealed, context)?;
                self.update_boot_id(context);
                let received_packets = &mut self.get_channel(datagram.priority).received_packets;
                if received_packets.is_duplicate(packet_number) {
                    return None;
                }
                received_packets.insert(packet_number);
                self.route.follow_peer(now_ns, datagram.route_variant);
                self.handle_frames(
                    now_ns,
                    datagram.priority,
                    datagram.route_variant,
                    frames,
                    context,
                )
            }
        }
    }

    /// Resets the channels if the sending session belongs to another boot of the peer than before.
    fn update_boot_id(&mut self, context: &mut Context) {
        let boot_id = self.sessions.get_sending_session().map(|session| session.peer_boot_id);
        if boot_id == self.boot_id {
            return;
        }
        if std::mem::replace(&mut self.boot_id, boot_id).is_some() {
            let mut failed = Vec::new();
            for channel in self.channels.iter_mut().flatten() {
                channel.handle_peer_restart(&mut failed);
            }
            context.fail_requests(failed, RequestError::PeerRestarted);
        }
        context.events.push_back(TransportEvent::Connected { peer: self.id });
    }

    fn handle_frames(
        &mut self,
        now_ns: u64,
        priority: ControlPriority,
        route_variant: u8,
        frames: &[u8],
        context: &mut Context,
    ) -> Option<()> {
        let (peer, peer_boot_id) = (self.id, self.boot_id?);
        let channel = self.get_channel(priority);
        let acknowledged_end = channel.recovery.get_acknowledged_end();
        for frame in iter_frames(frames) {
            let Some((message_id, kind, body)) = channel.handle_frame(now_ns, &frame) else {
                continue;
            };
            context.events.extend(match kind {
                MessageKind::Confirmation => None,
                MessageKind::Notification => Some(TransportEvent::Notification { peer, body }),
                MessageKind::Request => {
                    let handle = ReplyHandle { peer, priority, peer_boot_id, message_id };
                    Some(TransportEvent::Request { handle, body })
                }
                MessageKind::Reply { request_message_id } => {
                    let request = channel.outbox.remove(request_message_id);
                    request.map(|request| TransportEvent::Reply { request, result: Ok(body) })
                }
            });
        }
        context.counters.lost_packet_count +=
            channel.recovery.detect_losses(now_ns, &mut channel.outbox);
        if channel.recovery.get_acknowledged_end() > acknowledged_end {
            self.route.handle_acknowledgement(route_variant);
        }
        Some(())
    }

    /// Builds the next datagram: handshake messages first, then the channels in priority order.
    pub(crate) fn poll_datagram(
        &mut self,
        now_ns: u64,
        context: &mut Context,
    ) -> Option<ControlDatagram> {
        let handshake_priority = self.get_handshake_priority();
        let (priority, route_variant, payload) =
            if let Some((route_variant, payload)) = self.sessions.poll_response() {
                (handshake_priority, route_variant, payload)
            } else if let Some(payload) = self.sessions.poll_initiation(now_ns, context) {
                if self.sessions.timer.get_attempt_count() > 1 {
                    self.route.select_next(now_ns);
                }
                (handshake_priority, self.route.get_variant(now_ns), payload)
            } else {
                let route_variant = self.route.get_variant(now_ns);
                let (priority, payload) = self.poll_data_packet(now_ns, route_variant)?;
                (priority, route_variant, payload)
            };
        Some(ControlDatagram {
            source: context.local,
            destination: self.id,
            priority,
            route_variant,
            payload,
        })
    }

    fn poll_data_packet(
        &mut self,
        now_ns: u64,
        route_variant: u8,
    ) -> Option<(ControlPriority, Vec<u8>)> {
        let session = self.sessions.get_sending_session()?;
        let max_bytes = MAX_DATAGRAM_BYTES - flatwire_crypto::TAG_BYTES;
        ControlPriority::ALL.into_iter().zip(&mut self.channels).find_map(|(priority, channel)| {
            let packet = channel.as_mut()?.poll_packet(
                now_ns,
                session.remote_key_id,
                route_variant,
                max_bytes,
            )?;
            let nonce = compute_nonce(priority, packet.packet_number)?;
            Some((priority, session.seal_packet(nonce, packet)))
        })
    }

    /// Frees the memory of idle channels between two relays, since most of a relay's are idle. Those of a
    /// planner carry a message for each setup.
    pub(crate) fn free_idle_memory(&mut self, local: NodeId) {
        if let (NodeId::Relay(_), NodeId::Relay(_)) = (local, self.id) {
            for channel in self.channels.iter_mut().flatten() {
                channel.outbox.free_idle_memory();
                channel.recovery.free_idle_memory();
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let channels = self.channels.iter().flatten().map(|channel| channel.poll_timeout());
        crate::find_earliest(channels.chain([self.sessions.poll_timeout()]))
    }

    pub(crate) fn handle_timeout(&mut self, now_ns: u64, context: &mut Context) {
        self.sessions.handle_timeout(now_ns, context);
        let route_variant = self.route.get_variant(now_ns);
        let (mut failed, mut is_route_suspect) = (Vec::new(), false);
        for channel in self.channels.iter_mut().flatten() {
            channel.handle_timeout(now_ns, &mut failed);
            let Channel { recovery, outbox, .. } = &mut **channel;
            context.counters.lost_packet_count += recovery.detect_losses(now_ns, outbox);
            is_route_suspect |=
                recovery.detect_timeout(now_ns, outbox) && channel.route_variant == route_variant;
        }
        if is_route_suspect {
            self.route.select_next(now_ns);
        }
        context.fail_requests(failed, RequestError::Timeout);
    }
}
