//! Replacement routes.

use flatwire_admission::{
    ClientHomes, Ledger, Outages, Purpose, Repair, SoleHome, check_bound, find_home_move,
    find_placement_from, find_repair, find_repair_for_clients, find_restored_placement,
    needs_repair,
};
use flatwire_model::*;

use crate::routes::create_parallel_paths;
use crate::support::*;

pub(crate) fn fail_relays(relays: &[u16]) -> Outages {
    Outages { relays: relays.iter().copied().map(RelayId).collect(), ..Outages::default() }
}

/// Takes the indices of each endpoint and of the only home that its client reaches.
pub(crate) fn create_client_homes(homes: &[(u32, u16)]) -> ClientHomes {
    let create_home =
        |&(endpoint, relay)| SoleHome { endpoint: EndpointId(endpoint), relay: RelayId(relay) };
    ClientHomes::Known(homes.iter().map(create_home).collect())
}

pub(crate) fn apply_repair(
    ledger: &mut Ledger,
    failed_relays: &[u16],
    grant: &mut Grant,
) -> Option<Repair> {
    let repair = find_repair(ledger, &fail_relays(failed_relays), grant)?;
    assert!(needs_repair(ledger.network(), &fail_relays(failed_relays), grant));
    ledger.book_routes(&grant.spec, &repair.added, Purpose::Restoration).unwrap();
    grant.legs.clone_from(&repair.legs);
    check_bound(ledger.network(), grant).unwrap();
    Some(repair)
}

#[test]
fn surviving_route_is_kept_beside_a_longer_replacement() {
    let short = [(0, 2, 0), (2, 1, 0), (0, 3, 0), (3, 1, 0)];
    let long = [(0, 4, 0), (4, 5, 0), (5, 6, 0), (6, 7, 0), (7, 1, 0)];
    let network = create_network(&[&short[..], &long].concat());
    let mut ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger, &create_spec(0, 1, Protection::Full)).unwrap();
    let old_routes = grant.legs[0].routes.clone();
    assert_eq!(apply_repair(&mut ledger, &[4], &mut grant), None);
    let repair = apply_repair(&mut ledger, &[2], &mut grant).unwrap();
    assert_eq!(list_paths(&network, &repair.removed), [[0, 2, 1]]);
    assert_eq!(list_paths(&network, &repair.added), [[0, 4, 5, 6, 7, 1]]);
    assert_eq!(grant.iter_routes().zip(&old_routes).filter(|(new, old)| new == old).count(), 1);
    assert_eq!(apply_repair(&mut ledger, &[2, 3], &mut grant), None);
}

#[test]
fn flow_that_is_down_gets_one_route_if_two_do_not_exist() {
    let network = create_parallel_paths(3);
    let mut ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger, &create_spec(0, 1, Protection::Full)).unwrap();
    let repair = apply_repair(&mut ledger, &[2, 3], &mut grant).unwrap();
    assert_eq!(list_paths(&network, &repair.added), [[0, 4, 1]]);
    assert_eq!(repair.removed.len(), 2);
    assert!(!grant.has_all_routes() && needs_repair(&network, &Outages::default(), &grant));
    apply_repair(&mut ledger, &[], &mut grant).unwrap();
    assert!(grant.has_all_routes());
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 2, 1], [0, 4, 1]]);
}

#[test]
fn route_in_a_new_shared_risk_group_is_replaced() {
    let mut network = create_parallel_paths(3);
    let mut ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger, &create_spec(0, 1, Protection::Full)).unwrap();
    for route in grant.iter_routes() {
        let link = route.paths[0].hops[0].direction.to_link();
        network.links[link.to_index()].shared_risk_groups.push("duct".into());
    }
    let get_state = |grant: &Grant| assess_flow(&network, grant, |_| true).state;
    assert_eq!(get_state(&grant), FlowState::Degraded);
    let mut ledger = ledger.with_network(network.clone().into()).unwrap();
    let repair = apply_repair(&mut ledger, &[], &mut grant).unwrap();
    assert_eq!(list_paths(&network, &repair.added), [[0, 4, 1]]);
    assert_eq!(get_state(&grant), FlowState::Protected);
}

#[test]
fn surviving_route_is_moved_if_it_blocks_every_replacement() {
    let trap = [(0, 1, 0), (1, 2, 0), (2, 3, 0), (0, 2, 9_000), (1, 3, 9_000)];
    let network = create_network(&[&trap[..], &[(0, 4, 0), (4, 3, 0)]].concat());
    let mut ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger, &create_spec(0, 3, Protection::Full)).unwrap();
    assert_eq!(apply_repair(&mut ledger, &[4], &mut grant).unwrap().removed.len(), 2);
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 1, 3], [0, 2, 3]]);
}

