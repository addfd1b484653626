//! The current sender session of a flow, and its messages that may still get receipts.

use std::collections::VecDeque;
use std::sync::Arc;

use flatwire_flow::api::{IngressStatus, RelayEvent, SessionRank, Verdict};
use flatwire_flow::prefetch_value;
use flatwire_model::{MAX_DESTINATION_COUNT, RelayId};

use super::ClaimKey;
use super::summary::GrantSummary;
use crate::context::{Context, RETENTION_NS};
use crate::identity::FlowIdentity;
use crate::peer::ReportedClaim;
use crate::receipt::Receipt;
use crate::{ConnectionId, EdgeOutput};

/// Most receipts of one claim that wait for their messages. The oldest is dropped first.
const MAX_EARLY_RECEIPT_COUNT: usize = 64;

const MAX_REPLACED_SESSION_COUNT: usize = 16;

struct SentMessage {
    sequence: u64,
    /// No earlier than the end of the message's bound.
    expiry_ns: u64,
    grant: Arc<GrantSummary>,
    /// The local routes and spare copies of `grant` whose egress has not discarded the message.
    route_mask: u64,
    /// Those that were omitted because they lead to another receiver, whose verdict does not count.
    rival_mask: u64,
    verdicts: [Option<Verdict>; MAX_DESTINATION_COUNT],
    /// Whether this relay may have sent and forgotten an earlier attempt, so that `Discarded` proves nothing.
    may_be_repeated: bool,
}

impl SentMessage {
    /// Returns whether the leg's verdict changes.
    fn apply_verdict(&mut self, egress: RelayId, leg_index: usize, verdict: Verdict) -> bool {
        let egress_mask = self.grant.compute_route_mask(leg_index, Some(egress));
        if egress_mask & !self.rival_mask == 0
            || self.verdicts[leg_index].is_some_and(|known| known != Verdict::Discarded)
        {
            return false;
        }
        if verdict == Verdict::Discarded {
            self.route_mask &= !egress_mask;
            if self.route_mask & self.grant.compute_route_mask(leg_index, None) != 0 {
                return false;
            }
        }
        self.verdicts[leg_index].replace(verdict) != Some(verdict)
    }

    fn report_verdict(
        &self,
        context: &mut Context,
        connection: Option<ConnectionId>,
        leg_index: usize,
    ) {
        if let Some(verdict) = self.verdicts[leg_index]
            && !(self.may_be_repeated && verdict == Verdict::Discarded)
        {
            let event = RelayEvent::Receipt {
                flow: self.grant.flow,
                sequence: self.sequence,
                leg_index: leg_index as u8,
                verdict,
            };
            match connection {
                Some(connection) => context.send_event(connection, event),
                None => context.outputs.push_back(EdgeOutput::UnreportedReceipt(event)),
            }
        }
    }
}

pub(super) struct Claim {
    pub rank: SessionRank,
    /// The flow that the sender expects, if it has named one.
    pub identity: Option<FlowIdentity>,
    /// The flow's name, unless the sender has stated none and the flow is not installed.
    pub name: Option<String>,
    /// Whether the sender has declared that it names the receivers of its messages.
    pub names_receivers: bool,
    /// Whether its latest message has named one.
    pub is_last_named: bool,
    /// That of `rank`.
    pub first_sequence: u64,
    /// The latest connection of the session, which may have ended.
    pub latest_connection: ConnectionId,
    /// The time by which all but the unresolved `messages` were delivered, if ever.
    pub drained_ns: u64,
    pub connection: Option<ConnectionId>,
    /// The last status sent to `connection`; `None` once the claim is released.
    pub reported_status: Option<IngressStatus>,
    /// The highest sequence number that was answered.
    pub last_sequence: Option<u64>,
    /// That of the last message that has left `messages`.
    forgotten_sequence: Option<u64>,
    /// The earliest time of the next request to move the flow to this relay.
    pub next_move_ns: u64,
    /// Accepted messages in sequence order. Policing and [`RETENTION_NS`] limit their number.
    messages: VecDeque<SentMessage>,
    /// Confirmations, with their egress, of messages that the sender's other home passed on before
    /// this one has read them. No egress repeats them.
    early_receipts: VecDeque<(RelayId, Receipt)>,
    /// The last earlier session that has sent messages, while those may still get receipts.
    predecessor: Option<Box<Self>>,
    /// The earlier sessions that had sent messages when they were replaced. Any session may be one once the list is full.
    replaced_sessions: Vec<u64>,
}

