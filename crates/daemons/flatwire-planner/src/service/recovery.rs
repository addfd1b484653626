//! Keeps flows on the routes that they got in entries which the ledger has lost, as after a restore.
//!
//! The first leader of an epoch queries the ingresses for those routes, and commits them before it
//! serves any relay.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_admission::{Ledger, Purpose, check_bound};
use flatwire_control::messages::{RelayReply, RelayRequest, decode, encode, is_grant_defined_in};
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
        is_later_grant(state, record, grant).then_some((record, grant))
    }));
    moves.sort_by_key(|(_, grant)| grant.spec.class);
    let (mut links, mut commands) = (state.get_links().clone(), Vec::new());
    // One move can free the capacity for another.
    loop {
        let command_count = commands.len();
        let fitting =
            moves.extract_if(.., |(record, grant)| move_routes(&mut links, record, grant));
        commands.extend(fitting.map(|(record, grant)| Command::Reroute {
            flow: grant.flow,
            version: record.grant.version,
            legs: grant.legs.clone(),
        }));
        if commands.len() == command_count {
            break;
        }
    }
    tracing::info!(
        kept_flow_count = commands.len(),
        returned_flow_count = moves.len(),
        "flows keep the routes that the ledger has lost, or return to its routes for lack of capacity"
    );
    commands
}

fn is_later_grant(state: &LedgerState, record: &FlowRecord, grant: &Grant) -> bool {
    let (network, known) = (state.get_network(), &record.grant);
    record.phase == FlowPhase::Active
        && (&grant.name, &grant.spec, grant.bound_ns) == (&known.name, &known.spec, known.bound_ns)
        && grant.version > known.version
        && grant.legs != known.legs
        && is_grant_defined_in(grant, network)
        && check_bound(network, grant).is_ok()
}

/// Books the routes of `grant` in place of those of `record`. Returns whether they fit.
fn move_routes(links: &mut Ledger, record: &FlowRecord, grant: &Grant) -> bool {
    let old_routes = record.list_extra_routes();
    links.release_routes(&grant.spec, old_routes.iter().copied());
    let new_routes = record.standing.list_extra_routes(&grant.legs);
    let is_booked = links.book_routes(&grant.spec, new_routes, Purpose::Restoration).is_ok();
    if !is_booked {
        links.overbook_routes(&grant.spec, old_routes).expect("the ledger has booked these routes");
    }
    is_booked
}
