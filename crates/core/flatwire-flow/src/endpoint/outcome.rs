//! Reduces the statements of both ingresses to one answer and one outcome for each destination.

mod snapshot;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use flatwire_model::{FlowClass, FlowId, NS_PER_MS};
use serde::{Deserialize, Serialize};

pub(super) use self::snapshot::MessageSnapshot;
use super::home::Context;
use super::outcome_reports::OutcomeReports;
use super::session::Session;
use super::{EndpointEvent, MAX_HOME_COUNT, Outcome};
use crate::api::{ClientRequest, FlowInfo, Message, OutcomeReport, Rejection, Verdict};
use crate::clock::ClockOffset;

/// How long past its bound a message waits for receipts. The rest of the promised second is for
/// the timer and the application's event queue.
const RECEIPT_TIMEOUT_NS: u64 = 850 * NS_PER_MS;

pub(super) type MessageKey = (FlowId, u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Answer {
    #[default]
    Unsent,
    Awaited,
    Accepted,
    Rejected,
}

/// What one ingress has reported about a message.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Attempt {
    answer: Answer,
    /// A connection ended before the answer, so a later negative statement may omit a sent copy.
    is_uncertain: bool,
    discarded_leg_mask: u32,
}

impl Attempt {
    /// Returns the legs on which this ingress certainly delivers nothing.
    fn get_excluded_leg_mask(&self) -> u32 {
        match self.answer {
            _ if self.is_uncertain => 0,
            Answer::Unsent | Answer::Rejected => u32::MAX,
            Answer::Awaited | Answer::Accepted => self.discarded_leg_mask,
        }
    }
}

#[derive(Debug)]
struct Outstanding {
    /// Its origin is on the client's clock.
    message: Message,
    /// The identifier of the flow in the application's call, and so in the events.
    handle: FlowId,
    class: FlowClass,
    /// The flow's name if it carries trips, whose results the homes record.
    trip_name: Option<String>,
    expiry_ns: u64,
    unresolved_leg_mask: u32,
    /// Whether a home that has rejected the message may have policed it first.
    was_policed: bool,
    attempts: [Attempt; MAX_HOME_COUNT],
}

impl Outstanding {
    fn transmit(&mut self, context: &mut Context, home_index: usize, offset: ClockOffset) {
        self.attempts[home_index].answer = Answer::Awaited;
        let origin_ns = context.to_earliest_relay_ns(home_index, offset, self.message.origin_ns);
        if self.class == FlowClass::Trip {
            context.record_trip(self.message.origin_ns, home_index);
        }
        context.send_flow_request(
            home_index,
            self.class,
            ClientRequest::Send(Message { origin_ns, ..self.message.clone() }),
        );
    }

    fn is_accepted(&self) -> bool {
        self.attempts.iter().any(|attempt| attempt.answer == Answer::Accepted)
    }

    fn get_excluded_leg_mask(&self) -> u32 {
        self.attempts.iter().fold(u32::MAX, |mask, attempt| mask & attempt.get_excluded_leg_mask())
    }

    /// Reports `outcome` for each leg in `leg_mask` that has none yet.
    fn resolve_legs(
        &mut self,
        context: &mut Context,
        reports: &mut OutcomeReports,
        leg_mask: u32,
        outcome: Outcome,
    ) {
        let (flow, sequence) = (self.handle, self.message.sequence);
        while self.unresolved_leg_mask & leg_mask != 0 {
            let leg_index = (self.unresolved_leg_mask & leg_mask).trailing_zeros() as usize;
            self.unresolved_leg_mask &= !(1 << leg_index);
            context.events.push_back(EndpointEvent::Outcome { flow, sequence, leg_index, outcome });
            self.report_result(context, reports, leg_index as u8, Ok(outcome));
        }
    }

    /// Tells the homes the result of a trip, which none of them can know alone.
    fn report_result(
        &self,
        context: &mut Context,
        reports: &mut OutcomeReports,
        leg_index: u8,
        result: Result<Outcome, Rejection>,
    ) {
        let (Some(name), Message { flow, sequence, .. }) = (&self.trip_name, &self.message) else {
            return;
        };
        if crate::probe::is_probe(context.is_gateway, &self.message.payload) {
            return;
        }
        for (home_index, attempt) in self.attempts.iter().enumerate() {
            if attempt.answer == Answer::Unsent && context.get_offset(home_index).is_none() {
                continue;
            }
            let (flow, sequence, name) = (*flow, *sequence, name.clone());
            let report = OutcomeReport { flow, name, sequence, leg_index, result };
            reports.send_report(context, home_index, report);
        }
    }
}