impl Claim {
    pub(crate) fn new(rank: SessionRank, connection: ConnectionId, drained_ns: u64) -> Self {
        Self {
            rank,
            identity: None,
            name: None,
            names_receivers: false,
            is_last_named: false,
            first_sequence: rank.get_first_sequence(),
            latest_connection: connection,
            drained_ns,
            connection: None,
            reported_status: None,
            last_sequence: None,
            forgotten_sequence: None,
            next_move_ns: 0,
            messages: VecDeque::with_capacity(1),
            early_receipts: VecDeque::new(),
            predecessor: None,
            replaced_sessions: Vec::new(),
        }
    }

    /// Passes the claim to another session. The receipts of the current one still reach its connection.
    pub(crate) fn replace_session(&mut self, rank: SessionRank, connection: ConnectionId) {
        let successor = Self::new(rank, connection, self.compute_drained_ns());
        let mut replaced = std::mem::replace(self, successor);
        self.name = replaced.name.take();
        self.predecessor = replaced.predecessor.take();
        self.replaced_sessions = std::mem::take(&mut replaced.replaced_sessions);
        if replaced.last_sequence.is_some()
            && self.replaced_sessions.len() < MAX_REPLACED_SESSION_COUNT
        {
            self.replaced_sessions.push(replaced.rank.session);
        }
        if replaced.has_messages() {
            self.predecessor = Some(Box::new(replaced));
        }
    }

    /// Returns whether the session may have sent messages before another one held the claim.
    pub(crate) fn may_have_returned(&self) -> bool {
        self.replaced_sessions.len() == MAX_REPLACED_SESSION_COUNT
            || self.replaced_sessions.contains(&self.rank.session)
    }

    /// Returns whether the session is connected, and has not released the claim.
    pub(crate) fn is_running(&self) -> bool {
        self.reported_status.is_some()
    }

    /// Describes the claim of `key` to the other home, unless it is released.
    pub(crate) fn describe_session(&self, now_ns: u64, key: ClaimKey) -> Option<ReportedClaim> {
        let rank = SessionRank {
            started_ns: self.rank.started_ns.saturating_sub_unsigned(now_ns),
            ..self.rank
        };
        self.is_running().then(|| ReportedClaim { key, name: self.name.clone(), rank })
    }

    pub(crate) fn prefetch_messages(&self) {
        self.messages.front().into_iter().chain(self.messages.back()).for_each(prefetch_value);
    }

    /// Returns false only if this claim has certainly not accepted message `sequence`.
    pub(crate) fn may_have_accepted(&self, sequence: u64) -> bool {
        self.forgotten_sequence.is_some_and(|last| (self.first_sequence..=last).contains(&sequence))
            || self.messages.binary_search_by_key(&sequence, |message| message.sequence).is_ok()
    }

    /// Returns the time after which no message of this or an earlier session can be delivered.
    pub(crate) fn compute_drained_ns(&self) -> u64 {
        let is_unresolved =
            |message: &&SentMessage| message.verdicts[..message.grant.leg_count].contains(&None);
        let last_unresolved = self.messages.iter().rfind(is_unresolved);
        self.drained_ns.max(last_unresolved.map_or(0, |message| message.expiry_ns))
    }

    pub(crate) fn has_messages(&self) -> bool {
        !self.messages.is_empty()
    }

