//! The installer's work in one turn does not grow with the number of flows.

use std::sync::Arc;

use flatwire_admission::{Outages, find_placement};
use flatwire_control::messages::LedgerVersion;
use flatwire_model::{
    FlowClass, FlowSpec, Link, NS_PER_MS, NS_PER_S, Network, Policy, Protection, SiteId,
};

use super::*;
use crate::ledger::{Batch, Command, LedgerState};
use crate::raft::VersionKeys;

pub(crate) const FLOW_COUNT: usize = 5_000;

/// Returns a ledger with `FLOW_COUNT` unconfirmed flows between two endpoints that have the same two homes.
fn create_state() -> LedgerState {
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let homes = ["a", "b"].map(|name| network.add_relay(name, SiteId(0)).unwrap());
    network.add_link(Link::new(homes, NS_PER_MS, 1_000_000_000)).unwrap();
    let spec = FlowSpec {
        source: network.add_endpoint("source", &homes).unwrap(),
        destinations: vec![network.add_endpoint("destination", &homes).unwrap()],
        class: FlowClass::Telemetry,
        deadline_ns: 4 * NS_PER_S,
        max_message_bytes: 16,
        burst_messages: 1,
        message_interval_ns: 10 * NS_PER_S,
        protection: Protection::None,
    };
    let mut state = LedgerState::new(Arc::new(network));
    let placement = find_placement(state.get_links(), &Outages::default(), &spec).unwrap();
    let commands = (1..=FLOW_COUNT as u64).flat_map(|id| {
        let grant = placement.clone().into_grant(FlowId(id), id.to_string(), spec.clone());
        [Command::Book(Arc::new(grant)), Command::Activate(FlowId(id))]
    });
    state.apply_batch(Arc::new(Batch { commands: commands.collect(), ..Batch::default() }), 0);
    assert_eq!(state.count_open_flows(), FLOW_COUNT);
    state
}

pub(crate) fn run_with_context(test: impl FnOnce(Context)) {
    let state = &create_state();
    let private_key = flatwire_crypto::PrivateKey::from_bytes([1; 32]);
    test(Context {
        client_reports: &Default::default(),
        route_cache: &Default::default(),
        paths: &Default::default(),
        version_keys: &VersionKeys::new(Default::default(), state.get_network(), private_key),
        now_ns: 0,
        unix_time_ms: 0,
        state,
        version: LedgerVersion::default(),
        outages: &Arc::default(),
        outage_change_ns: 0,
    });
}

#[test]
fn installations_are_advanced_in_steps_after_an_outage_change_and_a_timeout() {
    run_with_context(|mut context| {
        let (mut installer, mut outbox) = (Installer::default(), Outbox::default());
        let mut proposals = Proposals::new(&context, 0);
        for record in context.state.iter_flows() {
            installer.start_revision(&context, record.grant.flow, &mut outbox);
        }
        let mut count_steps = |context: &Context| {
            (1..10).find(|_| {
                installer.advance_flows(context, &mut outbox, &mut proposals);
                installer.poll_timeout() > Some(context.now_ns)
            })
        };
        assert_eq!(count_steps(&context), Some(1));
        (context.now_ns, context.outage_change_ns) = (1, 1);
        assert_eq!(count_steps(&context), Some(3));
        context.now_ns = 10 * NS_PER_S;
        assert_eq!(count_steps(&context), Some(3));
    });
}
