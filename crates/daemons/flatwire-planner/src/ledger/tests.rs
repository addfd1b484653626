//! Replays of one release's log by another. A network with less supply or a narrower policy stands
//! for a release with stricter rules.

use flatwire_admission::{Outages, Purpose, find_placement};
use flatwire_model::{FlowChange, FlowPut, Link, NS_PER_MS, Policy, Protection, Schedule, Site};

use super::*;

fn create_network(cells_per_slot: u16, policy: Policy) -> Arc<Network> {
    let mut network = Network::default();
    network.policy = policy;
    let site = Site { name: "site".into(), is_control_center: false, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    let relays = ["a", "b"].map(|name| network.add_relay(name, site).unwrap());
    let schedules = [Schedule { cells_per_slot, ..Schedule::default() }; 2];
    network.add_link(Link { schedules, ..Link::new(relays, NS_PER_MS, 1_000_000_000) }).unwrap();
    network.add_endpoint("source", &relays[..1]).unwrap();
    network.add_endpoint("destination", &relays[1..]).unwrap();
    Arc::new(network)
}

fn create_spec() -> FlowSpec {
    FlowSpec {
        source: EndpointId(0),
        destinations: vec![EndpointId(1)],
        class: FlowClass::Trip,
        deadline_ns: 40 * NS_PER_MS,
        max_message_bytes: 200,
        burst_messages: 1,
        message_interval_ns: 10 * NS_PER_MS,
        protection: Protection::None,
    }
}

/// Returns the bookings that fill a link of 4 cells per slot, and their activations.
fn create_log() -> [Batch; 2] {
    let (mut links, spec) = (Ledger::new(create_network(4, Policy::allow_all())), create_spec());
    let [mut bookings, mut activations] = [Batch::default(), Batch::default()];
    while let Ok(placement) = find_placement(&links, &Outages::default(), &spec) {
        let flow = FlowId(bookings.commands.len() as u64 + 1);
        let grant = placement.into_grant(flow, flow.to_string(), spec.clone());
        links.book_routes(&spec, grant.iter_routes(), Purpose::Setup).unwrap();
        bookings.commands.push(Command::Book(Arc::new(grant)));
        activations.commands.push(Command::Activate(flow));
    }
    [bookings, activations]
}

#[test]
fn stricter_admission_test_keeps_committed_flows_and_admits_no_more() {
    let mut state = LedgerState::new(create_network(1, Policy::allow_all()));
    let log = create_log();
    let flow_count = log[0].commands.len();
    for batch in log {
        state.apply_batch(Arc::new(batch), 0);
    }
    let mut legs = state.get_flow(FlowId(1)).unwrap().grant.legs.clone();
    legs[0].routes[0].paths[0].hops[0].budget.0 -= 1;
    let commands = vec![Command::Reroute { flow: FlowId(1), version: 1, legs }];
    state.apply_batch(Arc::new(Batch { commands, ..Batch::default() }), 0);

    let state = LedgerState::from_image(state.to_image()).unwrap();
    assert_eq!(state.count_open_flows(), flow_count);
    let (links, grant) = (state.get_links(), &state.get_flow(FlowId(1)).unwrap().grant);
    assert_eq!(grant.version, 2);
    assert!(links.check_supply(grant.iter_routes()).is_err());
    assert!(links.compute_hold_ns(&grant.spec, grant.iter_routes()) > grant.spec.deadline_ns);
    assert!(find_placement(links, &Outages::default(), &create_spec()).is_err());
    assert!(links.with_network(state.get_network().clone()).is_ok());
}

#[test]
fn revision_survives_a_snapshot_and_its_expiry_and_never_decreases() {
    let key = (EndpointId(0), "a".to_owned());
    let put = FlowPut {
        name: key.1.clone(),
        change: FlowChange::Close(None),
        expected: Default::default(),
        request_id: None,
        is_sole_home: false,
    };
    let mut state = LedgerState::new(create_network(1, Policy::allow_all()));
    let touches = [7, 3].map(|revision| Command::TouchName { key: key.clone(), revision });
    for (clock_ms, commands) in [(0, touches.into()), (1 << 40, Vec::new())] {
        state.apply_batch(Arc::new(Batch { clock_ms, commands, ..Batch::default() }), 0);
        state = LedgerState::from_image(state.to_image()).unwrap();
        assert_eq!((state.read_name(&key, &put, 0).revision, state.get_last_revision(0)), (7, 7));
    }
    assert!(state.to_image().names.writes.is_empty());
}

/// A scan of `flows` would also return the flow that is removed from the index.
#[test]
fn listing_reads_the_source_index_from_its_cursor() {
    let mut state = LedgerState::new(create_network(4, Policy::allow_all()));
    for batch in create_log() {
        state.apply_batch(Arc::new(batch), 0);
    }
    let commands = vec![Command::Close { flow: FlowId(2), close_id: None }];
    state.apply_batch(Arc::new(Batch { commands, ..Batch::default() }), 0);
    let restored = LedgerState::from_image(state.to_image()).unwrap();
    let list_first_ids = |state: &LedgerState, source, after: Option<u64>| {
        let records = state.iter_source_flows(EndpointId(source), after.map(FlowId));
        Vec::from_iter(records.take(2).map(|record| record.grant.flow.0))
    };
    for mut state in [state, restored] {
        assert_eq!(list_first_ids(&state, 0, None), [1, 3]);
        assert_eq!(list_first_ids(&state, 0, Some(3)), [4, 5]);
        assert!(list_first_ids(&state, 0, Some(u64::MAX)).is_empty());
        assert!(list_first_ids(&state, 1, None).is_empty());
        assert_eq!(state.iter_flows_after(Some(FlowId(3))).next().unwrap().grant.flow, FlowId(4));
        state.source_flows.remove(&(EndpointId(0), FlowId(3)));
        assert_eq!(list_first_ids(&state, 0, None), [1, 4]);
    }
}

#[test]
fn summary_shows_a_difference_in_routes_alone_and_survives_a_snapshot() {
    let summaries = [0, 1].map(|budget_change| {
        let mut state = LedgerState::new(create_network(4, Policy::allow_all()));
        for batch in create_log() {
            state.apply_batch(Arc::new(batch), 0);
        }
        let mut commands = vec![Command::Close { flow: FlowId(3), close_id: None }];
        for flow in [1, 2].map(FlowId) {
            let mut legs = state.get_flow(flow).unwrap().grant.legs.clone();
            legs[0].routes[0].paths[0].hops[0].budget.0 -= budget_change;
            commands.push(Command::Reroute { flow, version: 1, legs });
        }
        state.apply_batch(Arc::new(Batch { commands, ..Batch::default() }), 0);
        let restored = LedgerState::from_image(state.to_image()).unwrap();
        assert_eq!(restored.to_summary(), state.to_summary());
        state.to_summary()
    });
    assert_ne!(summaries[0], summaries[1]);
}

#[test]
fn reroute_keeps_the_old_egress_unless_an_earlier_format_stored_it() {
    let mut network = Network::clone(&create_network(4, Policy::allow_all()));
    let (flow, ingress, old_egress) = (FlowId(1), RelayId(0), RelayId(1));
    let new_egress = network.add_relay("c", network.get_relay(ingress).site).unwrap();
    network.add_link(Link::new([ingress, new_egress], NS_PER_MS, 1_000_000_000)).unwrap();
    let destinations = vec![network.add_endpoint("dual", &[old_egress, new_egress]).unwrap()];
    let (network, spec) = (Arc::new(network), FlowSpec { destinations, ..create_spec() });
    let [old, new] = [new_egress, old_egress].map(|failed_relay| {
        let mut outages = Outages::default();
        outages.relays.insert(failed_relay);
        find_placement(&Ledger::new(network.clone()), &outages, &spec).unwrap()
    });
    let grant = Arc::new(old.into_grant(flow, "flow".into(), spec));
    for is_migrated in [false, true] {
        let mut state = LedgerState::new(network.clone());
        let mut list_holders_after = |commands| {
            state.apply_batch(Arc::new(Batch { commands, is_migrated, ..Batch::default() }), 0);
            state.get_flow(flow).unwrap().relays.clone()
        };
        let commands = vec![Command::Book(grant.clone()), Command::Activate(flow)];
        assert_eq!(list_holders_after(commands), [ingress, old_egress]);
        let holders =
            list_holders_after(vec![Command::Reroute { flow, version: 1, legs: new.legs.clone() }]);
        assert!(holders.contains(&new_egress));
        assert_eq!(holders.contains(&old_egress), !is_migrated);
        assert_eq!(list_holders_after(vec![Command::Close { flow, close_id: None }]), []);
    }
}
