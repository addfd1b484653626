//! The circuits of a signed network: their identifiers, their checks and their transfer.

use flatwire_config::{KeyKind, SecretKey, SignedNetwork, UpdateError};
use flatwire_model::{
    BudgetIndex, Circuit, CircuitTable, DirectedLinkId, EndpointId, FlowClass, FlowSpec, Hop, Leg,
    Link, Network, Path, Protection, RelayId, Route, Site,
};

fn create_circuit(index: usize) -> Circuit {
    let hops = vec![Hop { direction: DirectedLinkId(0), budget: BudgetIndex(8) }];
    let route = Route {
        ingress: RelayId(0),
        egress: RelayId(1),
        paths: vec![Path { hops, spacing_ns: 0 }],
    };
    let spec = FlowSpec {
        source: EndpointId(0),
        destinations: vec![EndpointId(1)],
        class: FlowClass::Trip,
        deadline_ns: 40_000_000,
        max_message_bytes: 96,
        burst_messages: 1,
        message_interval_ns: 100_000_000,
        protection: Protection::None,
    };
    let legs = vec![Leg { destination: EndpointId(1), routes: vec![route] }];
    Circuit {
        name: format!("trip-{index}"),
        spec,
        bound_ns: 40_000_000,
        legs,
        replacements: Vec::new(),
    }
}

fn create_network(key: &SecretKey, circuit_count: usize) -> Network {
    let mut network = Network::default();
    network.authority_keys.push(key.to_public_key());
    let site = Site { name: "site".into(), is_control_center: false, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    let relays = ["a", "b"].map(|name| {
        let relay = network.add_relay(name, site).unwrap();
        network.add_endpoint(name, &[relay]).unwrap();
        relay
    });
    network.add_link(Link::new(relays, 1_000_000, 10_000_000)).unwrap();
    network.circuits.set_circuits((0..circuit_count).map(create_circuit));
    network
}

fn change_circuits(network: &Network, change: impl FnOnce(&mut Vec<Circuit>)) -> Network {
    let (mut next, mut circuits) = (network.clone(), network.circuits.iter_circuits().collect());
    change(&mut circuits);
    next.circuits.set_circuits(circuits);
    next.version += 1;
    next
}

#[test]
fn circuit_keeps_its_identifier_until_its_contract_changes() {
    let first = create_network(&SecretKey::generate(KeyKind::Authority), 4);
    assert_eq!(change_circuits(&first, |circuits| circuits.reverse()).circuits, first.circuits);
    let second = change_circuits(&first, |circuits| {
        circuits[1].legs[0].routes[0].paths[0].hops[0].budget = BudgetIndex(9);
        circuits[2].spec.burst_messages = 2;
        circuits.pop();
    });
    let third = change_circuits(&second, |circuits| circuits.push(create_circuit(3)));
    let first_flow = first.circuits.get_entries()[0].flow;
    let entries = third.circuits.get_entries().iter();
    let entries: Vec<_> =
        entries.map(|entry| (entry.flow.0 - first_flow.0, entry.revision)).collect();
    assert_eq!(entries, [(0, 1), (1, 2), (4, 2), (5, 3)]);
    assert!(first_flow.is_circuit() && third.circuits.is_successor_of(&first.circuits));
}

#[test]
fn version_that_continues_from_other_circuits_is_no_successor() {
    let key = SecretKey::generate(KeyKind::Authority);
    let first = create_network(&key, 1);
    let [committed, refused] = [7, 8]
        .map(|index| change_circuits(&first, |circuits| circuits.push(create_circuit(index))));
    for next in [
        change_circuits(&refused, |_| {}),
        change_circuits(&refused, |circuits| drop(circuits.remove(0))),
    ] {
        let result = SignedNetwork::sign(&next, &key).unwrap().check_successor(&committed);
        assert_eq!(result, Err(UpdateError::ChangedIdentifiers("circuits")));
    }
}

#[test]
fn malformed_circuit_cannot_be_signed() {
    let key = SecretKey::generate(KeyKind::Authority);
    let changes: [fn(&mut Vec<Circuit>); 5] = [
        |circuits| circuits[0].legs[0].routes[0].egress = RelayId(0),
        |circuits| circuits[0].legs[0].routes[0].paths[0].hops[0].direction = DirectedLinkId(2),
        |circuits| circuits[0].spec.source = EndpointId(2),
        |circuits| circuits[0].legs.clear(),
        |circuits| circuits.push(create_circuit(0)),
    ];
    for change in changes {
        let error = SignedNetwork::sign(&change_circuits(&create_network(&key, 1), change), &key)
            .unwrap_err();
        assert!(error.to_string().contains("\"trip-0\""), "{error}");
    }
}

#[test]
fn transfer_grows_with_the_change_and_is_verified_whole() {
    let key = SecretKey::generate(KeyKind::Authority);
    let first = create_network(&key, 2_000);
    let second = change_circuits(&first, |circuits| circuits[500] = create_circuit(2_000));
    let third = change_circuits(&second, |circuits| circuits[7].spec.burst_messages = 2);
    let signed = SignedNetwork::sign(&third, &key).unwrap();
    assert!(signed.to_bytes().len() > 80_000);
    for known in [&first, &second, &third] {
        let changes = signed.to_changes_from(&known.circuits);
        assert!(changes.len() < 1_000, "{} bytes", changes.len());
        assert_eq!(
            **SignedNetwork::from_changes(&changes, &known.circuits).unwrap().get_network(),
            third
        );
        let incomplete = SignedNetwork::from_changes(&changes, &CircuitTable::default());
        assert_eq!(incomplete.unwrap_err(), UpdateError::BadSignature);
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    signed.write(file.path()).unwrap();
    assert_eq!(**SignedNetwork::read(file.path()).unwrap().get_network(), third);
}
