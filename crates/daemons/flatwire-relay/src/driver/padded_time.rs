//! How long a relay pads its ticks. That follows the signed network alone, so it shows no load.

use flatwire_model::{EndpointId, NS_PER_S, NS_PER_US, Network, Protocol, RelayId};

/// The work of a tick with one message, on a small virtual machine.
pub(super) const MIN_PADDED_NS: u64 = 60 * NS_PER_US;
/// Holds the mean work of 1,500 messages and 375 setups a second, also on online flows
/// (`journal/tick-cost.md`).
const BASE_PADDED_NS: u64 = 100 * NS_PER_US;
/// For each message a second of the circuits' peak rates, so that few ticks of a storm overrun.
const MESSAGE_RATE_NS: u64 = 25;
/// Further messages of a tick find warm caches, and add little.
const MAX_CIRCUIT_NS: u64 = 100 * NS_PER_US;
/// For a planner's datagrams.
const PLANNER_NS: u64 = 100 * NS_PER_US;
/// For the bulk packets of IP services, which get only the time that is left (`journal/bulk-traffic.md`).
const IP_SERVICE_NS: u64 = 100 * NS_PER_US;

/// Returns the padded time in each millisecond.
pub(super) fn estimate_padded_ns(network: &Network, relay: RelayId) -> u64 {
    let is_homed =
        |endpoint: &EndpointId| network.get_endpoint(*endpoint).home_relays.contains(&relay);
    let entries = network.circuits.get_entries().iter();
    let local_entries = entries
        .filter(|entry| is_homed(&entry.source) || entry.get_destinations().iter().any(is_homed));
    let rates = local_entries
        .map(|entry| NS_PER_S.div_ceil(entry.to_circuit().spec.message_interval_ns.max(1)));
    let has_planner = network.planners.iter().any(|planner| planner.relay == relay);
    let circuit_ns = (rates.sum::<u64>() * MESSAGE_RATE_NS).min(MAX_CIRCUIT_NS);
    let ip_services =
        network.services.iter().filter(|service| service.transport.get_protocol() == Protocol::Ip);
    let mut gateways = ip_services.flat_map(|service| service.iter_senders());
    let has_ip_service =
        gateways.any(|name| network.find_endpoint(name).as_ref().is_some_and(is_homed));
    BASE_PADDED_NS
        + circuit_ns
        + u64::from(has_planner) * PLANNER_NS
        + u64::from(has_ip_service) * IP_SERVICE_NS
}

#[cfg(test)]
mod tests {
    use flatwire_model::{
        Circuit, FlowClass, FlowSpec, Profile, Protection, Service, Site, Transport,
    };

    use super::*;

    #[test]
    fn padded_time_grows_with_the_local_circuits_a_planner_and_an_ip_service_up_to_its_limit() {
        let mut network = Network::default();
        let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
        let site = network.add_site(site).unwrap();
        let relays = ["a", "b", "c"].map(|name| network.add_relay(name, site).unwrap());
        let [source, destination] = [0, 1]
            .map(|index| network.add_endpoint(&format!("e{index}"), &[relays[index]]).unwrap());
        network.add_planner("planner", relays[1]).unwrap();
        let spec = FlowSpec {
            source,
            destinations: vec![destination],
            class: FlowClass::Alarm,
            deadline_ns: NS_PER_S,
            max_message_bytes: 1,
            burst_messages: 1,
            message_interval_ns: NS_PER_S / 100,
            protection: Protection::None,
        };
        for (circuit_count, expected_us) in
            [(0, [100, 200, 100]), (10, [125, 225, 100]), (500, [200, 300, 100])]
        {
            network.circuits.set_circuits((0..circuit_count).map(|index| Circuit {
                name: format!("circuit{index}"),
                spec: spec.clone(),
                bound_ns: NS_PER_S,
                legs: Vec::new(),
                replacements: Vec::new(),
            }));
            assert_eq!(
                relays.map(|relay| estimate_padded_ns(&network, relay) / NS_PER_US),
                expected_us
            );
        }
        network.services.push(Service {
            name: "lan".into(),
            source: "e0".into(),
            destinations: vec!["e1".into()],
            flow: "lan".into(),
            profile: Profile::Ip,
            contract: Profile::Ip.to_contract(Protocol::Ip),
            transport: Transport::Ip {
                source_prefixes: Vec::new(),
                destination_prefixes: Vec::new(),
            },
        });
        assert_eq!(
            relays.map(|relay| estimate_padded_ns(&network, relay) / NS_PER_US),
            [300, 400, 100]
        );
    }
}