#[test]
fn routes_share_a_home_relay_only_while_the_other_is_down() {
    let mut network =
        create_network(&[(0, 2, 0), (0, 3, 0), (4, 2, 0), (4, 3, 0), (2, 1, 0), (3, 1, 0)]);
    let source = network.add_endpoint("dual", &[RelayId(0), RelayId(4)]).unwrap();
    let mut ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger, &create_spec(source.0, 1, Protection::Full)).unwrap();
    apply_repair(&mut ledger, &[4], &mut grant).unwrap();
    let (working, standby) = grant.legs[0].routes.split_at(2);
    assert_eq!(list_paths(&network, working), [[0, 2, 1], [0, 3, 1]]);
    assert_eq!(Vec::from_iter(standby.iter().map(|route| route.ingress)), [RelayId(4)]);
    apply_repair(&mut ledger, &[], &mut grant).unwrap();
    assert_ne!(grant.legs[0].routes[0].ingress, grant.legs[0].routes[1].ingress);
    assert!(!needs_repair(&network, &Outages::default(), &grant));
}

#[test]
fn trip_keeps_a_standby_route_until_its_home_relay_returns_or_drains() {
    for is_drained in [false, true] {
        let mut network =
            create_network(&[(0, 2, 0), (0, 3, 0), (4, 2, 0), (4, 3, 0), (2, 1, 0), (3, 1, 0)]);
        let source = network.add_endpoint("dual", &[RelayId(0), RelayId(4)]).unwrap();
        let mut ledger = create_ledger(&network);
        let spec = create_spec(source.0, 1, Protection::Full);
        let mut grant = admit_flow(&mut ledger, &spec).unwrap();
        let standby = grant.iter_routes().find(|route| route.ingress == RelayId(4)).cloned();
        assert_eq!(apply_repair(&mut ledger, &[4], &mut grant).unwrap().removed, []);
        assert_eq!(grant.legs[0].routes[2..], [standby.clone().unwrap()]);
        assert!(!needs_repair(&network, &fail_relays(&[4]), &grant));

        if is_drained {
            network.relays[4].state = AdminState::Draining;
            ledger = ledger.with_network(network.into()).unwrap();
        }
        let failed_relays: &[u16] = if is_drained { &[4] } else { &[] };
        assert_eq!(apply_repair(&mut ledger, failed_relays, &mut grant).unwrap().added, []);
        assert_eq!(grant.legs[0].routes.len(), 2);
        assert_eq!(grant.legs[0].routes.contains(&standby.unwrap()), !is_drained);
        assert!(!needs_repair(ledger.network(), &fail_relays(failed_relays), &grant));
    }
}

#[test]
fn draining_relay_is_vacated() {
    let mut network = create_parallel_paths(2);
    let mut ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger, &create_spec(0, 1, Protection::None)).unwrap();
    network.relays[2].state = AdminState::Draining;
    ledger = ledger.with_network(network.clone().into()).unwrap();
    apply_repair(&mut ledger, &[], &mut grant).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 3, 1]]);
}

/// Otherwise the egress would stop waiting for the surviving route's copy of a message before that is due.
#[test]
fn survivor_is_tightened_before_a_partner_that_overstates_ages() {
    let mut network = create_parallel_paths(3);
    // The partner overstates ages by this, of which the survivor has left 5 ms unallocated.
    network.links[5].latency_ns = 16 * NS_PER_MS;
    let mut ledger = create_ledger(&network);
    let spec = FlowSpec { deadline_ns: 80 * NS_PER_MS, ..create_spec(0, 1, Protection::Full) };
    let mut grant = admit_flow(&mut ledger, &spec).unwrap();
    let first = apply_repair(&mut ledger, &[2], &mut grant).unwrap();
    assert_eq!(list_paths(&network, first.added.iter().chain(&first.removed)), [[0, 3, 1]; 2]);
    assert!(first.settle_ns > 8 * NS_PER_MS);
    let sum_budgets_ns =
        |route: &Route| route.iter_hops().map(|hop| hop.budget.to_ns()).sum::<u64>();
    assert!(sum_budgets_ns(&first.added[0]) + 9 * NS_PER_MS < sum_budgets_ns(&first.removed[0]));
    apply_repair(&mut ledger, &[2], &mut grant).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 3, 1], [0, 4, 1]]);
}

