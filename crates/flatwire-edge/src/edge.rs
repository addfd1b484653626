//! The composition of client connections, ingress and egress.
#![allow(unused, clippy::todo)]

use std::sync::Arc;

use flatwire_control::EdgeInput;
use flatwire_flow::api::ClientRequest;
use flatwire_model::{Network, RelayId};

use crate::{ConnectionId, EdgeOutput, EdgeStatus};

/// The ingress and egress of one relay. After a batch of inputs, drain `poll_output`.
pub struct Edge {}

impl Edge {
    pub fn new(now_ns: u64, relay: RelayId, network: Arc<Network>) -> Self {
        let _ = crate::describe::resolve_spec;
        todo!()
    }
    /// A connection starts with its `Attach` request, which the driver authorizes first.
    pub fn handle_request(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        request: ClientRequest,
    ) {
        todo!()
    }
    pub fn handle_disconnect(&mut self, now_ns: u64, connection: ConnectionId) {
        todo!()
    }
    /// Takes the fields of an `InboundRecord::Guaranteed`.
    pub fn handle_record(&mut self, now_ns: u64, origin_ns: u64, body: &[u8]) {
        todo!()
    }
    pub fn handle_control(&mut self, now_ns: u64, input: EdgeInput) {
        todo!()
    }
    pub fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        todo!()
    }
    pub fn get_status(&self) -> EdgeStatus {
        todo!()
    }
    pub fn handle_timeout(&mut self, now_ns: u64) {
        todo!()
    }
    pub fn poll_timeout(&self) -> Option<u64> {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<EdgeOutput> {
        todo!()
    }
}
