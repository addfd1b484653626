//! The methods of [`Transport`] that queue messages.

use flatwire_model::{ControlPriority, MAX_DATAGRAM_BYTES, NS_PER_S, NodeId};

use super::outbox::{OutgoingMessage, carries_transfers};
use super::wire::MessageKind;
use super::{ReplyHandle, RequestError, RequestId, Transport, TransportEvent};

/// A reply that fits a datagram is retransmitted for this long. An acknowledged request is not repeated
/// before its timeout, so a longer timeout would be spent waiting for a reply that has expired.
pub const SHORT_REPLY_LIFETIME_NS: u64 = 20 * NS_PER_S;

/// A long reply is dropped after this time without progress, since it delays the reply to a repeated request.
const LONG_REPLY_TIMEOUT_NS: u64 = 5 * NS_PER_S;

impl Transport {
    /// Queues a request, whose outcome is one [`TransportEvent::Reply`].
    ///
    /// From `Restoration` priority down, and unless both ends are planners, `timeout_ns` limits only the time
    /// beyond the round trip in which neither the request nor its reply makes progress.
    pub fn send_request(
        &mut self,
        now_ns: u64,
        peer: NodeId,
        priority: ControlPriority,
        body: Vec<u8>,
        timeout_ns: u64,
    ) -> RequestId {
        let message = OutgoingMessage::new(MessageKind::Request, body, timeout_ns);
        self.queue_request(now_ns, peer, priority, message)
    }

    /// Like [`Self::send_request`] at `Restoration` priority, ahead of the other messages of that channel.
    pub fn send_urgent_request(
        &mut self,
        now_ns: u64,
        peer: NodeId,
        body: Vec<u8>,
        timeout_ns: u64,
    ) -> RequestId {
        let message = OutgoingMessage::new(MessageKind::Request, body, timeout_ns);
        let message = OutgoingMessage { is_urgent: true, ..message };
        self.queue_request(now_ns, peer, ControlPriority::Restoration, message)
    }

    /// Stops the transmission of `request` to `peer`. Its outcome need not be reported.
    pub(crate) fn cancel_request(&mut self, peer: NodeId, request: RequestId) {
        if let Some((peer, _)) = self.get_peer_mut(peer) {
            for channel in peer.channels.iter_mut().flatten() {
                channel.outbox.remove_request(request);
            }
        }
    }

    fn queue_request(
        &mut self,
        now_ns: u64,
        peer: NodeId,
        priority: ControlPriority,
        message: OutgoingMessage,
    ) -> RequestId {
        let request = RequestId(self.next_request_id);
        self.next_request_id += 1;
        if peer == self.context.local {
            let peer_boot_id = self.context.boot_id;
            let handle = ReplyHandle { peer, priority, peer_boot_id, message_id: request.0 };
            self.context.events.push_back(TransportEvent::Request { handle, body: message.body });
            return request;
        }
        let message = OutgoingMessage { request: Some(request), ..message };
        if let Err(error) = self.queue_message(now_ns, peer, priority, message) {
            self.context.fail_requests([request], error);
        }
        request
    }

    /// Queues the reply to a request. If it cannot be delivered, the requester times out.
    pub fn send_reply(&mut self, now_ns: u64, handle: ReplyHandle, body: Vec<u8>) {
        let ReplyHandle { peer, priority, peer_boot_id, message_id } = handle;
        if peer == self.context.local {
            let reply = TransportEvent::Reply { request: RequestId(message_id), result: Ok(body) };
            self.context.events.push_back(reply);
        } else if self.peers.get(&peer).is_some_and(|peer| peer.boot_id == Some(peer_boot_id)) {
            let timeout_ns = match body.len() {
                ..=MAX_DATAGRAM_BYTES => SHORT_REPLY_LIFETIME_NS,
                _ => LONG_REPLY_TIMEOUT_NS,
            };
            let kind = MessageKind::Reply { request_message_id: message_id };
            let message = OutgoingMessage::new(kind, body, timeout_ns);
            _ = self.queue_message(now_ns, peer, priority, message);
        }
    }

    /// Queues a one-way message, which is retransmitted until acknowledged or `timeout_ns` passes.
    pub fn send_notification(
        &mut self,
        now_ns: u64,
        peer: NodeId,
        priority: ControlPriority,
        body: Vec<u8>,
        timeout_ns: u64,
    ) {
        if peer == self.context.local {
            return self.context.events.push_back(TransportEvent::Notification { peer, body });
        }
        let message = OutgoingMessage::new(MessageKind::Notification, body, timeout_ns);
        _ = self.queue_message(now_ns, peer, priority, message);
    }

    fn queue_message(
        &mut self,
        now_ns: u64,
        peer: NodeId,
        priority: ControlPriority,
        message: OutgoingMessage,
    ) -> Result<(), RequestError> {
        let is_transfer = carries_transfers([self.context.local, peer], priority);
        let (peer, context) = self.get_peer_mut(peer).ok_or(RequestError::UnknownPeer)?;
        if is_transfer {
            peer.update_capacity(context);
        }
        peer.sessions.connect(now_ns);
        // Records of the highest priority carry only flood packets.
        let priority = priority.max(ControlPriority::Receipt);
        peer.queue_message(now_ns, priority, message).then_some(()).ok_or(RequestError::QueueFull)
    }
}
