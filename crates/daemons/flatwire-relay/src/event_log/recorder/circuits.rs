//! The events of the circuits that start at this relay.

use flatwire_management::{CircuitStatus, EARLIER_FLOW_PREFIX};
use flatwire_model::{FlowId, FlowState, Network};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Recorder;
use crate::event_log::entry::{EventKind, EventStream, Fields};

impl Recorder {
    /// Takes the state of the routes of an outgoing circuit.
    pub(crate) fn handle_routes(&mut self, now_ns: u64, flow: FlowId, state: FlowState) {
        if let Some(grant) = self.grants.get(&flow) {
            self.circuits.handle_routes(now_ns, grant, Some(state));
            self.store_circuit_rows();
        }
    }

    pub(crate) fn list_unavailable_circuits(&self, now_ns: u64) -> Vec<CircuitStatus> {
        self.circuits.list_unavailable(now_ns, self.has_stored_failures)
    }

    /// Records each service with a gateway at this relay that has left its flow of the `previous` version.
    pub(super) fn record_service_moves(&self, previous: &Network) {
        let network = &self.network;
        let endpoints = network.endpoints.iter().chain(&previous.endpoints);
        let endpoints = endpoints.filter(|endpoint| endpoint.home_relays.contains(&self.relay));
        let endpoints = FxHashSet::from_iter(endpoints.map(|endpoint| &endpoint.name));
        let is_local = |service: &&flatwire_model::Service| {
            service
                .destinations
                .iter()
                .chain([&service.source])
                .any(|name| endpoints.contains(name))
        };
        let present = network.services.iter().filter(is_local);
        let present = FxHashMap::from_iter(present.map(|service| (&service.name, service)));
        for service in previous.services.iter().filter(is_local) {
            if present.get(&service.name).is_some_and(|next| {
                next.flow == service.flow && next.iter_senders().eq(service.iter_senders())
            }) {
                continue;
            }
            for source in service.iter_senders().filter_map(|name| network.find_endpoint(name)) {
                let request = Some((source, service.name.clone()));
                let detail = format!("{EARLIER_FLOW_PREFIX}{}", service.flow);
                let fields = Fields { request, detail, ..Fields::default() };
                self.push_entry(EventStream::Changes, EventKind::NetworkApplied, fields);
            }
        }
    }

    pub(super) fn store_circuit_rows(&mut self) {
        for (event, fields) in std::mem::take(&mut self.circuits.rows) {
            self.push_entry(EventStream::Circuits, event, fields);
        }
    }
}
