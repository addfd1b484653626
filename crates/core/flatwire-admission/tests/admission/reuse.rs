//! Placing a flow on the links of an earlier one.

use flatwire_admission::{
    ClientHomes, Ledger, Outages, Placement, Purpose, check_bound, find_placement, reuse_routes,
};
use flatwire_model::*;

use crate::repair::{create_client_homes, fail_relays};
use crate::routes::create_parallel_paths;
use crate::support::{create_ledger, create_spec, list_paths};

fn create_control_spec(protection: Protection) -> FlowSpec {
    FlowSpec { class: FlowClass::Control, ..create_spec(0, 1, protection) }
}

fn search_routes(network: &Network, spec: &FlowSpec) -> Vec<Route> {
    let placement = find_placement(&create_ledger(network), &Outages::default(), spec);
    placement.unwrap().legs.remove(0).routes
}

fn reuse_in_service(ledger: &Ledger, spec: &FlowSpec, routes: &[Route]) -> Option<Placement> {
    reuse_routes(ledger, &Outages::default(), spec, &ClientHomes::UNRESTRICTED, routes)
}

#[test]
fn reused_routes_get_budgets_for_the_new_contract() {
    let (network, first) = (create_parallel_paths(3), create_control_spec(Protection::Full));
    let routes = search_routes(&network, &FlowSpec { deadline_ns: NS_PER_S, ..first.clone() });
    let (mut ledger, spec) = (create_ledger(&network), FlowSpec { burst_messages: 9, ..first });
    let placement = reuse_in_service(&ledger, &spec, &routes).unwrap();
    assert_eq!(list_paths(&network, placement.iter_routes()), list_paths(&network, &routes));
    ledger.book_routes(&spec, placement.iter_routes(), Purpose::Setup).unwrap();
    check_bound(&network, &placement.into_grant(FlowId(1), String::new(), spec.clone())).unwrap();
    let too_fast = FlowSpec { deadline_ns: NS_PER_MS, ..spec };
    assert_eq!(reuse_in_service(&ledger, &too_fast, &routes), None);
}

#[test]
fn routes_that_a_search_would_not_offer_are_not_reused() {
    let (network, spec) = (create_parallel_paths(3), create_control_spec(Protection::Full));
    let (ledger, routes) = (create_ledger(&network), search_routes(&network, &spec));
    let clients = ClientHomes::UNRESTRICTED;
    assert_eq!(reuse_routes(&ledger, &fail_relays(&[2]), &spec, &clients, &routes), None);
    assert_eq!(reuse_in_service(&ledger, &spec, &routes[..1]), None);
    let changes: [fn(&mut Network); 5] = [
        |network| network.links[0].state = AdminState::Draining,
        |network| network.relays[2].state = AdminState::Draining,
        |network| network.relays[2].transit = false,
        |network| network.endpoints[1].home_relays = vec![RelayId(4)],
        |network| {
            for index in [0, 2] {
                network.links[index].shared_risk_groups.push("duct".into());
            }
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut changed = network.clone();
        change(&mut changed);
        assert_eq!(reuse_in_service(&create_ledger(&changed), &spec, &routes), None, "{index}");
    }
}

#[test]
fn unprotected_route_is_reused_only_between_homes_that_the_clients_reach() {
    let (mut network, spec) = (create_parallel_paths(3), create_control_spec(Protection::None));
    let routes = search_routes(&network, &spec);
    network.endpoints[1].home_relays.push(RelayId(4));
    for (home, expected) in [(1, true), (4, false)] {
        let (ledger, clients) = (create_ledger(&network), create_client_homes(&[(1, home)]));
        let placement = reuse_routes(&ledger, &Outages::default(), &spec, &clients, &routes);
        assert_eq!(placement.is_some(), expected);
    }
}

#[test]
fn reuse_admits_as_many_flows_as_searches_do() {
    let (network, spec) = (create_parallel_paths(4), create_control_spec(Protection::Full));
    let [searched_count, reused_count] = [false, true].map(|reuses| {
        let (mut ledger, mut routes) = (create_ledger(&network), Vec::new());
        let admit_flow = || {
            let reused = reuse_in_service(&ledger, &spec, &routes).filter(|_| reuses);
            let found = reused.or_else(|| find_placement(&ledger, &Outages::default(), &spec).ok());
            routes = found?.legs.remove(0).routes;
            ledger.book_routes(&spec, &routes, Purpose::Setup).ok()
        };
        std::iter::from_fn(admit_flow).count()
    });
    assert!(
        searched_count > 100 && reused_count >= searched_count,
        "{reused_count} of {searched_count}"
    );
}
