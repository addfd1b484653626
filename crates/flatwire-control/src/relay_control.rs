//! The control layer of one relay.
#![allow(unused)]

use std::sync::Arc;

use flatwire_model::{ControlDatagram, ControlPriority, Network, PlannerId, PortIndex, RelayId};

use crate::messages::{Operation, OperationToken, PlannerRequest};
use crate::{ControlOutput, ControlStatus, ReplyHandle, RequestId};

/// Transport, router and planner agent. After a batch of inputs, drain `poll_output`.
pub struct RelayControl {}

impl RelayControl {
    /// `seed` must differ on each boot. All local links start out of service.
    pub fn new(
        now_ns: u64,
        relay: RelayId,
        network: Arc<Network>,
        private_key: impl Sized, // flatwire_crypto::PrivateKey
        seed: [u8; 32],
    ) -> Self {
        todo!()
    }
    /// Takes the fields of an `InboundRecord::Control`.
    pub fn handle_record(
        &mut self,
        now_ns: u64,
        port: PortIndex,
        priority: ControlPriority,
        body: &[u8],
    ) {
        todo!()
    }
    pub fn handle_link_state(&mut self, now_ns: u64, port: PortIndex, is_in_service: bool) {
        todo!()
    }
    pub fn handle_planner_datagram(&mut self, now_ns: u64, datagram: ControlDatagram) {
        todo!()
    }
    pub fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        todo!()
    }
    /// Reports that a key for `peer` is missing or did not open a message. Starts a handshake, at a limited rate.
    pub fn handle_missing_key(&mut self, now_ns: u64, peer: RelayId) {
        todo!()
    }
    /// Forwards `operation` to the leader, with retries. `token` must be unique within this boot.
    pub fn submit_operation(&mut self, now_ns: u64, token: OperationToken, operation: Operation) {
        todo!()
    }
    /// Sends `body` reliably, unordered, at receipt priority, for up to 2 s. `peer` may be this relay.
    pub fn send_to_relay(&mut self, now_ns: u64, peer: RelayId, body: Vec<u8>) {
        todo!()
    }
    /// Sends a status or operator request once, to `planner` or else to the presumed leader.
    pub fn send_planner_request(
        &mut self,
        now_ns: u64,
        planner: Option<PlannerId>,
        request: &PlannerRequest,
        timeout_ns: u64,
    ) -> RequestId {
        todo!()
    }
    /// Sends an opaque request to any relay, this one included, at the lowest priority.
    pub fn send_management_request(
        &mut self,
        now_ns: u64,
        peer: RelayId,
        body: Vec<u8>,
        timeout_ns: u64,
    ) -> RequestId {
        todo!()
    }
    pub fn send_management_reply(&mut self, now_ns: u64, handle: ReplyHandle, body: Vec<u8>) {
        todo!()
    }
    pub fn get_status(&self) -> ControlStatus {
        todo!()
    }
    pub fn handle_timeout(&mut self, now_ns: u64) {
        todo!()
    }
    pub fn poll_timeout(&self) -> Option<u64> {
        todo!()
    }
    pub fn poll_output(&mut self, now_ns: u64) -> Option<ControlOutput> {
        todo!()
    }
}