/// The messages that lack an outcome. Policing and the receipt timeout limit their number.
#[derive(Debug, Default)]
pub(super) struct Outcomes {
    messages: BTreeMap<MessageKey, Outstanding>,
    expiries: BTreeSet<(u64, MessageKey)>,
    reports: OutcomeReports,
    /// The only destinations that get the messages of a flow name, for the names that have such a limit.
    pub allowed_destinations: BTreeMap<String, Vec<String>>,
}

impl Outcomes {
    /// Sends message `sequence` of `session` to every attached home.
    pub(crate) fn send(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        session: &Session,
        (handle, sequence): MessageKey,
        payload: Bytes,
    ) {
        let (info, flow) = (&session.info, session.info.flow);
        let find_latest = |flow| {
            self.messages.range((flow, session.first_sequence)..(flow, sequence)).next_back()
        };
        let predecessor = find_latest(flow).or_else(|| find_latest(session.predecessor?));
        let predecessor = predecessor.filter(|(_, predecessor)| predecessor.expiry_ns >= now_ns);
        let predecessor_gap_ns =
            predecessor.map_or(0, |(_, earlier)| now_ns.saturating_sub(earlier.message.origin_ns));
        let predecessor_distance = predecessor
            .map_or(0, |((_, earlier), _)| u8::try_from(sequence - earlier).unwrap_or(u8::MAX));
        let mut outstanding = Outstanding {
            message: Message {
                flow,
                sequence,
                predecessor_distance,
                predecessor_gap_ns,
                timestamp: (info.spec.class == FlowClass::Trip)
                    .then(|| context.create_timestamp(now_ns)),
                origin_ns: now_ns,
                is_provisional: false,
                age_excess_ns: None,
                included_pause_ns: 0,
                receivers: session.select_receivers(context),
                is_sole_home: session.lacks_home(context),
                excluded_leg_mask: self.compute_excluded_leg_mask(info),
                payload,
            },
            handle,
            class: info.spec.class,
            trip_name: (info.spec.class == FlowClass::Trip).then(|| info.name.clone()),
            expiry_ns: now_ns + info.bound_ns,
            unresolved_leg_mask: (1 << info.spec.destinations.len()) - 1,
            was_policed: false,
            attempts: Default::default(),
        };
        for (home_index, offset) in context.iter_attached() {
            outstanding.transmit(context, home_index, offset);
        }
        self.expiries.insert((outstanding.expiry_ns, (flow, sequence)));
        self.messages.insert((flow, sequence), outstanding);
    }

    /// Returns the earliest origin of a message of `session` that expires after all its unresolved messages
    /// on its previous flow. A receiver holds a message for its predecessors only within its own bound.
    pub(crate) fn compute_ordered_origin_ns(&self, session: &Session) -> u64 {
        let Some(flow) = session.predecessor else { return 0 };
        let latest = self.messages.range((flow, 0)..=(flow, u64::MAX)).next_back();
        latest.map_or(0, |(_, message)| message.expiry_ns.saturating_sub(session.info.bound_ns))
    }

    fn compute_excluded_leg_mask(&self, info: &FlowInfo) -> u32 {
        let Some(allowed) = self.allowed_destinations.get(&info.name) else { return 0 };
        let legs = info.spec.destinations.iter().enumerate();
        legs.map(|(leg_index, name)| u32::from(!allowed.contains(name)) << leg_index).sum()
    }

    /// Repeats the unexpired messages that a home did not answer before it was disconnected.
    /// `is_repeatable` selects those whose age is known, and whose session the home has a claim of.
    pub(crate) fn handle_attached(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
        offset: ClockOffset,
        is_repeatable: impl Fn(MessageKey) -> bool,
    ) {
        self.reports.handle_attached(context, now_ns, home_index);
        for (&key, outstanding) in &mut self.messages {
            let attempt = &mut outstanding.attempts[home_index];
            if attempt.answer == Answer::Awaited {
                attempt.is_uncertain = true;
                if outstanding.expiry_ns > now_ns && is_repeatable(key) {
                    outstanding.transmit(context, home_index, offset);
                }
            }
        }
    }

