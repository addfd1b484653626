//! Fences a sender whose rival reaches only the endpoint's other home.
//!
//! A home reports each claim that its client could not also make at the other home. That one fences
//! its own sender if the reported one outranks it, and otherwise reports it in turn. A report is
//! repeated until it is acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_control::messages::Operation;
use flatwire_flow::api::{RelayEvent, SessionRank};
use flatwire_flow::timers::{BATCH_DELAY_NS, MAX_REPORT_DELAY_NS, PEER_RETRY_INTERVAL_NS};
use flatwire_model::{FlowId, NS_PER_MS, Protection, RelayId};

use super::{ClaimKey, Ingress};
use crate::ConnectionId;
use crate::context::{Client, Context};
use crate::peer::{ClaimMessage, MAX_MESSAGE_SESSION_COUNT, PeerMessage, ReportedClaim};

/// Limits the load that the claims of one session put on the leader.
const MIN_MOVE_INTERVAL_NS: u64 = 500 * NS_PER_MS;

/// The claims that each other home has yet to learn of.
#[derive(Default)]
pub(crate) struct ClaimReports {
    keys: BTreeMap<RelayId, BTreeSet<ClaimKey>>,
    send_ns: Option<u64>,
    /// The one report to each home that awaits its acknowledgement.
    sent_reports: BTreeMap<RelayId, SentReport>,
    /// The claims whose sender awaits `ClaimForwarded`.
    awaited_keys: BTreeSet<ClaimKey>,
}

struct SentReport {
    keys: Vec<ClaimKey>,
    /// The acknowledgement of any repetition from this time on suffices.
    first_sent_ns: u64,
    repeat_ns: u64,
}

impl ClaimReports {
    fn add_claim(&mut self, context: &Context, now_ns: u64, key: ClaimKey) {
        if let Some(peer) = context.find_other_home(key.1) {
            self.keys.entry(peer).or_default().insert(key);
            self.schedule_reports(now_ns);
        }
    }

    pub(super) fn remove_claim(&mut self, key: ClaimKey) {
        self.keys.values_mut().for_each(|keys| _ = keys.remove(&key));
    }

    /// Sends the waiting reports soon, to the homes that are reachable then.
    pub(crate) fn schedule_reports(&mut self, now_ns: u64) {
        if !(self.keys.is_empty() && self.sent_reports.is_empty()) {
            self.send_ns.get_or_insert(now_ns + BATCH_DELAY_NS);
        }
    }

    fn handle_acknowledgement(&mut self, peer: RelayId, sent_ns: u64) {
        self.sent_reports.retain(|&relay, report| relay != peer || sent_ns < report.first_sent_ns);
        if self.sent_reports.is_empty() && self.keys.values().all(BTreeSet::is_empty) {
            (self.keys, self.send_ns) = Default::default();
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.send_ns
    }
}

impl Ingress {
    pub(super) fn send_due_reports(&mut self, context: &mut Context, now_ns: u64) {
        let ClaimReports { keys, send_ns, sent_reports, .. } = &mut self.claim_reports;
        if send_ns.take_if(|send_ns| *send_ns <= now_ns).is_none() {
            return;
        }
        keys.retain(|peer, keys| !keys.is_empty() || sent_reports.contains_key(peer));
        for (&peer, keys) in keys {
            if !context.can_reach_relay(peer) {
                continue;
            }
            *send_ns = Some(now_ns + PEER_RETRY_INTERVAL_NS);
            let report = sent_reports.entry(peer).or_insert_with(|| {
                let batch = std::iter::from_fn(|| keys.pop_first()).take(MAX_MESSAGE_SESSION_COUNT);
                SentReport { keys: batch.collect(), first_sent_ns: now_ns, repeat_ns: now_ns }
            });
            if now_ns < report.repeat_ns {
                continue;
            }
            report.repeat_ns = now_ns + MAX_REPORT_DELAY_NS;
            let batch = report.keys.iter().filter(|key| context.is_home(key.1, peer));
            let claims = Vec::from_iter(
                batch.filter_map(|&key| self.claims.get(&key)?.describe_session(now_ns, key)),
            );
            if claims.is_empty() {
                sent_reports.remove(&peer);
            } else {
                let report = ClaimMessage::Report { sent_ns: now_ns, claims };
                context.send_peer_message(peer, &PeerMessage::Claims(report));
            }
        }
    }

