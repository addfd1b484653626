//! The client library's logic for one or two home relays.
#![allow(unused, clippy::todo)]

mod event;

use bytes::Bytes;
pub use event::*;
use flatwire_model::{FlowId, FlowSpec, FlowState};

use crate::api::{Rejection, RelayEvent, RequestId};

/// One start of an application. After a batch of inputs, drain `poll_output` and `poll_event`.
pub struct EndpointCore {}

impl EndpointCore {
    /// Creates a core whose homes are still connecting. `seed` must differ on each start.
    pub fn new(now_ns: u64, config: EndpointConfig, seed: [u8; 32]) -> Self {
        todo!()
    }
    /// Reports a new stream to a home relay.
    pub fn handle_connected(&mut self, now_ns: u64, home_index: usize) {
        todo!()
    }
    /// Reports that the stream to a home relay ended, or that an attempt to connect failed.
    pub fn handle_disconnected(&mut self, now_ns: u64, home_index: usize) {
        todo!()
    }
    /// Processes an event. `now_ns` must be read after the event was received.
    pub fn handle_relay_event(&mut self, now_ns: u64, home_index: usize, event: RelayEvent) {
        todo!()
    }
    /// Opens a flow, idempotently, and starts a sender session on it.
    pub fn open_flow(&mut self, now_ns: u64, name: String, spec: FlowSpec<String>) -> RequestId {
        todo!()
    }
    /// Opens a flow without starting a sender session, so a running sender is not fenced.
    pub fn reserve_flow(&mut self, now_ns: u64, name: String, spec: FlowSpec<String>) -> RequestId {
        todo!()
    }
    /// Starts a sender session on a flow that is already open. Needs no planner.
    pub fn attach_flow(&mut self, now_ns: u64, name: String) -> RequestId {
        todo!()
    }
    /// Ends the sender session. The flow stays open, and outstanding messages get their outcomes.
    pub fn release_flow(&mut self, now_ns: u64, flow: FlowId) {
        todo!()
    }
    /// Closes a flow and frees its reservation.
    pub fn close_flow(&mut self, now_ns: u64, name: String) -> RequestId {
        todo!()
    }
    /// Lists the endpoint's outgoing flows.
    pub fn list_flows(&mut self, now_ns: u64) -> RequestId {
        todo!()
    }
    /// Sends a message whose age is zero at `now_ns`, and returns its sequence number. No event follows an error.
    pub fn send(&mut self, now_ns: u64, flow: FlowId, payload: Bytes) -> Result<u64, Rejection> {
        todo!()
    }
    /// Returns the earliest time at which the flow's traffic contract allows another message.
    pub fn get_next_send_ns(&self, flow: FlowId) -> Option<u64> {
        todo!()
    }
    /// Returns the state of a flow that this core sends on.
    pub fn get_flow_state(&self, flow: FlowId) -> Option<FlowState> {
        todo!()
    }
    /// Returns whether `take_delivery` may return a message.
    pub fn has_delivery(&self) -> bool {
        todo!()
    }
    /// Checks the next message's age and acknowledges it. Call it only when the application takes the message.
    pub fn take_delivery(&mut self, now_ns: u64) -> Option<Delivery> {
        todo!()
    }
    pub fn handle_timeout(&mut self, now_ns: u64) {
        todo!()
    }
    pub fn poll_timeout(&self) -> Option<u64> {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<EndpointOutput> {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<EndpointEvent> {
        todo!()
    }
}
