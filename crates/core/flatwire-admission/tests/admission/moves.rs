//! Moving admitted flows off a limiting link.

use std::sync::Arc;

use flatwire_admission::{MoveCandidates, Outages, find_moves};
use flatwire_model::*;

use crate::support::*;

/// Returns whether a flow through `r2` and `r3` can move from `r2` to `r4`, given the risk group
/// of the first link toward each of them.
fn can_move_flow(groups: [&str; 3]) -> bool {
    let links = [(0, 2, 0), (0, 3, 0), (0, 4, 2_000), (2, 1, 0), (3, 1, 0), (4, 1, 2_000)];
    let mut network = create_network(&links);
    for (link, group) in network.links.iter_mut().zip(groups) {
        link.shared_risk_groups = vec![group.into()];
    }
    let mut ledger = create_ledger(&network);
    let spec = create_spec(0, 1, Protection::Relay);
    let grant = Arc::new(admit_flow(&mut ledger, &spec).unwrap());
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 2, 1], [0, 3, 1]]);
    let refusal = Refusal::Capacity { link: "r0>r2".into() };
    let candidates = MoveCandidates::select(&network, &refusal, [&grant].into_iter()).unwrap();
    find_moves(&ledger, &Outages::default(), &spec, &candidates).is_some()
}

#[test]
fn move_adds_no_risk_group_that_all_routes_cross() {
    assert!(can_move_flow(["a", "b", "c"]));
    assert!(can_move_flow(["a", "a", "a"]));
    assert!(!can_move_flow(["a", "b", "b"]));
}

#[test]
fn move_keeps_a_route_to_each_home_relay() {
    let mut network = create_network(&[(0, 1, 0), (0, 2, 0), (1, 3, 0), (1, 4, 0), (2, 4, 0)]);
    let destination = network.add_endpoint("dual", &[RelayId(3), RelayId(4)]).unwrap();
    let mut ledger = create_ledger(&network);
    let spec = create_spec(0, destination.0, Protection::Full);
    let grant = Arc::new(admit_flow(&mut ledger, &spec).unwrap());
    let refusal = Refusal::Capacity { link: "r1>r3".into() };
    let candidates = MoveCandidates::select(&network, &refusal, [&grant].into_iter()).unwrap();
    let trip = create_spec(1, 3, Protection::None);
    assert_eq!(find_moves(&ledger, &Outages::default(), &trip, &candidates), None);
}

/// Returns the route to which a flow between r0 or r1, and r2, moves from r0>r3>r2 or its reverse.
fn find_moved_path(is_reversed: bool, has_detour: bool) -> Option<Vec<u16>> {
    let mut links = vec![(0, 3, 0), (3, 2, 0), (1, 4, 500), (4, 2, 500)];
    links.extend(has_detour.then_some((0, 4, 2_000)));
    let mut network = create_network(&links);
    let dual = network.add_endpoint("dual", &[RelayId(0), RelayId(1)]).unwrap().0;
    let (spec, link) = match is_reversed {
        false => (create_spec(dual, 2, Protection::None), "r0>r3"),
        true => (create_spec(2, dual, Protection::None), "r3>r0"),
    };
    let mut ledger = create_ledger(&network);
    let grant = Arc::new(admit_flow(&mut ledger, &spec).unwrap());
    let refusal = Refusal::Capacity { link: link.into() };
    let candidates = MoveCandidates::select(&network, &refusal, [&grant].into_iter()).unwrap();
    let moves = find_moves(&ledger, &Outages::default(), &spec, &candidates)?;
    list_paths(&network, moves[0].1.added.iter()).pop()
}

/// The leader does not know which homes the clients of a moved flow reach.
#[test]
fn move_keeps_the_home_relays_of_an_unprotected_flow() {
    assert_eq!(find_moved_path(false, false), None);
    assert_eq!(find_moved_path(true, false), None);
    assert_eq!(find_moved_path(false, true), Some(vec![0, 4, 2]));
    assert_eq!(find_moved_path(true, true), Some(vec![2, 4, 0]));
}