    pub(crate) fn handle_claim_reports(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        message: ClaimMessage,
    ) {
        match message {
            ClaimMessage::Report { sent_ns, claims } => {
                let claims = self.apply_reported_claims(context, now_ns, peer, claims);
                let acknowledgement = ClaimMessage::Acknowledgement { sent_ns, claims };
                context.send_peer_message(peer, &PeerMessage::Claims(acknowledgement));
            }
            ClaimMessage::Acknowledgement { sent_ns, claims } => {
                for winner in self.apply_reported_claims(context, now_ns, peer, claims) {
                    self.claim_reports.add_claim(context, now_ns, winner.key);
                }
                self.claim_reports.handle_acknowledgement(peer, sent_ns);
                self.report_forwarded_claims(context);
            }
        }
    }

    /// Fences the senders that `claims` of `peer` outrank, and returns those that outrank them.
    fn apply_reported_claims(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        claims: Vec<ReportedClaim>,
    ) -> Vec<ReportedClaim> {
        let mut winners = Vec::new();
        for ReportedClaim { key, name, mut rank } in claims {
            if !context.is_home(key.1, peer) {
                continue;
            }
            rank.started_ns = rank.started_ns.min(0).saturating_add_unsigned(now_ns);
            let mut losers = Vec::new();
            for (own_key, own) in self.iter_rivals(key, name.as_deref(), rank) {
                if rank.outranks(own.rank) {
                    losers.push(own_key);
                } else {
                    winners.extend(own.describe_session(now_ns, own_key));
                }
            }
            for loser in losers {
                // The winner's connection to this relay is unknown, and may be older than the loser's.
                self.fence_claim(context, loser, rank, ConnectionId(0));
            }
        }
        winners
    }

    /// Passes the claim of `key` on to the other home. With `is_awaited`, its sender learns the result.
    pub(crate) fn forward_claim(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        key: ClaimKey,
        is_awaited: bool,
    ) {
        self.claim_reports.add_claim(context, now_ns, key);
        if is_awaited && !self.report_forwarded_claim(context, key) {
            self.claim_reports.awaited_keys.insert(key);
        }
    }

    pub(crate) fn report_forwarded_claims(&mut self, context: &mut Context) {
        let mut keys = std::mem::take(&mut self.claim_reports.awaited_keys);
        keys.retain(|&key| !self.report_forwarded_claim(context, key));
        self.claim_reports.awaited_keys = keys;
    }

    /// Sends `ClaimForwarded` and returns true, unless a reachable home has yet to acknowledge the claim.
    fn report_forwarded_claim(&self, context: &mut Context, key: ClaimKey) -> bool {
        let ClaimReports { keys, sent_reports, .. } = &self.claim_reports;
        let pending_peer = context.find_other_home(key.1).filter(|peer| {
            keys.get(peer).is_some_and(|keys| keys.contains(&key))
                || sent_reports.get(peer).is_some_and(|report| report.keys.contains(&key))
        });
        if pending_peer.is_some_and(|peer| context.can_reach_relay(peer)) {
            return false;
        }
        if let Some(connection) = self.claims.get(&key).and_then(|claim| claim.connection) {
            let is_acknowledged = pending_peer.is_none();
            context.send_event(
                connection,
                RelayEvent::ClaimForwarded { flow: key.0, is_acknowledged },
            );
        }
        true
    }

    /// Returns the operation that makes `flow` start at this relay, the only one that `client` reaches.
    pub(crate) fn find_move(
        &mut self,
        context: &Context,
        now_ns: u64,
        client: Client,
        flow: FlowId,
    ) -> Option<Operation> {
        let (endpoint, home) = (client.endpoint, context.relay);
        let grant = &self.get_owned_flow((flow, endpoint)).filter(|flow| flow.is_open())?.grant;
        let is_due = grant.spec.protection == Protection::None
            && grant.iter_routes().any(|route| route.ingress != home);
        let claim = self.claims.get_mut(&(flow, endpoint))?;
        (is_due && claim.connection == Some(client.connection) && claim.next_move_ns <= now_ns)
            .then(|| {
                claim.next_move_ns = now_ns + MIN_MOVE_INTERVAL_NS;
                Operation::MoveFlow { flow, endpoint, home }
            })
    }

    /// Passes the claim of `key` to `winner`, which may resume it from `connection` or a later one.
    pub(super) fn fence_claim(
        &mut self,
        context: &mut Context,
        key: ClaimKey,
        winner: SessionRank,
        connection: ConnectionId,
    ) {
        let Some(mut claim) = self.take_claim(key) else { return };
        if let Some(previous) = claim.connection {
            context.send_event(previous, RelayEvent::SenderFenced { flow: key.0, rival: winner });
        }
        claim.replace_session(winner, connection);
        if self.get_owned_flow(key).is_some() {
            self.insert_claim(key, claim);
        }
    }
}
