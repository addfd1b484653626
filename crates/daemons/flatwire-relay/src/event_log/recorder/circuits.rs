//! The events of the circuits that start at this relay.

use flatwire_management::CircuitStatus;
use flatwire_model::{FlowId, FlowState};

use super::Recorder;
use crate::event_log::entry::EventStream;

impl Recorder {
    /// Takes the state of the routes of an outgoing circuit.
    pub(crate) fn handle_routes(&mut self, now_ns: u64, flow: FlowId, state: FlowState) {
        if let Some(grant) = self.grants.get(&flow) {
            self.circuits.handle_routes(now_ns, grant, Some(state));
            self.store_circuit_rows();
        }
    }

    pub(crate) fn list_unavailable_circuits(&self, now_ns: u64) -> Vec<CircuitStatus> {
        self.circuits.list_unavailable(now_ns)
    }

    pub(super) fn store_circuit_rows(&mut self) {
        for (event, fields) in std::mem::take(&mut self.circuits.rows) {
            self.push_entry(EventStream::Circuits, event, fields);
        }
    }
}