#[test]
fn split_survivor_is_tightened_like_any_other() {
    let mut network = create_parallel_paths(3);
    network.links[5].latency_ns = 30 * NS_PER_MS;
    network.links[4..].iter_mut().for_each(|link| link.schedules[0].cells_per_slot = 4);
    let spec = FlowSpec {
        class: FlowClass::Telemetry,
        deadline_ns: 120 * NS_PER_MS,
        message_interval_ns: 300 * NS_PER_US,
        ..create_spec(0, 1, Protection::None)
    };
    let placement =
        flatwire_admission::find_placement(&create_ledger(&network), &fail_relays(&[4]), &spec);
    let spec = FlowSpec { protection: Protection::Full, ..spec };
    let mut grant = placement.unwrap().into_grant(FlowId(1), "flow".into(), spec);
    assert_eq!(grant.legs[0].routes[0].paths.len(), 2);
    // A flow without a repair on idle links gets no further search, and no release of its routes.
    for _ in 0..2 {
        apply_repair(&mut create_ledger(&network), &[], &mut grant).unwrap();
    }
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 2, 1], [0, 3, 1], [0, 4, 1]]);
}

#[test]
fn second_homes_leave_a_route_between_the_first_homes() {
    let mut network = create_network(&[(0, 1, 0), (1, 2, 0), (0, 2, 0), (0, 3, 0)]);
    let spec = create_spec(0, 2, Protection::Full);
    let grant = admit_flow(&mut create_ledger(&network), &spec).unwrap();
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[2].home_relays.push(RelayId(3));
    // The only disjoint pair is r0-r3 and r1-r2.
    let repair = find_repair(&create_ledger(&network), &Outages::default(), &grant).unwrap();
    assert_eq!(list_paths(&network, &repair.legs[0].routes), [[0, 2], [0, 3], [1, 2]]);
}

#[test]
fn refusal_names_a_failed_home_whatever_routes_remain() {
    let mut network = create_network(&[(0, 1, 0), (0, 2, 0), (1, 2, 0)]);
    let dual = network.add_endpoint("dual", &[RelayId(1), RelayId(2)]).unwrap();
    let outages = Outages { relays: [RelayId(1)].into(), ..Outages::default() };
    let protection = Protection::Full;
    for source in [0, 2] {
        let spec = create_spec(source, dual.0, protection);
        assert_eq!(
            flatwire_admission::find_placement(&create_ledger(&network), &outages, &spec),
            Err(Refusal::HomeUnavailable { relay: "r1".into(), protection })
        );
    }
}

#[test]
fn only_an_unprotected_flow_leaves_a_draining_home() {
    for protection in [Protection::Full, Protection::None] {
        let mut network = create_network(&[(0, 1, 0), (0, 2, 100), (0, 3, 0), (3, 2, 100)]);
        let dual = network.add_endpoint("dual", &[RelayId(1), RelayId(2)]).unwrap();
        let spec = create_spec(0, dual.0, protection);
        let grant = admit_flow(&mut create_ledger(&network), &spec).unwrap();
        assert!(grant.iter_routes().any(|route| route.egress == RelayId(1)));
        network.relays[1].state = AdminState::Draining;
        let (ledger, clients) = (create_ledger(&network), ClientHomes::UNRESTRICTED);
        let repair = find_repair_for_clients(&ledger, &Outages::default(), &grant, &clients, true);
        assert_eq!(repair.is_some(), protection == Protection::None);
    }
}

#[test]
fn drain_does_not_cross_the_routes_between_dual_homed_endpoints() {
    let links = [(0, 2, 0), (1, 4, 0), (4, 3, 0), (0, 3, 2_000), (1, 2, 2_000)];
    let mut network = create_network(&links);
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[2].home_relays.push(RelayId(3));
    network.links[3].state = AdminState::Draining;
    let spec = create_spec(0, 2, Protection::Full);
    let grant = admit_flow(&mut create_ledger(&network), &spec).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [vec![0, 2], vec![1, 4, 3]]);
    network.links[3].state = AdminState::Active;
    // After a failure, the crossed pair is the only protection.
    let outages = Outages { relays: [RelayId(4)].into(), ..Outages::default() };
    assert!(find_repair(&create_ledger(&network), &outages, &grant).is_some());
    network.relays[4].state = AdminState::Draining;
    assert_eq!(find_repair(&create_ledger(&network), &Outages::default(), &grant), None);
}

