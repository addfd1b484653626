//! Standing circuits on the ring.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, find_placement};
use flatwire_client::FlowOptions;
use flatwire_model::{Circuit, FlowSpec};

use super::create_network;

/// Returns a circuit that `source` attaches to with `options`.
pub(crate) fn create_circuit(name: &str, source: &str, options: FlowOptions) -> Circuit {
    let network = Arc::new(create_network());
    let requested = options.into_spec(source).unwrap();
    let find_endpoint = |name: &String| network.find_endpoint(name).unwrap();
    let spec = FlowSpec {
        source: find_endpoint(&requested.source),
        destinations: requested.destinations.iter().map(find_endpoint).collect(),
        class: requested.class,
        deadline_ns: requested.deadline_ns,
        max_message_bytes: requested.max_message_bytes,
        burst_messages: requested.burst_messages,
        message_interval_ns: requested.message_interval_ns,
        protection: requested.protection,
    };
    let placement = find_placement(&Ledger::new(network), &Outages::default(), &spec).unwrap();
    let (bound_ns, legs) = (placement.bound_ns, placement.legs);
    Circuit { name: name.into(), spec, bound_ns, legs, replacements: Vec::new() }
}
