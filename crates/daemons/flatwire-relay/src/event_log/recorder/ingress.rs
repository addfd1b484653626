//! The events of trips for which this relay is an ingress.
//!
//! A trip has one outcome, which is its sender's. This relay's own rejection or missing receipt is
//! not conclusive, so it waits for the sender's report, and is recorded only if none arrives.

use std::sync::Arc;

use flatwire_flow::Outcome;
use flatwire_flow::api::{OutcomeReport, Rejection, RelayEvent, Verdict};
use flatwire_model::{EndpointId, FlowId, Grant, LinkId, MAX_NAME_BYTES, Network};

use super::{
    MAX_REJECTION_COUNT, Recorder, TripKey, describe_failure, describe_outcome, describe_trip,
    truncate_text,
};
use crate::event_log::entry::{EventKind, EventStream, Fields};
use crate::event_log::recent_failures::Failure;
use crate::event_log::trip::{FailureCause, Trip};

/// A message's flow, sequence number and leg index.
pub(super) type SentKey = (FlowId, u64, u8);

/// One leg of a trip that this ingress has answered, until its outcome is known.
pub(super) struct SentTrip {
    pub trip: Arc<Trip>,
    /// Why this ingress has not seen the trip delivered.
    cause: FailureCause,
    /// Whether the sender has reported `unconfirmed`.
    is_unconfirmed: bool,
}

impl SentTrip {
    fn create_trip_key(&self, (flow, sequence, leg_index): SentKey) -> TripKey {
        (flow, self.trip.grant.spec.destinations[usize::from(leg_index)], sequence)
    }

    fn is_rejected(&self) -> bool {
        matches!(self.cause, FailureCause::RejectedByIngress(_))
    }
}

impl Recorder {
    /// Takes this ingress's answer to a message. Ignores it unless `flow` is a trip flow.
    pub(super) fn handle_answer(
        &mut self,
        now_ns: u64,
        flow: FlowId,
        sequence: u64,
        answer: Result<(), Rejection>,
    ) {
        let Some(trip) = self.submitted_trips.remove(&(flow, sequence)).or_else(|| {
            self.find_trip_grant(flow).map(|grant| Trip::new(now_ns, grant, now_ns, &[]))
        }) else {
            return;
        };
        let cause = answer.err().map_or(FailureCause::NoReceipt, FailureCause::RejectedByIngress);
        for leg_index in (0..).take(trip.grant.spec.destinations.len()) {
            let sent = SentTrip { trip: trip.clone(), cause, is_unconfirmed: false };
            self.sent_trips.insert((flow, sequence, leg_index), sent);
        }
        if answer.is_ok() {
            let fields = describe_trip(trip, Some(sequence));
            self.push_entry(EventStream::Trips, EventKind::Accepted, fields);
        }
    }

    /// Counts a rejected trip. `fields` must have a `grant` or a `request`.
    pub(super) fn record_rejection(&mut self, now_ns: u64, fields: Fields, failure: Failure) {
        let Some(flow) = fields.find_flow() else { return };
        self.trip_counters.count_event(EventKind::Rejected);
        self.recent_failures.count_failure(now_ns, flow.clone(), failure);
        let count = self.rejection_counts.entry(flow).or_default();
        *count += 1;
        if *count <= MAX_REJECTION_COUNT {
            self.push_entry(EventStream::Trips, EventKind::Rejected, fields);
        }
    }

    /// Takes a [`RelayEvent::Receipt`], whether or not its sender is still connected and its flow open.
    pub(crate) fn handle_receipt(&mut self, now_ns: u64, event: &RelayEvent) {
        let &RelayEvent::Receipt { flow, sequence, leg_index, verdict } = event else { return };
        let key = (flow, sequence, leg_index);
        let Some(sent) = self.sent_trips.get_mut(&key) else { return };
        match verdict {
            Verdict::Delivered => return self.record_leg(now_ns, key, true),
            Verdict::NotDelivered => sent.cause = FailureCause::ReportedByReceiver,
            Verdict::Discarded => sent.cause = FailureCause::Discarded,
        }
        // After `Discarded`, the copy that the other ingress sent may still be delivered.
        if verdict == Verdict::NotDelivered || !has_other_home(&self.network, &sent.trip) {
            self.record_leg(now_ns, key, false);
        }
    }