#[test]
fn both_routes_move_between_the_same_homes_or_to_new_ones() {
    let straight = [(0, 2, 0), (1, 3, 0), (0, 4, 900), (4, 2, 900), (1, 5, 900), (5, 3, 900)];
    let mut network = create_network(&[&straight[..], &[(0, 3, 500), (1, 2, 500)]].concat());
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[2].home_relays.push(RelayId(3));
    let grant =
        admit_flow(&mut create_ledger(&network), &create_spec(0, 2, Protection::Full)).unwrap();
    let list_repaired_paths = |network: &Network| {
        let repair = find_repair(&create_ledger(network), &Outages::default(), &grant).unwrap();
        list_paths(network, &repair.legs[0].routes)
    };
    let mut drained = network.clone();
    drained.links[..2].iter_mut().for_each(|link| link.state = AdminState::Draining);
    assert_eq!(list_repaired_paths(&drained), [[0, 4, 2], [1, 5, 3]]);
    network.endpoints[2].home_relays = vec![RelayId(4), RelayId(5)];
    assert_eq!(list_repaired_paths(&network), [[0, 4], [1, 5]]);
}

/// Endpoint 0 has the homes 0 and 4. Relay 4 is next to the destination, and relay 0 has two paths to it.
fn create_unequal_homes() -> Network {
    let mut network = create_network(&[(0, 2, 0), (2, 1, 0), (0, 3, 0), (3, 1, 0), (4, 1, 0)]);
    network.endpoints[0].home_relays.push(RelayId(4));
    network
}

#[test]
fn unprotected_flow_keeps_its_ingress_while_that_has_a_route() {
    let (network, spec) = (create_unequal_homes(), create_spec(0, 1, Protection::None));
    let mut ledger = create_ledger(&network);
    let placement =
        find_placement_from(&ledger, &Outages::default(), &spec, &create_client_homes(&[(0, 0)]));
    let mut grant = placement.unwrap().into_grant(FlowId(1), "flow".into(), spec);
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 2, 1]]);
    apply_repair(&mut ledger, &[2], &mut grant).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 3, 1]]);
    apply_repair(&mut ledger, &[0], &mut grant).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [[4, 1]]);
}

#[test]
fn unprotected_flow_is_refused_if_its_sender_reaches_only_a_draining_home() {
    let (mut network, spec) = (create_unequal_homes(), create_spec(0, 1, Protection::None));
    network.relays[0].state = AdminState::Draining;
    let ledger = create_ledger(&network);
    let result =
        find_placement_from(&ledger, &Outages::default(), &spec, &create_client_homes(&[(0, 0)]));
    assert!(matches!(result, Err(Refusal::HomeUnavailable { .. })), "{result:?}");
}

#[test]
fn unprotected_flow_returns_to_the_sole_home_of_its_sender() {
    let (network, spec) = (create_unequal_homes(), create_spec(0, 1, Protection::None));
    let mut ledger = create_ledger(&network);
    let placement =
        find_placement_from(&ledger, &Outages::default(), &spec, &create_client_homes(&[(0, 0)]));
    let mut grant = placement.unwrap().into_grant(FlowId(1), "flow".into(), spec);
    apply_repair(&mut ledger, &[0], &mut grant);
    apply_repair(&mut ledger, &[], &mut grant);
    let home = &create_client_homes(&[(0, 0)]);
    assert_eq!(find_home_move(&ledger, &fail_relays(&[0]), &grant, home), None);
    grant.legs = find_home_move(&ledger, &Outages::default(), &grant, home).unwrap().legs;
    assert_eq!(grant.legs[0].routes[0].ingress, RelayId(0));
    assert!(
        check_bound(&network, &grant).is_ok()
            && !needs_repair(&network, &Outages::default(), &grant)
    );
}

#[test]
fn restored_unprotected_flow_keeps_its_homes_while_they_have_a_route() {
    let (network, spec) = (create_unequal_homes(), create_spec(0, 1, Protection::None));
    let (ledger, clients) = (create_ledger(&network), create_client_homes(&[(0, 0)]));
    let old = find_placement_from(&ledger, &Outages::default(), &spec, &clients).unwrap();
    for (failed_relay, expected_path) in [(2, &[0, 3, 1][..]), (0, &[4, 1])] {
        let new = find_restored_placement(&ledger, &fail_relays(&[failed_relay]), &spec, &old.legs);
        assert_eq!(list_paths(&network, new.unwrap().iter_routes()), [expected_path]);
    }
}
