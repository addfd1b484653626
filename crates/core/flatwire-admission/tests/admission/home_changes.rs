//! Repairs of flows whose endpoints share or change a home relay.

use flatwire_admission::{
    ClientHomes, Outages, Purpose, check_bound, find_home_move, find_repair,
    find_repair_for_clients, needs_repair,
};
use flatwire_model::*;

use crate::repair::{apply_repair, create_client_homes};
use crate::support::*;

/// Creates a ring of the relays 0 to 5.
pub(crate) fn create_ring() -> Network {
    create_network(&Vec::from_iter((0..6).map(|relay| (relay, (relay + 1) % 6, 0))))
}

#[test]
fn routes_that_meet_at_a_home_of_both_endpoints_are_no_pair() {
    let mut network = create_network(&[(0, 1, 0), (1, 2, 0), (0, 2, 0)]);
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[2].home_relays.push(RelayId(1));
    let spec = create_spec(0, 2, Protection::Full);
    let mut grant = admit_flow(&mut create_ledger(&network), &spec).unwrap();
    grant.legs[0].routes =
        [0, 1].map(|relay| create_chain_route(relay, &[4 * NS_PER_MS], 0)).into();
    grant.legs[0].routes.push(create_chain_route(1, &[], 0));
    let mut ledger = create_ledger(&network);
    ledger.book_routes(&spec, grant.iter_routes(), Purpose::Restoration).unwrap();
    apply_repair(&mut ledger, &[], &mut grant).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [vec![0, 2], vec![1]]);
}

#[test]
fn flow_gets_a_new_pair_after_a_home_is_replaced() {
    let mut network = create_ring();
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[3].home_relays.push(RelayId(4));
    let mut ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger, &create_spec(0, 3, Protection::Full)).unwrap();
    network.endpoints[3].home_relays[1] = RelayId(2);
    let mut ledger = ledger.with_network(network.clone().into()).unwrap();
    apply_repair(&mut ledger, &[], &mut grant).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [vec![0, 5, 4, 3], vec![1, 2]]);
}

#[test]
fn second_homes_on_a_ring_give_protection_and_keep_a_route_between_the_first_homes() {
    let additions = [(0, 1), (3, 4)];
    for additions_per_version in [1, 2] {
        let mut network = create_ring();
        let mut ledger = create_ledger(&network);
        let mut grant = admit_flow(&mut ledger, &create_spec(0, 3, Protection::Full)).unwrap();
        for version in additions.chunks(additions_per_version) {
            for &(endpoint, home) in version {
                network.endpoints[endpoint].home_relays.push(RelayId(home));
            }
            ledger = ledger.with_network(network.clone().into()).unwrap();
            apply_repair(&mut ledger, &[], &mut grant).unwrap();
            assert_eq!(assess_flow(&network, &grant, |_| true).state, FlowState::Protected);
        }
        for failed_relays in [&[][..], &[2], &[], &[5], &[], &[1], &[], &[4], &[]] {
            apply_repair(&mut ledger, failed_relays, &mut grant);
            let mut ends = grant.iter_routes().map(|route| (route.ingress.0, route.egress.0));
            assert!(ends.any(|ends| ends == (0, 3)), "{failed_relays:?}");
        }
        assert!(!needs_repair(&network, &Outages::default(), &grant));
        assert_eq!(assess_flow(&network, &grant, |_| true).state, FlowState::Protected);
    }
}

/// Repairs `grant` until nothing changes, and returns its paths.
fn complete_repairs(
    network: &Network,
    outages: &Outages,
    clients: &ClientHomes,
    grant: &mut Grant,
) -> Vec<Vec<u16>> {
    for _ in 0..4 {
        match find_repair_for_clients(&create_ledger(network), outages, grant, clients, true) {
            Some(repair) => grant.legs = repair.legs,
            None => return list_paths(network, grant.iter_routes()),
        }
        check_bound(network, grant).unwrap();
    }
    panic!("the repairs do not end");
}

