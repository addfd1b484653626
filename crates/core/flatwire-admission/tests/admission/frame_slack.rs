//! The time that routes leave for the frames of proxies.

use flatwire_admission::{Outages, Purpose, compute_frame_slack_ns, find_repair};
use flatwire_model::*;

use crate::support::*;

fn create_square(pattern: &str) -> Network {
    let mut network = create_network(&[(0, 1, 500), (1, 2, 500), (0, 3, 600), (3, 2, 600)]);
    let schedule = Schedule { cells_per_slot: 8, ..Schedule::default() };
    network.iter_directions().for_each(|direction| network.set_schedule(direction, schedule));
    let endpoints = vec![NamePattern::new(pattern)];
    let principal = Principal { name: "site".into(), endpoints, role: Role::Endpoint };
    network.policy.credentials.push(Credential { fingerprint: [0; 32], principal });
    network
}

/// Its burst takes 2 ms of the default frames.
fn create_burst_spec() -> FlowSpec {
    let spec = create_spec(0, 2, Protection::None);
    FlowSpec { class: FlowClass::Alarm, deadline_ns: 200 * NS_PER_MS, burst_messages: 32, ..spec }
}

#[test]
fn routes_leave_time_for_the_bursts_at_an_end_that_a_certificate_permits() {
    for (pattern, has_certificate) in [("e0", true), ("e2", true), ("e1", false)] {
        let (network, spec) = (create_square(pattern), create_burst_spec());
        let mut ledger = create_ledger(&network);
        for flow_count in 1..=20 {
            let grant = admit_flow(&mut ledger, &spec).unwrap();
            let slack_ms = compute_frame_slack_ns(&network, &spec, &grant.legs) / NS_PER_MS;
            let expected_ms = (2 * 2 * 2 * flow_count).max(24);
            assert_eq!(slack_ms >= expected_ms, has_certificate, "{pattern}: {slack_ms} ms");
        }
    }
}

/// A shorter window would take the early frames from later flows with a shorter bound.
#[test]
fn circuits_whose_bound_is_no_longer_add_to_that_time() {
    for (class, deadline_ms) in
        [(FlowClass::Alarm, 200), (FlowClass::Alarm, 150), (FlowClass::Trip, 200)]
    {
        let (mut network, spec) = (create_square("*"), create_burst_spec());
        let circuit_spec = FlowSpec { class, deadline_ns: deadline_ms * NS_PER_MS, ..spec.clone() };
        let Grant { bound_ns, legs, .. } =
            admit_flow(&mut create_ledger(&network), &circuit_spec).unwrap();
        network.circuits.set_circuits((0..8).map(|index| Circuit {
            name: index.to_string(),
            spec: circuit_spec.clone(),
            bound_ns,
            legs: legs.clone(),
            replacements: Vec::new(),
        }));
        let mut ledger = create_ledger(&network);
        for _ in 0..8 {
            ledger.book_routes(&circuit_spec, &legs[0].routes, Purpose::Restoration).unwrap();
        }
        let grant = admit_flow(&mut ledger, &spec).unwrap();
        let slack_ms = compute_frame_slack_ns(&network, &spec, &grant.legs) / NS_PER_MS;
        assert!(slack_ms >= 2 * 2 * 2 * 9, "{class}, {deadline_ms} ms: {slack_ms} ms");
    }
}

#[test]
fn replacement_route_leaves_that_time_too() {
    let (network, spec) = (create_square("*"), create_burst_spec());
    let mut ledger = create_ledger(&network);
    let grant = admit_flow(&mut ledger, &spec).unwrap();
    let directions =
        grant.iter_routes().flat_map(Route::iter_hops).map(|hop| hop.direction).collect();
    let repair =
        find_repair(&ledger, &Outages { directions, ..Outages::default() }, &grant).unwrap();
    assert!(compute_frame_slack_ns(&network, &spec, &repair.legs) >= 24 * NS_PER_MS);
}

#[test]
fn time_for_frames_refuses_no_flow_whose_routes_need_the_whole_bound() {
    let network = create_square("*");
    let spec = FlowSpec { deadline_ns: NS_PER_MS, ..create_burst_spec() };
    let refusal = admit_flow(&mut create_ledger(&create_square("e1")), &spec).unwrap_err();
    let Refusal::Deadline { least_feasible_ns } = refusal else { panic!("{refusal}") };
    admit_flow(&mut create_ledger(&network), &FlowSpec { deadline_ns: least_feasible_ns, ..spec })
        .unwrap();
}
