//! Reliable, authenticated messages between nodes, over unreliable control datagrams.
#![allow(unused)]

mod event;

use std::sync::Arc;

use flatwire_model::{ControlDatagram, ControlPriority, Network, NodeId};

pub use event::*;

/// Largest body of a request, reply or notification.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// One node's sessions. After any input, drain `poll_event` and `poll_datagram`.
pub struct Transport {}

impl Transport {
    /// Creates the transport of `local`. `seed` must differ on each boot.
    pub fn new(
        local: NodeId,
        network: Arc<Network>,
        private_key: impl Sized, // flatwire_crypto::PrivateKey
        seed: [u8; 32],
    ) -> Self {
        todo!()
    }
    /// Queues a request, whose outcome is one [`TransportEvent::Reply`].
    pub fn send_request(
        &mut self,
        now_ns: u64,
        peer: NodeId,
        priority: ControlPriority,
        body: Vec<u8>,
        timeout_ns: u64,
    ) -> RequestId {
        todo!()
    }
    /// Queues the reply to a request.
    pub fn send_reply(&mut self, now_ns: u64, handle: ReplyHandle, body: Vec<u8>) {
        todo!()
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
        todo!()
    }
    /// Starts a handshake unless a session exists. Sending does so implicitly.
    pub fn connect(&mut self, now_ns: u64, peer: NodeId) {
        todo!()
    }
    pub fn handle_datagram(&mut self, now_ns: u64, datagram: ControlDatagram) {
        todo!()
    }
    pub fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        todo!()
    }
    pub fn handle_timeout(&mut self, now_ns: u64) {
        todo!()
    }
    pub fn poll_timeout(&self) -> Option<u64> {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        todo!()
    }
    /// Builds the next datagram. Messages queued since the last call share datagrams.
    pub fn poll_datagram(&mut self, now_ns: u64) -> Option<ControlDatagram> {
        todo!()
    }
}