#[test]
fn drained_homes_on_both_routes_add_a_route_between_the_active_homes() {
    let links = [(0, 2, 0), (1, 3, 0), (1, 4, 500), (4, 2, 500), (0, 5, 500), (5, 3, 500)];
    let mut network = create_network(&links);
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[2].home_relays.push(RelayId(3));
    let mut grant =
        admit_flow(&mut create_ledger(&network), &create_spec(0, 2, Protection::Full)).unwrap();
    let mut drain_relays = |indices: &[usize]| {
        let mut network = network.clone();
        indices.iter().for_each(|&index| network.relays[index].state = AdminState::Draining);
        let paths =
            complete_repairs(&network, &Outages::default(), &ClientHomes::UNRESTRICTED, &mut grant);
        assert!(!needs_repair(&network, &Outages::default(), &grant));
        paths
    };
    assert_eq!(drain_relays(&[0, 3]), [&[0, 2][..], &[1, 3], &[1, 4, 2]]);
    assert_eq!(drain_relays(&[1, 2]), [&[0, 2][..], &[0, 5, 3], &[1, 3]]);
    assert_eq!(drain_relays(&[]), [[0, 2], [1, 3]]);
}

#[test]
fn clients_at_one_home_each_get_a_route_after_a_cut_of_a_ring() {
    let mut network = create_ring();
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[3].home_relays.push(RelayId(2));
    let (ledger, clients) = (create_ledger(&network), create_client_homes(&[(0, 0), (3, 3)]));
    let mut grant = admit_flow(&mut ledger.clone(), &create_spec(0, 3, Protection::Full)).unwrap();
    let outages = Outages { directions: LinkId(4).to_directions().into(), ..Outages::default() };
    assert_eq!(find_repair(&ledger, &outages, &grant), None);
    for _ in 0..2 {
        grant.legs = find_home_move(&ledger, &outages, &grant, &clients)
            .map_or(grant.legs.clone(), |repair| repair.legs);
        check_bound(&network, &grant).unwrap();
    }
    assert!(complete_repairs(&network, &outages, &clients, &mut grant).contains(&vec![0, 1, 2, 3]));
    let paths = complete_repairs(&network, &Outages::default(), &clients, &mut grant);
    assert_eq!(paths, [&[0, 5, 4, 3][..], &[1, 2]]);
}

#[test]
fn route_between_the_first_homes_returns_after_a_drain() {
    let mut network = create_ring();
    let mut grant =
        admit_flow(&mut create_ledger(&network), &create_spec(0, 3, Protection::Full)).unwrap();
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[3].home_relays.push(RelayId(4));
    apply_repair(&mut create_ledger(&network), &[], &mut grant).unwrap();
    assert_eq!(grant.legs[0].routes.len(), 3);
    for state in [AdminState::Draining, AdminState::Active] {
        [0, 3].into_iter().for_each(|index| network.links[index].state = state);
        apply_repair(&mut create_ledger(&network), &[], &mut grant);
    }
    let mut ends = grant.iter_routes().map(|route| (route.ingress.0, route.egress.0));
    assert!(ends.any(|ends| ends == (0, 3)));
}

#[test]
fn repair_after_the_return_of_a_home_keeps_the_route_that_serves_the_clients() {
    let mut network = create_network(&[(0, 2, 0), (1, 3, 0), (0, 3, 0), (1, 2, 0)]);
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[2].home_relays.push(RelayId(3));
    for (failed_relay, ingress, egress) in [(2, 0, 3), (2, 1, 3), (2, 0, 2), (0, 1, 2), (0, 1, 3)] {
        let mut ledger = create_ledger(&network);
        let mut grant = admit_flow(&mut ledger, &create_spec(0, 2, Protection::Full)).unwrap();
        apply_repair(&mut ledger, &[failed_relay], &mut grant).unwrap();
        let clients = create_client_homes(&[(0, ingress), (2, egress)]);
        let paths = complete_repairs(&network, &Outages::default(), &clients, &mut grant);
        assert!(paths.contains(&vec![ingress, egress]), "{failed_relay}: {paths:?}");
        assert_eq!(assess_flow(&network, &grant, |_| true).state, FlowState::Protected);
    }
}

#[test]
fn resumed_standby_route_without_a_partner_stays_for_a_client_at_its_home() {
    let mut network = create_network(&[(0, 1, 0), (1, 2, 0)]);
    network.endpoints[0].home_relays.push(RelayId(1));
    let ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger.clone(), &create_spec(0, 2, Protection::None)).unwrap();
    grant.spec.protection = Protection::Full;
    let budgets_ns = [4 * NS_PER_MS; 2];
    grant.legs[0].routes =
        [1, 1, 0].map(|relay| create_chain_route(relay, &budgets_ns[relay..], 0)).into();
    for (homes, route_count) in [(&[(0, 0)][..], 3), (&[], 2)] {
        let paths = complete_repairs(
            &network,
            &Outages::default(),
            &create_client_homes(homes),
            &mut grant,
        );
        assert_eq!(paths.len(), route_count);
    }
}