    /// Returns the distance from `sequence` to the last accepted message, unless that has expired.
    pub(crate) fn compute_predecessor_distance(&self, now_ns: u64, sequence: u64) -> Option<u8> {
        let predecessor = self.messages.back().filter(|message| message.expiry_ns > now_ns)?;
        Some(u8::try_from(sequence.checked_sub(predecessor.sequence)?).unwrap_or(u8::MAX))
    }

    /// Records an accepted message. A leg without a route in `route_mask` is discarded at once.
    pub(crate) fn add_message(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        grant: &Arc<GrantSummary>,
        sequence: u64,
        [route_mask, rival_mask]: [u64; 2],
        may_be_repeated: bool,
    ) {
        let is_outdated = |message: &SentMessage| message.expiry_ns + RETENTION_NS < now_ns;
        while let Some(message) = self.messages.pop_front_if(|message| is_outdated(message)) {
            self.forgotten_sequence = Some(message.sequence);
        }
        self.predecessor.take_if(|claim| claim.messages.back().is_none_or(is_outdated));
        let mut message = SentMessage {
            sequence,
            expiry_ns: now_ns + grant.bound_ns,
            grant: grant.clone(),
            route_mask,
            rival_mask,
            verdicts: Default::default(),
            may_be_repeated,
        };
        for leg_index in 0..grant.leg_count {
            if route_mask & grant.compute_route_mask(leg_index, None) == 0 {
                message.verdicts[leg_index] = Some(Verdict::Discarded);
                message.report_verdict(context, self.connection, leg_index);
            }
        }
        self.messages.push_back(message);
        for _ in 0..self.early_receipts.len() {
            let Some((egress, receipt)) = self.early_receipts.pop_front() else { break };
            // This stores it again if it also covers later messages.
            self.handle_receipt(context, now_ns, egress, receipt);
        }
    }

    fn store_early_receipt(&mut self, egress: RelayId, receipt: Receipt) {
        let end_sequence = receipt.first_sequence.wrapping_add(receipt.count);
        let is_early = (self.last_sequence)
            .is_none_or(|last| end_sequence.wrapping_sub(last as u32) as i32 > 1);
        if is_early && receipt.verdict == Verdict::Delivered {
            if self.early_receipts.len() == MAX_EARLY_RECEIPT_COUNT {
                self.early_receipts.pop_front();
            }
            self.early_receipts.push_back((egress, receipt));
        }
    }

    pub(crate) fn handle_receipt(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        egress: RelayId,
        receipt: Receipt,
    ) {
        if let Some(predecessor) = &mut self.predecessor {
            predecessor.handle_receipt(context, now_ns, egress, receipt);
        }
        self.store_early_receipt(egress, receipt);
        let Some(last_sequence) = self.messages.back().map(|message| message.sequence) else {
            return;
        };
        let offset = receipt.first_sequence.wrapping_sub(last_sequence as u32) as i32;
        let Some(first_sequence) = last_sequence.checked_add_signed(offset.into()) else { return };
        let first_index =
            self.messages.partition_point(|message| message.sequence < first_sequence);
        let leg_index = receipt.leg_index.into();
        for message in self
            .messages
            .range_mut(first_index..)
            .take_while(|message| message.sequence - first_sequence < receipt.count.into())
        {
            if message.apply_verdict(egress, leg_index, receipt.verdict) {
                self.drained_ns = self.drained_ns.max(now_ns);
                context.counters.confirmed_message_count +=
                    u64::from(receipt.verdict == Verdict::Delivered);
                message.report_verdict(context, self.connection, leg_index);
            }
        }
    }

    /// Repeats the known verdicts for a client that has reconnected.
    pub(crate) fn repeat_verdicts(&self, context: &mut Context, now_ns: u64) {
        for message in
            self.messages.iter().filter(|message| message.expiry_ns + RETENTION_NS >= now_ns)
        {
            (0..message.grant.leg_count)
                .for_each(|leg_index| message.report_verdict(context, self.connection, leg_index));
        }
    }
}
