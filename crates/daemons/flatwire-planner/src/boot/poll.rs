//! Polls the other planners for what the boot rule needs.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::messages::{RelayReply, RelayRequest, decode, encode};
use flatwire_model::{ControlPriority, Network, NodeId, PlannerId};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;

use super::MemberReport;
use super::rule::{Clearance, Report, covers_later_voters, derive_clearance, is_quorum_lost};
use super::watermark::decode_watermark;
use crate::clock::Clock;
use crate::raft::{LeaderId, LogId, PeerClient, PeerRequest, list_members};
use crate::rpc::RpcClient;
use crate::service::SharedKnownVersion;
use crate::storage::LedgerId;
use crate::{PlannerError, epoch};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The wait for silent planners, whose reports could show a foreign ledger, before the watermark counts.
const WATERMARK_DELAY: Duration = Duration::from_millis(500);
/// Exceeds `WATERMARK_DELAY`, since the own watermark needs no second round.
const FINAL_WATERMARK_INTERVAL: Duration = Duration::from_millis(700);
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Poller {
    pub id: PlannerId,
    pub clock: Clock,
    pub network: Arc<Network>,
    pub known_version: SharedKnownVersion,
    pub rpc: RpcClient,
    /// Members that the operator has declared lost.
    pub lost_planners: BTreeSet<PlannerId>,
}

/// The result of polling every member once.
pub(super) struct Round {
    pub ledger_id: LedgerId,
    pub clearance: Clearance<LeaderId, LogId>,
    /// `None` if a barrier or the watermark ended the round.
    pub reports: Option<BTreeMap<PlannerId, Report<LeaderId, LogId>>>,
}

impl Poller {
    /// Waits for a barrier from a leader or for two rounds of reports from all voters. If a
    /// voter is silent, the own watermark or its final one suffices.
    /// Fails if one of `unknown_planners`, which the local
    /// log has never added to the group, has been a voter.
    pub(super) async fn obtain_clearance(
        &self,
        local: MemberReport,
        unknown_planners: &BTreeSet<PlannerId>,
    ) -> Result<Round, PlannerError> {
        let Round { ledger_id, mut clearance, reports } =
            self.run_round(local.clone(), unknown_planners).await?;
        let Some(reports) = reports else {
            return Ok(Round { ledger_id, clearance, reports: None });
        };
        if is_quorum_lost(&reports) || !self.lost_planners.iter().all(|id| reports.contains_key(id))
        {
            tracing::warn!("committed entries may be lost; relays will read their flows again");
            advance_epoch(&mut clearance, self.clock);
        }
        let second = self
            .run_round(MemberReport { ledger_id: Some(ledger_id), ..local }, unknown_planners)
            .await?;
        Ok(Round { clearance: clearance.merge_round(second.clearance), ..second })
    }

    /// Waits for a barrier or for one report from each possible voter, whichever comes first.
    async fn run_round(
        &self,
        local: MemberReport,
        unknown_planners: &BTreeSet<PlannerId>,
    ) -> Result<Round, PlannerError> {
        let members = list_members(&self.network);
        let all_planners = (0..self.network.planners.len()).map(PlannerId::from_index);
        let mut excused: BTreeSet<_> = all_planners.filter(|id| !members.contains(id)).collect();
        excused.extend(&self.lost_planners);
        let peers = members.iter().filter(|peer| **peer != self.id);
        let mut replies: FuturesUnordered<_> = peers
            .flat_map(|&peer| {
                [false, true]
                    .map(|is_barrier| self.request_report(peer, is_barrier, Duration::ZERO))
            })
            .collect();
        let (mut ledger_id, mut foreign_planners) = (local.ledger_id, BTreeSet::new());
        let mut warnings =
            tokio::time::interval_at(Instant::now() + WARNING_INTERVAL, WARNING_INTERVAL);
        let mut reports = BTreeMap::from([(self.id, local.report.clone())]);
        let mut watermark = pin!(self.wait_for_watermark(&local, Instant::now() + WATERMARK_DELAY));
        let mut watermark_round: Option<Round> = None;
        let peers = members.iter().filter(|peer| **peer != self.id);
        let mut final_watermarks =
            FuturesUnordered::from_iter(peers.map(|&peer| self.request_final_watermark(peer)));
        loop {
            if let (Some(ledger_id), Some(clearance)) =
                (ledger_id, derive_clearance(&reports, &excused))
                && covers_later_voters(&reports, &members, &excused)
            {
                return Ok(Round { ledger_id, clearance, reports: Some(reports) });
            }
            // A sole voter that has run on an old disk has left a watermark of that disk.
            let may_use_watermark = unknown_planners.is_empty() && !is_quorum_lost(&reports);
            // With a floor that no log reaches, no candidate could get this planner's vote.
            let is_reached = |round: &mut Round| {
                reports.values().any(|report| report.last_log_id >= Some(round.clearance.floor))
            };
            if may_use_watermark && let Some(round) = watermark_round.take_if(is_reached) {
                tracing::info!("a ledger reaches the watermark that the relay has kept");
                return Ok(round);
            }
            let (peer, is_barrier, reply) = tokio::select! {
                biased;
                Some(reply) = replies.next() => reply,
                round = &mut watermark, if may_use_watermark && watermark_round.is_none() => {
                    watermark_round = Some(round);
                    continue;
                }
                Some((peer, (peer_ledger_id, position))) = final_watermarks.next(), if may_use_watermark => {
                    // The report of the stopped planner would add nothing to these.
                    if ledger_id == Some(peer_ledger_id)
                        && reports.values().any(|report| position.is_reached_by(report))
                    {
                        excused.insert(peer);
                    } else {
                        final_watermarks.push(self.request_final_watermark(peer));
                    }
                    continue;
                }
                _ = warnings.tick() => {
                    self.log_missing(members.iter().filter(|id| !reports.contains_key(id)));
                    continue;
                }
            };
            ledger_id = ledger_id.or(reply.ledger_id);
            if reply.ledger_id.is_some() && reply.ledger_id != ledger_id {
                // A minority with another ledger counts as silent, and exits by this rule itself.
                let (planner, is_new) = (self.get_name(peer), foreign_planners.insert(peer));
                if is_barrier
                    || local.ledger_id.is_none()
                    || 2 * foreign_planners.len() >= members.len()
                {
                    return Err(PlannerError::ForeignLedger(planner.to_owned()));
                } else if is_new {
                    tracing::warn!(planner, "ignoring a planner that holds another ledger");
                }
                replies.push(self.request_report(peer, is_barrier, RETRY_INTERVAL));
                continue;
            }
            foreign_planners.remove(&peer);
            if unknown_planners.contains(&peer) && reply.report.voters.contains(&peer) {
                return Err(PlannerError::DivergedLedger(format!(
                    "it has one voter, but planner {:?} has become another",
                    self.get_name(peer)
                )));
            }
            match (is_barrier, ledger_id, reply.report.last_log_id) {
                (true, Some(ledger_id), Some(floor)) => {
                    let clearance = Clearance { vote: floor.leader_id, floor };
                    return Ok(Round { ledger_id, clearance, reports: None });
                }
                _ => reports.insert(peer, reply.report),
            };
        }
    }

