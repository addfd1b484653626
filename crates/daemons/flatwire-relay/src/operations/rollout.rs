//! Ends the ledger's transition once the relays have the new version. This runs on the leader's
//! relay, so it does not depend on the operator's command staying connected.

use std::cmp::Ordering;
use std::time::Duration;

use flatwire_config::CommitOrder;
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::{AdminState, NS_PER_S, RelayId};
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use super::NetworkId;
use super::liveness::compute_connectivity;
use super::planner::{call_planner, list_local_planners};
use crate::driver::SharedDriver;
use crate::management::peer::{PeerRequest, query_relay};

const PLANNER_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time after which the links between updated relays open without the outdated ones.
const OUTDATED_RELAY_TIMEOUT: Duration = Duration::from_secs(1);
const SURVEY_TIMEOUT_NS: u64 = 2 * NS_PER_S;
pub(super) const MAX_CONCURRENT_QUERY_COUNT: usize = 128;

/// The relays that have not confirmed a version.
#[derive(Default)]
pub(crate) struct Survey {
    pub outdated: Vec<RelayId>,
    pub unreachable: Vec<RelayId>,
}

/// Queries every relay whether it has `version` of `rank` in effect, with the same content as this relay.
pub(crate) async fn survey_relays(driver: &SharedDriver, rank: u64, version: u64) -> Survey {
    let local = driver.lock().updates.get_committed().map(|id| id.order);
    let is_current = |order: CommitOrder| match (order.rank, order.version).cmp(&(rank, version)) {
        Ordering::Equal => {
            local.is_none_or(|local| local.version != version || local.digest == order.digest)
        }
        ordering => ordering.is_gt() && order.version > version,
    };
    let network = driver.lock().core.get_network().clone();
    let mut relays: Vec<_> = (0..network.relays.len()).map(RelayId::from_index).collect();
    relays.retain(|&relay| network.get_relay(relay).state != AdminState::Removed);
    let queries = stream::iter(relays).map(|relay| async move {
        let request = PeerRequest::CommittedNetwork;
        (relay, query_relay::<Option<NetworkId>>(driver, relay, &request, SURVEY_TIMEOUT_NS).await)
    });
    let mut replies = queries.buffer_unordered(MAX_CONCURRENT_QUERY_COUNT);
    let (mut survey, mut silent_relays) = (Survey::default(), Vec::new());
    while let Some((relay, reply)) = replies.next().await {
        match reply {
            Ok(Some(id)) if is_current(id.order) => {}
            Ok(_) => survey.outdated.push(relay),
            Err(_) => silent_relays.push(relay),
        }
    }
    // A relay whose links are in service runs, and its answer may only be late.
    let connectivity = compute_connectivity(driver);
    for relay in silent_relays {
        match connectivity.is_reachable(relay) {
            true => survey.outdated.push(relay),
            false => survey.unreachable.push(relay),
        }
    }
    survey
}

/// Ends the transition to each version while a local planner leads.
pub(crate) async fn complete_transitions(driver: SharedDriver) -> anyhow::Result<()> {
    let mut transition: Option<(u64, Instant)> = None;
    loop {
        let planners = list_local_planners(&driver);
        tokio::time::sleep(PLANNER_POLL_INTERVAL * if planners.is_empty() { 20 } else { 1 }).await;
        for planner in planners.into_iter().map(Some) {
            let reply = call_planner(&driver, planner, &OperatorRequest::GetNetwork).await;
            let Ok(OperatorReply::Network { version, rank, is_transitional: true }) = reply else {
                continue;
            };
            if driver.lock().get_status().control.leader != planner {
                continue;
            }
            transition = transition.filter(|&(known_version, _)| known_version == version);
            let (_, start) = *transition.get_or_insert((version, Instant::now()));
            let Survey { outdated, unreachable } = survey_relays(&driver, rank, version).await;
            let request = if outdated.is_empty() {
                OperatorRequest::CompleteNetwork { version }
            } else if start.elapsed() >= OUTDATED_RELAY_TIMEOUT {
                OperatorRequest::OpenLinks {
                    version,
                    waiting_relays: [outdated, unreachable].concat(),
                }
            } else {
                continue;
            };
            _ = call_planner(&driver, planner, &request).await;
        }
    }
}