    /// Returns whether this completes the rejection of a message that no home has taken a token for.
    pub(crate) fn handle_rejection(
        &mut self,
        context: &mut Context,
        home_index: usize,
        key: MessageKey,
        rejection: Rejection,
    ) -> bool {
        use Rejection::{AwaitingPlanner, Draining, Expired, NotOpen};
        let Some(outstanding) = self.messages.get_mut(&key) else { return false };
        outstanding.was_policed |=
            !matches!(rejection, AwaitingPlanner | Draining | Expired | NotOpen);
        let has_token = outstanding.was_policed || outstanding.is_accepted();
        self.handle_answer(context, home_index, key, Err(rejection));
        !has_token && !self.messages.contains_key(&key)
    }

    /// Returns the latest expiry of the messages of `flow` before `end_sequence` that no home has accepted yet.
    pub(crate) fn find_unanswered_expiry_ns(
        &self,
        (flow, end_sequence): MessageKey,
    ) -> Option<u64> {
        let messages =
            self.messages.range((flow, 0)..(flow, end_sequence)).map(|(_, message)| message);
        messages.rev().find(|message| !message.is_accepted()).map(|message| message.expiry_ns)
    }

    pub(crate) fn handle_answer(
        &mut self,
        context: &mut Context,
        home_index: usize,
        key: MessageKey,
        answer: Result<(), Rejection>,
    ) {
        let Some(outstanding) = self.messages.get_mut(&key) else { return };
        if outstanding.attempts[home_index].answer != Answer::Awaited {
            return;
        }
        let (flow, sequence) = (outstanding.handle, key.1);
        let was_accepted = outstanding.is_accepted();
        outstanding.attempts[home_index].answer =
            if answer.is_ok() { Answer::Accepted } else { Answer::Rejected };
        match answer {
            _ if was_accepted => {}
            Ok(()) => context.events.push_back(EndpointEvent::Accepted { flow, sequence }),
            Err(rejection) if outstanding.get_excluded_leg_mask() == u32::MAX => {
                outstanding.unresolved_leg_mask = 0;
                context.events.push_back(EndpointEvent::Rejected { flow, sequence, rejection });
                outstanding.report_result(context, &mut self.reports, 0, Err(rejection));
            }
            Err(_) => {}
        }
        self.resolve_excluded_legs(context, key);
    }

    pub(crate) fn handle_receipt(
        &mut self,
        context: &mut Context,
        home_index: usize,
        key: MessageKey,
        leg_index: u8,
        verdict: Verdict,
    ) {
        // A receipt implies acceptance, whose event may have been lost with a connection.
        self.handle_answer(context, home_index, key, Ok(()));
        let Some(outstanding) = self.messages.get_mut(&key) else { return };
        let leg_mask = 1u32.unbounded_shl(leg_index.into());
        match verdict {
            Verdict::Delivered => {
                outstanding.resolve_legs(context, &mut self.reports, leg_mask, Outcome::Confirmed)
            }
            Verdict::NotDelivered => outstanding.resolve_legs(
                context,
                &mut self.reports,
                leg_mask,
                Outcome::NotDelivered,
            ),
            Verdict::Discarded => outstanding.attempts[home_index].discarded_leg_mask |= leg_mask,
        }
        self.resolve_excluded_legs(context, key);
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, now_ns: u64) {
        self.reports.handle_timeout(context, now_ns);
        while self.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns)
            && let Some((_, key)) = self.expiries.pop_first()
            && let Some(mut outstanding) = self.messages.remove(&key)
        {
            outstanding.resolve_legs(context, &mut self.reports, u32::MAX, Outcome::Unconfirmed);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.expiries.first().map(|(expiry_ns, _)| expiry_ns + RECEIPT_TIMEOUT_NS)
    }

    /// Fails the legs that every ingress excludes, and removes the message once no leg is left.
    fn resolve_excluded_legs(&mut self, context: &mut Context, key: MessageKey) {
        let Some(outstanding) = self.messages.get_mut(&key) else { return };
        outstanding.resolve_legs(
            context,
            &mut self.reports,
            outstanding.get_excluded_leg_mask(),
            Outcome::NotDelivered,
        );
        if outstanding.unresolved_leg_mask == 0 {
            self.expiries.remove(&(outstanding.expiry_ns, key));
            self.messages.remove(&key);
        }
    }
}