    /// Takes the result that the sender at `source` got for a trip.
    pub(super) fn handle_outcome_report(
        &mut self,
        now_ns: u64,
        source: EndpointId,
        report: &OutcomeReport,
    ) {
        let &OutcomeReport { flow, sequence, leg_index, result, .. } = report;
        let key = (flow, sequence, leg_index);
        let sent = self.sent_trips.get_mut(&key);
        match (result, sent.filter(|sent| sent.trip.grant.spec.source == source)) {
            (Err(rejection), sent) => {
                let fields = match sent.map(|sent| sent.trip.clone()) {
                    Some(trip) => {
                        let keys = (flow, sequence, 0)..=(flow, sequence, u8::MAX);
                        self.sent_trips.extract_if(keys, |_, _| true).for_each(drop);
                        describe_trip(trip, Some(sequence))
                    }
                    // A relay that has restarted may lack the grant.
                    None => Fields {
                        request: Some((source, truncate_text(&report.name, MAX_NAME_BYTES))),
                        sequence: Some(sequence),
                        ..Fields::default()
                    },
                };
                let cause = Some(FailureCause::RejectedByIngress(rejection));
                self.record_rejection(
                    now_ns,
                    Fields { cause, ..fields },
                    Failure::Certain(sequence),
                );
            }
            (Ok(_), None) => {}
            (Ok(Outcome::Confirmed), Some(_)) => self.record_leg(now_ns, key, true),
            (Ok(Outcome::NotDelivered), Some(sent)) => {
                if sent.cause == FailureCause::NoReceipt {
                    sent.cause = FailureCause::ReportedBySender;
                }
                self.record_leg(now_ns, key, false);
            }
            // Its row waits for the timeout, by which the links that failed are known.
            (Ok(Outcome::Unconfirmed), Some(sent)) => sent.is_unconfirmed = true,
        }
    }

    /// Records a leg that has had no conclusive receipt or report for 1 s after its bound.
    pub(super) fn record_timeout(
        &mut self,
        now_ns: u64,
        key: SentKey,
        sent: SentTrip,
        down_links: &Arc<[LinkId]>,
    ) {
        let (_, sequence, leg_index) = key;
        let is_certain = sent.is_unconfirmed || !has_other_home(&self.network, &sent.trip);
        let failure = if is_certain { Failure::Certain(sequence) } else { Failure::Local };
        if !sent.is_rejected() || sent.is_unconfirmed {
            self.count_failure(now_ns, &sent.trip, failure);
            let fields = describe_failure(sent.create_trip_key(key), sent.trip, sent.cause);
            let fields = Fields { down_links: Some(down_links.clone()), ..fields };
            self.record_outcome(EventKind::Unconfirmed, fields);
        } else if leg_index == 0 {
            let fields = describe_trip(sent.trip, Some(sequence));
            self.record_rejection(now_ns, Fields { cause: Some(sent.cause), ..fields }, failure);
        }
    }

    fn record_leg(&mut self, now_ns: u64, key: SentKey, is_confirmed: bool) {
        let Some(sent) = self.sent_trips.remove(&key) else { return };
        let key = sent.create_trip_key(key);
        if is_confirmed {
            self.record_outcome(EventKind::Confirmed, describe_outcome(key, sent.trip, None));
        } else {
            self.record_failure(now_ns, key, sent.trip, sent.cause);
        }
    }

    pub(super) fn find_outgoing_grant(
        &self,
        source: EndpointId,
        flow: FlowId,
    ) -> Option<Arc<Grant>> {
        self.find_trip_grant(flow).filter(|grant| grant.spec.source == source)
    }
}

fn has_other_home(network: &Network, trip: &Trip) -> bool {
    network.get_endpoint(trip.grant.spec.source).home_relays.len() > 1
}
