//! The state and fault tolerance of flows on a full mesh of six relays.

use flatwire_model::HealthLabel::*;
use flatwire_model::*;

struct Case {
    network: Network,
    grant: Grant,
}

/// `homes` lists the relay numbers of the source and the destination, and `routes` those of each route.
fn create_case(protection: Protection, homes: [&[u16]; 2], routes: &[&[u16]]) -> Case {
    let to_id = |&number: &u16| RelayId::from_index(number.into());
    let mut network = Network::default();
    for index in 0..6 {
        let relay = network.add_relay(&format!("r{index}"), SiteId::from_index(0)).unwrap();
        for other in (0..index).map(RelayId::from_index) {
            network.add_link(Link::new([relay, other], NS_PER_MS, 1 << 30)).unwrap();
        }
    }
    let [source, destination] = [0, 1].map(|index| {
        let homes = Vec::from_iter(homes[index].iter().map(to_id));
        network.add_endpoint(&format!("e{index}"), &homes).unwrap()
    });
    let routes = routes.iter().map(|numbers| {
        let relays = Vec::from_iter(numbers.iter().map(to_id));
        let hops = relays.windows(2).map(|pair| Hop {
            direction: network.find_direction(pair[0], pair[1]).unwrap(),
            budget: BudgetIndex(0),
        });
        let paths = vec![Path { hops: hops.collect(), spacing_ns: 0 }];
        Route { ingress: relays[0], egress: relays[relays.len() - 1], paths }
    });
    let spec = FlowSpec {
        source,
        destinations: vec![destination],
        class: FlowClass::Trip,
        deadline_ns: NS_PER_S,
        max_message_bytes: 1,
        burst_messages: 1,
        message_interval_ns: NS_PER_S,
        protection,
    };
    let legs = vec![Leg { destination, routes: routes.collect() }];
    let grant =
        Grant { flow: FlowId(1), version: 1, name: "f".into(), spec, bound_ns: NS_PER_S, legs };
    Case { network, grant }
}

fn create_dual_homed_case(protection: Protection) -> Case {
    create_case(protection, [&[0, 1], &[4, 5]], &[&[0, 2, 4], &[1, 3, 5]])
}

impl Case {
    fn get_label(&self) -> HealthLabel {
        assess_flow(&self.network, &self.grant, |_| true).to_label()
    }

    fn get_first_link(&mut self, route_index: usize) -> &mut Link {
        let direction = self.grant.legs[0].routes[route_index].paths[0].hops[0].direction;
        &mut self.network.links[direction.to_link().to_index()]
    }
}

#[test]
fn state_follows_the_link_state() {
    let Case { network, grant } = create_dual_homed_case(Protection::Full);
    let get_label = |is_up: fn(&Route) -> bool| assess_flow(&network, &grant, is_up).to_label();
    assert_eq!(get_label(|_| true), Protected);
    assert_eq!(get_label(|route| route.ingress.to_index() == 1), Degraded);
    assert_eq!(get_label(|_| false), Down);
}

#[test]
fn new_shared_risk_group_degrades_only_full_protection() {
    for (protection, expected) in
        [(Protection::Full, Degraded), (Protection::Relay, PartlyProtected)]
    {
        let mut case = create_dual_homed_case(protection);
        case.get_first_link(0).shared_risk_groups = vec!["a".into(), "b".into()];
        assert_eq!(case.get_label(), Protected);
        case.get_first_link(1).shared_risk_groups = vec!["b".into()];
        assert_eq!(case.get_label(), expected);
    }
}

#[test]
fn route_over_a_removed_element_is_out_of_service() {
    let changes: [fn(&mut Case); 4] = [
        |case| case.get_first_link(0).state = AdminState::Removed,
        |case| case.network.relays[2].state = AdminState::Removed,
        |case| case.network.relays[0].state = AdminState::Removed,
        |case| case.network.endpoints[1].home_relays.truncate(1),
    ];
    for change_network in changes {
        let mut case = create_dual_homed_case(Protection::Full);
        change_network(&mut case);
        assert_eq!(case.get_label(), Degraded);
    }
}

#[test]
fn common_relay_degrades_a_flow_unless_it_is_an_only_home() {
    let get_label = |homes, routes| create_case(Protection::Full, homes, routes).get_label();
    assert_eq!(get_label([&[0, 1], &[4, 5]], &[&[0, 2, 4], &[1, 2, 5]]), Degraded);
    assert_eq!(get_label([&[0, 1], &[4, 5]], &[&[0, 2, 4], &[1, 3, 4]]), Degraded);
    assert_eq!(get_label([&[0, 1], &[4, 5]], &[&[0, 4], &[1, 4, 5]]), Degraded);
    assert_eq!(get_label([&[0, 1], &[0, 1]], &[&[0]]), Degraded);
    assert_eq!(get_label([&[0, 1], &[4]], &[&[0, 2, 4], &[1, 3, 4]]), PartlyProtected);
    assert_eq!(get_label([&[0], &[0]], &[&[0]]), PartlyProtected);
}

#[test]
fn tolerance_names_the_survived_failures() {
    let case = create_case(Protection::Full, [&[0], &[4, 5]], &[&[0, 2, 4], &[0, 3, 5]]);
    let tolerance = assess_flow(&case.network, &case.grant, |_| true).tolerance;
    assert_eq!(
        Vec::from_iter(tolerance.iter_survived_failures()),
        ["link", "transit_relay", "shared_risk_group", "destination_home"]
    );
    let case = create_case(Protection::None, [&[0, 1], &[4, 5]], &[&[0, 4]]);
    let health = assess_flow(&case.network, &case.grant, |_| true);
    assert_eq!((health.to_label(), health.tolerance), (Unprotected, FaultTolerance::NONE));
}

#[test]
fn standby_route_in_service_counts_in_any_position() {
    let mut routes: [&[u16]; 3] = [&[0, 2, 4], &[0, 3, 5], &[1, 3, 5]];
    for _ in 0..routes.len() {
        assert_eq!(
            create_case(Protection::Full, [&[0, 1], &[4, 5]], &routes).get_label(),
            Protected
        );
        routes.rotate_left(1);
    }
    let routes: [&[u16]; 3] = [&[0, 2, 4], &[0, 3, 4], &[1, 3, 4]];
    assert_eq!(create_case(Protection::Full, [&[0, 1], &[4, 5]], &routes).get_label(), Degraded);
}
