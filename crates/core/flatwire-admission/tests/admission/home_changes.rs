//! Repairs of flows whose endpoints share or change a home relay.

use flatwire_admission::Purpose;
use flatwire_model::*;

use crate::repair::apply_repair;
use crate::support::*;

#[test]
fn routes_that_meet_at_a_home_of_both_endpoints_are_no_pair() {
    let mut network = create_network(&[(0, 1, 0), (1, 2, 0), (0, 2, 0)]);
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[2].home_relays.push(RelayId(1));
    let spec = create_spec(0, 2, Protection::Full);
    let mut grant = admit_flow(&mut create_ledger(&network), &spec).unwrap();
    grant.legs[0].routes =
        [0, 1].map(|relay| create_chain_route(relay, &[4 * NS_PER_MS], 0)).into();
    let mut ledger = create_ledger(&network);
    ledger.book_routes(&spec, grant.iter_routes(), Purpose::Restoration).unwrap();
    apply_repair(&mut ledger, &[], &mut grant).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [vec![0, 2], vec![1]]);
}

#[test]
fn flow_gets_a_new_pair_after_a_home_is_replaced() {
    let ring = Vec::from_iter((0..6).map(|relay| (relay, (relay + 1) % 6, 0)));
    let mut network = create_network(&ring);
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[3].home_relays.push(RelayId(4));
    let mut ledger = create_ledger(&network);
    let mut grant = admit_flow(&mut ledger, &create_spec(0, 3, Protection::Full)).unwrap();
    network.endpoints[3].home_relays[1] = RelayId(2);
    let mut ledger = ledger.with_network(network.clone().into()).unwrap();
    apply_repair(&mut ledger, &[], &mut grant).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [vec![0, 5, 4, 3], vec![1, 2]]);
}