    /// Waits until `start`, and until the relay has a watermark for the ledger of `local`.
    async fn wait_for_watermark(&self, local: &MemberReport, start: Instant) -> Round {
        // The reports have crossed the relay's links, so after this delay it has noticed any resume.
        tokio::time::sleep(RETRY_INTERVAL).await;
        self.rpc.watermark.discard_reply();
        tokio::time::sleep_until(start).await;
        loop {
            if let Some(ledger_id) = local.ledger_id
                && let Some(clearance) = self.rpc.watermark.find_clearance(ledger_id)
            {
                return Round { ledger_id, clearance, reports: None };
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Waits until the relay of `peer` reports that it has stopped, and returns its last watermark.
    async fn request_final_watermark(
        &self,
        peer: PlannerId,
    ) -> (PlannerId, (LedgerId, Clearance<LeaderId, LogId>)) {
        let relay = NodeId::Relay(self.network.get_host_relay(NodeId::Planner(peer)));
        loop {
            tokio::time::sleep(FINAL_WATERMARK_INTERVAL).await;
            let body = encode(&RelayRequest::FinalWatermark(peer));
            let reply =
                self.rpc.call_node(relay, ControlPriority::Restoration, body, RELAY_TIMEOUT).await;
            if let Some(RelayReply::FinalWatermark(bytes)) =
                reply.ok().and_then(|body| decode(&body))
                && let Some(watermark) = decode_watermark(&bytes)
            {
                return (peer, watermark);
            }
        }
    }

    async fn request_report(
        &self,
        peer: PlannerId,
        is_barrier: bool,
        delay: Duration,
    ) -> (PlannerId, bool, MemberReport) {
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let client =
            PeerClient { rpc: self.rpc.clone(), peer, priority: ControlPriority::Consensus };
        loop {
            let request = if is_barrier { PeerRequest::Barrier } else { PeerRequest::Report };
            let retry = tokio::time::sleep(RETRY_INTERVAL);
            match client.call_peer(request).await {
                Ok(report) => return (peer, is_barrier, report),
                Err(_) => retry.await,
            }
        }
    }

    fn get_name(&self, planner: PlannerId) -> &str {
        &self.network.planners[planner.to_index()].name
    }

    fn log_missing<'a>(&self, missing: impl Iterator<Item = &'a PlannerId>) {
        let names: Vec<_> = missing.map(|id| self.get_name(*id)).collect();
        if names.is_empty() {
            tracing::warn!(
                "no planner holds a ledger; run `flatwire planner init` in a new deployment, else `flatwire planner restore`"
            );
        } else {
            tracing::warn!(
                "waiting for a leader or for planners {names:?}; if one is permanently lost, restart with --lost-planner NAME"
            );
        }
    }
}

/// Moves the vote into the epoch after that of the most advanced log.
pub(super) fn advance_epoch(clearance: &mut Clearance<LeaderId, LogId>, clock: Clock) {
    let term = epoch::select_next_term(clearance.floor.leader_id.term, clock.read_unix_time_ms());
    clearance.vote = clearance.vote.max(LeaderId { term, node_id: epoch::NONEXISTENT_PLANNER });
}
