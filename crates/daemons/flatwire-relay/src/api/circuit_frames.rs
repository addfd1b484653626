//! The booking of standing circuits in the frames of one paced attachment.

use std::collections::BTreeSet;

use flatwire_model::{Circuit, EndpointId, FlowId, FrameDirections, FrameLoad, Network};

/// The circuits that an attachment carries within their windows.
#[derive(Default)]
pub(super) struct CircuitBooking {
    pub load: FrameLoad,
    /// The circuits that do not fit. They get what the others leave.
    pub unbooked_flows: BTreeSet<FlowId>,
}

fn iter_circuits(
    network: &Network,
    endpoints: &BTreeSet<EndpointId>,
) -> impl Iterator<Item = (FlowId, Circuit)> {
    let entries = network.circuits.get_entries().iter().filter(|entry| {
        entry.get_destinations().iter().chain([&entry.source]).any(|id| endpoints.contains(id))
    });
    entries.map(|entry| (entry.flow, entry.to_circuit()))
}

/// Sums the circuits that start or end at `endpoints`.
pub(super) fn sum_circuit_load(network: &Network, endpoints: &BTreeSet<EndpointId>) -> FrameLoad {
    let mut load = FrameLoad::default();
    for (_, Circuit { name, spec, .. }) in iter_circuits(network, endpoints) {
        load.add_flow(&name, &spec, (&spec).into(), |id| endpoints.contains(id));
    }
    load
}

/// Books as many circuits of `endpoints` as fit `bytes_per_ms`, by class and then by age. `total_load` is that of all.
pub(super) fn book_circuits(
    network: &Network,
    endpoints: &BTreeSet<EndpointId>,
    total_load: &FrameLoad,
    bytes_per_ms: FrameDirections<u64>,
) -> CircuitBooking {
    let mut booking = CircuitBooking::default();
    if !total_load.compute_bytes_per_ms().exceeds_limit(bytes_per_ms) {
        return CircuitBooking { load: total_load.clone(), ..booking };
    }
    let mut circuits = Vec::from_iter(iter_circuits(network, endpoints));
    circuits.sort_by_key(|(_, circuit)| circuit.spec.class);
    let is_served = |id: &EndpointId| endpoints.contains(id);
    for (flow, Circuit { name, spec, .. }) in circuits {
        booking.load.add_flow(&name, &spec, (&spec).into(), is_served);
        if booking.load.compute_bytes_per_ms().exceeds_limit(bytes_per_ms) {
            booking.load.subtract_flow(&name, &spec, (&spec).into(), is_served);
            booking.unbooked_flows.insert(flow);
        }
    }
    booking
}

#[cfg(test)]
mod tests {
    use flatwire_model::{FlowClass, FlowSpec, NS_PER_MS, NS_PER_S, Protection};

    use super::*;

    #[test]
    fn circuit_that_does_not_fit_takes_no_capacity_from_a_later_trip() {
        let create_circuit = |(class, burst_messages): (FlowClass, u32)| {
            let spec = FlowSpec {
                source: EndpointId(0),
                destinations: vec![EndpointId(1)],
                class,
                deadline_ns: 20 * NS_PER_MS,
                max_message_bytes: 44,
                burst_messages,
                message_interval_ns: NS_PER_S,
                protection: Protection::None,
            };
            let (name, (legs, replacements)) = (burst_messages.to_string(), Default::default());
            Circuit { name, bound_ns: spec.deadline_ns, spec, legs, replacements }
        };
        let (mut network, endpoints) = (Network::default(), [EndpointId(1)].into());
        let rows = [(FlowClass::Alarm, 80), (FlowClass::Alarm, 30), (FlowClass::Trip, 50)];
        network.circuits.set_circuits(rows.map(create_circuit));
        let load = sum_circuit_load(&network, &endpoints);
        for (to_proxy, expected_rate, unbooked_count) in [(2_000, 1_600, 0), (1_000, 800, 1)] {
            let limit = FrameDirections { to_relay: 1_000, to_proxy };
            let booking = book_circuits(&network, &endpoints, &load, limit);
            assert_eq!(booking.load.compute_bytes_per_ms().to_proxy / 10, expected_rate / 10);
            let expected = network.circuits.get_entries()[..unbooked_count].iter();
            assert_eq!(booking.unbooked_flows, expected.map(|entry| entry.flow).collect());
        }
    }
}
