//! The methods of [`Transport`] that queue messages.

use flatwire_model::{ControlPriority, MAX_DATAGRAM_BYTES, NS_PER_MS, NS_PER_S, NodeId};

use super::outbox::OutgoingMessage;
use super::wire::MessageKind;
use super::{ReplyHandle, RequestError, RequestId, Transport, TransportEvent};

/// A reply that fits a datagram is retransmitted for this long. An acknowledged request is not repeated
/// before its timeout, so a longer timeout would be spent waiting for a reply that has expired.
pub const SHORT_REPLY_LIFETIME_NS: u64 = 20 * NS_PER_S;

/// A long reply has 5 s plus its transfer time at 10 kB/s, since it delays the reply to a repeated request.
fn compute_reply_lifetime_ns(body_bytes: usize) -> u64 {
    match body_bytes {
        ..=MAX_DATAGRAM_BYTES => SHORT_REPLY_LIFETIME_NS,
        _ => (5_000 + body_bytes as u64 / 10) * NS_PER_MS,
    }
}

impl Transport {
    /// Queues a request, whose outcome is one [`TransportEvent::Reply`].
    pub fn send_request(
        &mut self,
        now_ns: u64,
        peer: NodeId,
        priority: ControlPriority,
        body: Vec<u8>,
        timeout_ns: u64,
    ) -> RequestId {
        let request = RequestId(self.next_request_id);
        self.next_request_id += 1;
        if peer == self.context.local {
            let peer_boot_id = self.context.boot_id;
            let handle = ReplyHandle { peer, priority, peer_boot_id, message_id: request.0 };
            self.context.events.push_back(TransportEvent::Request { handle, body });
            return request;
        }
        let deadline_ns = now_ns.saturating_add(timeout_ns);
        let message = OutgoingMessage {
            kind: MessageKind::Request,
            body,
            deadline_ns,
            request: Some(request),
        };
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
            let deadline_ns = now_ns + compute_reply_lifetime_ns(body.len());
            let kind = MessageKind::Reply { request_message_id: message_id };
            let message = OutgoingMessage { kind, body, deadline_ns, request: None };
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
        let deadline_ns = now_ns.saturating_add(timeout_ns);
        let message =
            OutgoingMessage { kind: MessageKind::Notification, body, deadline_ns, request: None };
        _ = self.queue_message(now_ns, peer, priority, message);
    }

    fn queue_message(
        &mut self,
        now_ns: u64,
        peer: NodeId,
        priority: ControlPriority,
        message: OutgoingMessage,
    ) -> Result<(), RequestError> {
        let (peer, _) = self.get_peer_mut(peer).ok_or(RequestError::UnknownPeer)?;
        peer.sessions.connect(now_ns);
        // Records of the highest priority carry only flood packets.
        let priority = priority.max(ControlPriority::Receipt);
        peer.queue_message(priority, message).then_some(()).ok_or(RequestError::QueueFull)
    }
}
