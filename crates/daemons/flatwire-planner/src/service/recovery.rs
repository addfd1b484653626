//! Keeps flows on the routes that they got in entries which the ledger has lost, as after a restore.
//!
//! The first leader of an epoch queries the ingresses for those routes, and commits them before it
//! serves any relay.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_admission::{Ledger, Purpose};
use flatwire_control::messages::{RelayReply, RelayRequest, decode, encode};
use flatwire_model::{AdminState, ControlPriority, FlowId, Grant, NodeId, RelayId};
use futures_util::future::join_all;

use crate::epoch;
use crate::leader::Context;
use crate::ledger::{Command, FlowPhase, FlowRecord, LedgerState};
use crate::rpc::RpcClient;

/// Shorter than the timeout of the registrations that wait meanwhile.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether relays may run flows of the ledger on routes from an earlier epoch.
pub(super) fn needs_recovery(context: &Context) -> bool {
    let epoch = epoch::from_term(context.version.term);
    epoch > 0
        && !context.state.has_registration_in_epoch(epoch)
        && context.state.iter_flows().next().is_some()
}

/// Returns the rerouted grants that the relays in service send on.
pub(super) fn fetch_grants(
    rpc: RpcClient,
    context: &Context,
) -> impl Future<Output = Vec<Arc<Grant>>> + use<> {
    let (network, term) = (context.state.get_network(), context.version.term);
    let relays = (0..network.relays.len()).map(RelayId::from_index).filter(|relay| {
        network.get_relay(*relay).state != AdminState::Removed
            && !context.outages.relays.contains(relay)
    });
    let peers = Vec::from_iter(relays.map(NodeId::Relay));
    async move {
        let body = encode(&RelayRequest::ReroutedGrants { term });
        let calls = peers.into_iter().map(|peer| {
            rpc.call_node(peer, ControlPriority::Restoration, body.clone(), REQUEST_TIMEOUT)
        });
        let replies = join_all(calls).await.into_iter().filter_map(|reply| decode(&reply.ok()?));
        let grants = replies.flat_map(|reply| match reply {
            RelayReply::ReroutedGrants(grants) => grants,
            _ => Vec::new(),
        });
        grants.collect()
    }
}

/// Returns the reroutes to the latest of `grants` that still fit. One may not, since a restore
/// reopens the flows that were closed after the backup.
pub(super) fn plan_reroutes(state: &LedgerState, mut grants: Vec<Arc<Grant>>) -> Vec<Command> {
    grants.sort_by_key(|grant| grant.version);
    let latest: BTreeMap<FlowId, _> = grants.iter().map(|grant| (grant.flow, grant)).collect();
    let mut moves = Vec::from_iter(latest.into_values().filter_map(|grant| {
        let record = state.get_flow(grant.flow)?;
        is_later_grant(state, record, grant).then_some((record, &**grant))
    }));
    moves.sort_by_key(|(_, grant)| grant.spec.class);
    let mut links = state.get_links().clone();
    // The lost entries released these before they gave their capacity to any of `grants`.
    for record in state.iter_flows() {
        links.release_routes(&record.grant.spec, &record.retired_routes);
    }
    let move_count = moves.len();
    // A flow that returns to its old routes can displace another one.
    while remove_misfits(links.clone(), &mut moves) {}
    tracing::info!(
        kept_flow_count = moves.len(),
        returned_flow_count = move_count - moves.len(),
        "flows keep the routes that the ledger has lost, or return to its routes for lack of capacity"
    );
    let commands = moves.into_iter().map(|(record, grant)| Command::Reroute {
        flow: grant.flow,
        version: record.grant.version,
        legs: grant.legs.clone(),
    });
    commands.collect()
}

fn is_later_grant(state: &LedgerState, record: &FlowRecord, grant: &Grant) -> bool {
    let known = &record.grant;
    record.phase == FlowPhase::Active
        && (&grant.name, &grant.spec, grant.bound_ns) == (&known.name, &known.spec, known.bound_ns)
        && grant.version > known.version
        && grant.legs != known.legs
        && state.get_links().has_valid_routes(grant)
}

/// Makes all `moves` at once on `links`, since flows may have exchanged links. Removes those that
/// do not fit, and returns whether there were any.
fn remove_misfits(mut links: Ledger, moves: &mut Vec<(&FlowRecord, &Grant)>) -> bool {
    for (record, grant) in moves.iter() {
        links.release_routes(&grant.spec, record.list_extra_routes());
    }
    let move_count = moves.len();
    moves.retain(|(record, grant)| {
        let routes = record.standing.list_extra_routes(&grant.legs);
        links.book_routes(&grant.spec, routes, Purpose::Restoration).is_ok()
    });
    moves.len() < move_count
}

#[cfg(test)]
mod tests {
    use flatwire_admission::{Outages, find_placement};
    use flatwire_model::{
        BudgetIndex, EndpointId, FlowClass, FlowSpec, Leg, Link, NS_PER_MS, Network, Policy,
        Protection, Schedule, SiteId,
    };

    use super::*;
    use crate::ledger::Batch;

    /// Two relays with one link and one detour, each of which carries one flow of the specification.
    fn create_triangle() -> (Network, FlowSpec) {
        let mut network = Network::default();
        network.policy = Policy::allow_all();
        let [a, b, c] = ["a", "b", "c"].map(|name| network.add_relay(name, SiteId(0)).unwrap());
        for relays in [[a, b], [a, c], [c, b]] {
            let schedules = [Schedule { cell_bytes: 512, period_us: 2_000, cells_per_slot: 1 }; 2];
            network
                .add_link(Link { schedules, ..Link::new(relays, NS_PER_MS, 10_000_000) })
                .unwrap();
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
            let grant =
                Arc::new(placement.into_grant(FlowId(flow), flow.to_string(), spec.clone()));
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
            let commands = plan_reroutes(&state, vec![Arc::new(grant), second.clone()]);
            assert!(commands.is_empty(), "edit {index}");
        }
    }

    #[test]
    fn flows_that_exchanged_full_links_keep_their_routes_unless_one_must_return() {
        let (state, grants) = create_exchanged_grants();
        assert_eq!(plan_reroutes(&state, grants.to_vec()).len(), 2);
        assert!(plan_reroutes(&state, grants[..1].to_vec()).is_empty());
    }
}
