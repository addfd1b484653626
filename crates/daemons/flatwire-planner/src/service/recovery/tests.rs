//! Recoveries on links that carry one flow each.

use std::sync::Arc;

use flatwire_admission::find_placement;
use flatwire_control::identifiers::IdentifierDigest;
use flatwire_control::messages::{LedgerVersion, RelayPosition};
use flatwire_model::{
    BudgetIndex, EndpointId, FlowClass, FlowSpec, Leg, Link, NS_PER_MS, Network, Policy,
    Protection, Schedule, SiteId,
};

use super::*;
use crate::ledger::{Batch, LedgerState};

const INGRESS: RelayId = RelayId(0);

/// Two relays with one link and one detour, each of which carries one flow of the specification.
fn create_triangle() -> (Network, FlowSpec) {
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let [a, b, c] = ["a", "b", "c"].map(|name| network.add_relay(name, SiteId(0)).unwrap());
    for relays in [[a, b], [a, c], [c, b]] {
        let schedules = [Schedule { cell_bytes: 512, period_us: 2_000, cells_per_slot: 1 }; 2];
        network.add_link(Link { schedules, ..Link::new(relays, NS_PER_MS, 10_000_000) }).unwrap();
    }
    let spec = FlowSpec {
        source: network.add_endpoint("a", &[a]).unwrap(),
        destinations: vec![network.add_endpoint("b", &[b]).unwrap()],
        class: FlowClass::Trip,
        deadline_ns: 400 * NS_PER_MS,
        max_message_bytes: 256,
        burst_messages: 1,
        message_interval_ns: 2 * NS_PER_MS,
        protection: Protection::None,
    };
    (network, spec)
}

/// Returns a ledger with two flows, and later grants in which they have exchanged their routes.
fn create_exchanged_grants() -> (LedgerState, [Arc<Grant>; 2]) {
    let (network, spec) = create_triangle();
    let mut state = LedgerState::new(Arc::new(network));
    let [first, second] = [1, 2].map(|flow| {
        let placement = find_placement(state.get_links(), &Outages::default(), &spec).unwrap();
        let grant = Arc::new(placement.into_grant(FlowId(flow), flow.to_string(), spec.clone()));
        let commands = vec![Command::Book(grant.clone()), Command::Activate(grant.flow)];
        state.apply_batch(Arc::new(Batch { commands, ..Batch::default() }), 0);
        grant
    });
    let grants = [(&first, &second), (&second, &first)].map(|(grant, other)| {
        Arc::new(Grant { version: 2, legs: other.legs.clone(), ..Grant::clone(grant) })
    });
    (state, grants)
}

#[test]
fn malformed_legs_are_not_committed() {
    let (state, [first, second]) = create_exchanged_grants();
    let edits: [fn(&mut Vec<Leg>); 6] = [
        |legs| legs.clear(),
        |legs| legs[0].destination = EndpointId(99),
        |legs| legs[0].routes.clear(),
        |legs| legs[0].routes[0].paths.clear(),
        |legs| legs[0].routes[0].paths[0].hops.clear(),
        |legs| legs[0].routes[0].paths[0].hops[0].budget = BudgetIndex(u8::MAX),
    ];
    for (index, edit_legs) in edits.into_iter().enumerate() {
        let mut grant = Grant::clone(&first);
        edit_legs(&mut grant.legs);
        let commands = plan_for_report(
            &state,
            INGRESS,
            &[Arc::new(grant), state.get_flow(second.flow).unwrap().grant.clone()],
        );
        assert!(commands.is_empty(), "edit {index}");
    }
}

/// Returns the commands for a report in which `relay` holds `grants`.
fn plan_for_report(state: &LedgerState, relay: RelayId, grants: &[Arc<Grant>]) -> Vec<Command> {
    let (version, outages) = (LedgerVersion { term: 1 << 32, log_index: 0 }, &Arc::default());
    let private_key = flatwire_crypto::PrivateKey::from_bytes([1; 32]);
    let version_keys =
        &crate::raft::VersionKeys::new(Default::default(), state.get_network(), private_key);
    let context = Context {
        client_reports: &Default::default(),
        route_cache: &Default::default(),
        paths: &Default::default(),
        version_keys,
        now_ns: 0,
        unix_time_ms: 0,
        state,
        version,
        outages,
        outage_change_ns: 0,
    };
    let position = RelayPosition {
        term: version.term,
        has_read_flows: false,
        applied_version: LedgerVersion::default(),
        identifiers: IdentifierDigest::new(state.get_network()),
    };
    let flows = grants.iter().map(|grant| grant.flow).collect();
    let earlier_flows = Some(EarlierFlows { flows, rerouted_grants: grants.to_vec() });
    plan_recovery(&context, &[(relay, RelayReport { position, earlier_flows })].into())
}

fn create_recovery(grant: &Arc<Grant>) -> Command {
    Command::RecoverFlow { flow: grant.flow, version: 2, legs: grant.legs.clone() }
}

#[test]
fn flows_that_exchanged_full_links_keep_their_routes() {
    let (mut state, grants) = create_exchanged_grants();
    let commands = plan_for_report(&state, INGRESS, &grants);
    assert_eq!(commands, grants.each_ref().map(create_recovery));
    state.apply_batch(Arc::new(Batch { commands, ..Batch::default() }), 1);
    assert_eq!(plan_for_report(&state, INGRESS, &grants), []);
}

#[test]
fn reopened_flow_leaves_its_capacity_to_the_running_one() {
    let (state, grants) = create_exchanged_grants();
    assert_eq!(
        plan_for_report(&state, INGRESS, &grants[..1]),
        grants.each_ref().map(create_recovery)
    );
}

#[test]
fn only_the_ends_of_a_flow_can_report_its_routes() {
    let (state, grants) = create_exchanged_grants();
    assert_eq!(plan_for_report(&state, RelayId(1), &grants).len(), 2);
    assert_eq!(plan_for_report(&state, RelayId(2), &grants), []);
}

#[test]
fn displaced_flow_gets_routes_although_a_new_open_would_be_refused() {
    let (original, grants) = create_exchanged_grants();
    let (mut network, spec) = create_triangle();
    network.relays[0].speed_percent = 1;
    let mut state = LedgerState::new(Arc::new(network));
    for (index, FlowRecord { grant, .. }) in original.iter_flows().enumerate() {
        assert_eq!(
            find_placement(state.get_links(), &Outages::default(), &spec).is_ok(),
            index == 0
        );
        let commands = vec![Command::Book(grant.clone()), Command::Activate(grant.flow)];
        state.apply_batch(Arc::new(Batch { commands, ..Batch::default() }), 0);
    }
    assert_eq!(
        plan_for_report(&state, INGRESS, &grants[..1]),
        grants.each_ref().map(create_recovery)
    );
}
