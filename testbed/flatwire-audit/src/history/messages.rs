//! Checks the messages of one flow.

use super::NS_PER_S;
use super::faults::Element;
use super::flows::FlowAudit;
use super::input::{Flow, Message};
use super::records::{DestinationRecord, Observation, Outcome};
use super::report::MissCause;
use super::routes::Leg;
use super::statistics::{LatencySample, Statistics};
use super::violation::{ViolationKind, Violations};

/// Time after the bound within which the sender has an outcome.
const OUTCOME_TIMEOUT_NS: u64 = NS_PER_S;
/// Allowance for the rounding of the times in `messages.csv`.
const ROUNDING_NS: u64 = 1_000;
/// An ingress overstates an age by up to the round trip to its client, for which the promises assume this.
const MAX_AGE_EXCESS_NS: u64 = 3_000_000;
const LONG_PATH_HOP_COUNT: usize = 8;

/// The flow's token bucket on scheduled times, so that a late load driver excuses no miss.
struct Contract<'a> {
    flow: &'a Flow,
    /// The time at which the bucket is full again.
    full_ns: u64,
}

impl Contract<'_> {
    /// Returns whether `message` conforms. One that does not takes a token too if `is_sent`.
    fn check_message(&mut self, message: &Message, is_sent: bool) -> bool {
        let flow = self.flow;
        let next_full_ns =
            self.full_ns.max(message.time_ns).saturating_add(flow.message_interval_ns);
        let depth_ns = flow.message_interval_ns.saturating_mul(flow.burst_messages.into());
        let is_conforming = message.size_bytes <= flow.max_message_bytes
            && (flow.open_time_ns..flow.close_time_ns.unwrap_or(u64::MAX))
                .contains(&message.time_ns)
            && next_full_ns - message.time_ns <= depth_ns.saturating_add(ROUNDING_NS);
        if is_conforming || is_sent {
            self.full_ns = next_full_ns;
        }
        is_conforming
    }
}

/// One offered message and one of its destinations.
struct Transfer {
    offer: Observation,
    is_accepted: Option<bool>,
    answer_ns: u64,
    is_conforming: bool,
    is_owed: bool,
    record: DestinationRecord,
}

impl Transfer {
    fn get_latency_ns(&self) -> Option<u64> {
        self.record.delivery.map(|delivery| delivery.time_ns.saturating_sub(self.offer.time_ns))
    }

    fn get_outcome(&self) -> Option<Outcome> {
        self.record.outcome.map(|(_, outcome)| outcome)
    }
}

fn is_long_leg(leg: &Leg) -> bool {
    leg.paths.iter().all(|path| path.links.len() >= LONG_PATH_HOP_COUNT)
}

impl FlowAudit<'_> {
    pub(crate) fn check_messages(
        &self,
        violations: &mut Violations,
        statistics: &mut Statistics<'_>,
    ) {
        let legs = self.analyze_legs();
        let mut contract = Contract { flow: self.flow, full_ns: 0 };
        let mut delayed_contract = Contract { ..contract };
        let mut offered_contract = Contract { ..contract };
        let mut last_delivery_rows = vec![0; self.flow.destinations.len()];
        let mut rejecting_since_ns = None;
        let has_long_leg = self.record.grant.iter().flat_map(|grant| &grant.legs).any(is_long_leg);
        for &message_index in &self.record.offered_messages {
            let message = &self.auditor.scenario.messages[message_index];
            let record = &self.auditor.messages[message_index];
            let (Some(offer), is_accepted) = (record.offer, record.is_accepted) else { continue };
            let answer_ns = record.answer_ns;
            let is_sent = is_accepted == Some(true) || answer_ns > offer.time_ns;
            let is_conforming = contract.check_message(message, is_accepted == Some(true));
            // The client library also spends a token on a message that the ingress then rejects.
            let may_be_policed =
                !delayed_contract.check_message(&self.delay_message(message, offer), is_sent);
            // Such a rejection breaks P3, but is no evidence of a lost grant.
            let has_expired = record.is_reported_expired
                && answer_ns.saturating_sub(offer.time_ns) + MAX_AGE_EXCESS_NS
                    >= self.get_bound_ns();
            // So is that of a message which a stalled sender offered together with earlier ones.
            let offered = Message { time_ns: offer.time_ns - self.replay_start_ns, ..*message };
            let is_late_burst = !offered_contract.check_message(&offered, is_sent)
                && record.is_reported_policed
                && offer.time_ns >= self.replay_start_ns + message.time_ns + self.get_bound_ns();
            let (mut miss_cause, mut is_owed_everywhere) = (None, true);
            for (leg_index, last_delivery_row) in last_delivery_rows.iter_mut().enumerate() {
                let is_owed = legs.get(leg_index).is_some_and(|leg| leg.is_owed(offer.time_ns));
                let record = self.auditor.destinations[record.first_destination_index + leg_index];
                let transfer = Transfer {
                    offer,
                    is_accepted,
                    answer_ns,
                    is_conforming: is_conforming && !may_be_policed,
                    is_owed,
                    record,
                };
                for kind in self.iter_violations(&transfer, *last_delivery_row) {
                    violations
                        .add(kind, || self.describe_transfer(message_index, leg_index, &transfer));
                    if kind == ViolationKind::OwedRejection && !has_expired && !is_late_burst {
                        rejecting_since_ns.get_or_insert(offer.time_ns);
                    }
                }
                *last_delivery_row =
                    record.delivery.map_or(*last_delivery_row, |row| row.row_index);
                if let Some(sample) = self.create_sample(message_index, leg_index, &transfer) {
                    statistics.add_delivery(self.flow, self.get_bound_ns(), sample);
                }
                miss_cause = miss_cause.into_iter().chain(self.find_miss_cause(&transfer)).min();
                is_owed_everywhere &= is_owed;
            }
            rejecting_since_ns = rejecting_since_ns.filter(|_| is_accepted != Some(true));
            statistics.add_offer(message, offer.time_ns - self.replay_start_ns);
            if is_conforming {
                statistics.add_conforming(message_index, is_owed_everywhere, miss_cause);
                let report = &mut statistics.get_class_mut(&self.flow.class).report;
                let (is_missed, end_ns) =
                    (miss_cause.is_some(), offer.time_ns + self.get_bound_ns());
                report.eight_hop_conforming_count += u64::from(has_long_leg);
                report.eight_hop_missed_count += u64::from(has_long_leg && is_missed);
                report.missed_without_home_count +=
                    u64::from(is_missed && self.has_lost_all_homes(end_ns));
            } else if miss_cause.is_some() {
                statistics.get_class_mut(&self.flow.class).report.failed_nonconforming_count += 1;
            }
        }
        let times_ns = rejecting_since_ns.zip(self.timeline.first_planner_fault_ns);
        if let Some((since_ns, _)) = times_ns.filter(|(since_ns, fault_ns)| since_ns >= fault_ns) {
            violations.add(ViolationKind::DroppedFlow, || {
                format!("flow {} accepted no message from {since_ns} ns on", self.flow.name)
            });
        }
    }

    /// Moves `message` to the time of its offer if its sender was paused. Its token is then taken
    /// later, which can put a message long after the pause outside the contract.
    fn delay_message(&self, message: &Message, offer: Observation) -> Message {
        let sender = Element::Endpoint(self.flow.source);
        let is_paused = self
            .timeline
            .is_paused(sender, &(self.replay_start_ns + message.time_ns..offer.time_ns));
        let time_ns =
            if is_paused { offer.time_ns - self.replay_start_ns } else { message.time_ns };
        Message { time_ns, ..*message }
    }

    fn get_bound_ns(&self) -> u64 {
        self.record.grant.as_ref().map_or(self.flow.deadline_ns, |grant| grant.bound_ns)
    }

    fn is_late(&self, transfer: &Transfer) -> bool {
        transfer.get_latency_ns() > Some(self.get_bound_ns() + self.auditor.clock_error_ns)
    }

    fn is_open(&self, time_ns: u64) -> bool {
        let close_ns =
            self.flow.close_time_ns.map_or(u64::MAX, |ns| self.replay_start_ns.saturating_add(ns));
        self.record.decided_ns < time_ns && time_ns < close_ns
    }

    fn iter_violations(
        &self,
        transfer: &Transfer,
        last_delivery_row: u64,
    ) -> impl Iterator<Item = ViolationKind> + use<> {
        use ViolationKind::*;
        let Transfer { offer, is_conforming, is_owed, record, .. } = *transfer;
        let (delivery, outcome) = (record.delivery, transfer.get_outcome());
        let [is_accepted, is_rejected] =
            [true, false].map(|value| transfer.is_accepted == Some(value));
        let is_premature = |row: Observation| {
            offer.time_ns.saturating_sub(row.time_ns) > self.auditor.clock_error_ns
        };
        let rejection_ns = is_rejected.then_some(transfer.answer_ns);
        let result_ns = record.outcome.map(|(time_ns, _)| time_ns).or(rejection_ns);
        let is_outcome_late = result_ns.is_some_and(|time_ns| {
            let sender = Element::Endpoint(self.flow.source);
            time_ns.saturating_sub(offer.time_ns) > self.get_bound_ns() + OUTCOME_TIMEOUT_NS
                && !self.timeline.is_paused(sender, &(offer.time_ns..time_ns))
        });
        let false_outcome = delivery.map_or(Outcome::Confirmed, |_| Outcome::NotDelivered);
        [
            (Reordering, delivery.is_some_and(|row| row.row_index < last_delivery_row)),
            (Corruption, delivery.is_some_and(|row| row.crc32 != offer.crc32)),
            (UnexpectedDelivery, delivery.is_some_and(|row| is_rejected || is_premature(row))),
            (LateDelivery, self.is_late(transfer)),
            (SilentLoss, !is_rejected && outcome.is_none()),
            (ConflictingOutcome, is_rejected && outcome.is_some()),
            (ConflictingOutcome, is_accepted && self.record.is_refused),
            (LateOutcome, is_outcome_late),
            (FalseOutcome, outcome == Some(false_outcome)),
            (
                OwedMiss,
                is_owed && !is_rejected && (is_accepted || is_conforming) && delivery.is_none(),
            ),
            (OwedRejection, is_owed && is_rejected && is_conforming && self.is_open(offer.time_ns)),
        ]
        .into_iter()
        .filter_map(|(kind, is_violated)| is_violated.then_some(kind))
    }

    fn find_miss_cause(&self, transfer: &Transfer) -> Option<MissCause> {
        let has_failed =
            transfer.get_outcome().is_some_and(|outcome| outcome != Outcome::Confirmed);
        let is_rejected = transfer.is_accepted == Some(false);
        match transfer.record.delivery {
            Some(row) if row.crc32 != transfer.offer.crc32 => Some(MissCause::Corrupted),
            Some(_) if self.is_late(transfer) => Some(MissCause::Late),
            Some(_) => has_failed.then_some(MissCause::Unconfirmed),
            None if self.record.grant.is_none() => Some(MissCause::Refused),
            None if is_rejected && transfer.offer.time_ns <= self.record.decided_ns => {
                Some(MissCause::SetupPending)
            }
            None if is_rejected => Some(MissCause::Rejected),
            None if has_failed => Some(MissCause::Failed),
            None => Some(MissCause::Lost),
        }
    }

    fn create_sample(
        &self,
        message_index: usize,
        leg_index: usize,
        transfer: &Transfer,
    ) -> Option<LatencySample> {
        let latency_ns = transfer.get_latency_ns()?;
        let leg = &self.record.grant.as_ref()?.legs[leg_index];
        let propagation_ns = leg.paths.iter().map(|path| path.propagation_ns).min();
        let (crashes_ns, offered_ns) = (&self.timeline.crash_times_ns, transfer.offer.time_ns);
        let crash_count = crashes_ns.partition_point(|&ns| ns <= offered_ns + latency_ns);
        let last_crash_ns = crashes_ns[..crash_count].last();
        Some(LatencySample {
            message_index,
            latency_ns,
            eight_hop_propagation_ns: propagation_ns.filter(|_| is_long_leg(leg)),
            is_after_crash: last_crash_ns
                .is_some_and(|&ns| offered_ns.saturating_sub(ns) < NS_PER_S),
        })
    }

    fn describe_transfer(
        &self,
        message_index: usize,
        leg_index: usize,
        transfer: &Transfer,
    ) -> String {
        format!(
            "flow {}, message {message_index} to {}, offered at {:.6} s: accepted {:?}, latency_ns {:?}, outcome {:?}",
            self.flow.name,
            self.auditor.scenario.endpoints[self.flow.destinations[leg_index]].name,
            (transfer.offer.time_ns - self.replay_start_ns) as f64 / 1e9,
            transfer.is_accepted,
            transfer.get_latency_ns(),
            transfer.get_outcome(),
        )
    }
}
