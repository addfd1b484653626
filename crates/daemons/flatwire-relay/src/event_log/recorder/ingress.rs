//! The events of trips for which this relay is an ingress.
//!
//! A trip has one outcome, which is its sender's. This relay's own rejection or missing receipt is
//! not conclusive, so it waits for the sender's report, and is recorded only if none arrives.

use std::sync::Arc;

use flatwire_flow::Outcome;
use flatwire_flow::api::{OutcomeReport, Rejection, RelayEvent, Verdict};
use flatwire_management::FailureKind;
use flatwire_model::{EndpointId, FlowId, Grant, LinkId, MAX_NAME_BYTES, Network, RelayId};
use flatwire_node::ConnectionId;

use super::{
    MAX_REJECTION_COUNT, Recorder, TripKey, describe_failure, describe_outcome, describe_trip,
    truncate_text,
};
use crate::event_log::entry::{EventKind, Fields};
use crate::event_log::recorded_legs::SentKey;
use crate::event_log::trip::{FailureCause, Trip};

/// One leg of a trip that this ingress has answered, until its outcome is known.
pub(super) struct SentTrip {
    pub trip: Arc<Trip>,
    /// Why this ingress has not seen the trip delivered.
    cause: FailureCause,
    /// Whether the sender has reported `unconfirmed`.
    is_unconfirmed: bool,
    /// Whether the source had two home relays when the trip arrived.
    has_other_home: bool,
    /// Whether only the other home has routes for the trip, and its sender reports outcomes. This
    /// relay then rejects every copy, which is no evidence of a failure.
    is_redundant_copy: bool,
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
        connection: ConnectionId,
        flow: FlowId,
        sequence: u64,
        answer: Result<(), Rejection>,
    ) {
        let Some(trip) = self.submitted_trips.remove(&(flow, sequence)).or_else(|| {
            let grant = self.find_trip_grant(flow)?;
            let is_probe = self.submitted_probes.contains_key(&(flow, sequence));
            (!is_probe).then(|| Arc::new(Trip::new(now_ns, grant, now_ns, &[])))
        }) else {
            return;
        };
        let cause = answer.err().map_or(FailureCause::NoReceipt, FailureCause::RejectedByIngress);
        let has_other_home = has_other_home(&self.network, &trip);
        let is_redundant_copy = answer.is_err()
            && starts_at_other_relay(&trip.grant, self.relay)
            && self.clients.get(&connection).is_some_and(|client| client.reports_outcomes);
        for leg_index in (0..).take(trip.grant.spec.destinations.len()) {
            let sent = SentTrip {
                trip: trip.clone(),
                cause,
                is_unconfirmed: false,
                has_other_home,
                is_redundant_copy,
            };
            self.sent_trips.insert((flow, sequence, leg_index), sent);
        }
        if answer.is_ok() {
            let fields = describe_trip(trip, Some(sequence));
            self.push_trip_entry(EventKind::Accepted, fields);
        }
    }

    /// Counts a rejected trip. `fields` must have a `grant` or a `request`.
    pub(super) fn record_rejection(&mut self, now_ns: u64, fields: Fields, kind: FailureKind) {
        let Some(flow) = fields.find_flow() else { return };
        self.count_outcome(EventKind::Rejected, &fields);
        let fields = self.count_failure(now_ns, fields, kind);
        let count = self.rejection_counts.entry(flow).or_default();
        *count += 1;
        if *count <= MAX_REJECTION_COUNT {
            self.push_trip_entry(EventKind::Rejected, fields);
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
        if verdict == Verdict::NotDelivered || !sent.has_other_home {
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
            (_, None) if self.recorded_legs.contains_leg(key) => {}
            // A fenced gateway has sent its partner's trip.
            (_, None) if self.submitted_probes.contains_key(&(flow, sequence)) => {}
            (Err(rejection), sent) => {
                self.recorded_legs.insert_leg(key, true);
                let fields = match sent.map(|sent| sent.trip.clone()) {
                    Some(trip) => {
                        let keys = (flow, sequence, 0)..=(flow, sequence, u8::MAX);
                        self.sent_trips.extract_if(keys, |_, _| true).for_each(drop);
                        describe_trip(trip, Some(sequence))
                    }
                    None => describe_report(source, report),
                };
                let cause = Some(FailureCause::RejectedByIngress(rejection));
                self.record_rejection(now_ns, Fields { cause, ..fields }, FailureKind::Failed);
            }
            (Ok(Outcome::Confirmed), None) => {}
            (Ok(Outcome::NotDelivered), None) => {
                self.record_unknown_leg(now_ns, source, report, EventKind::NotDelivered)
            }
            (Ok(Outcome::Unconfirmed), None) => {
                self.record_unknown_leg(now_ns, source, report, EventKind::Unconfirmed)
            }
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

    /// Records the reported failure of a leg that this run of the relay has not seen.
    fn record_unknown_leg(
        &mut self,
        now_ns: u64,
        source: EndpointId,
        report: &OutcomeReport,
        event: EventKind,
    ) {
        let &OutcomeReport { flow, sequence, leg_index, .. } = report;
        let fields = Fields {
            destination: self
                .find_outgoing_grant(source, flow)
                .and_then(|grant| grant.spec.destinations.get(usize::from(leg_index)).copied()),
            cause: Some(FailureCause::UnknownToIngress),
            ..describe_report(source, report)
        };
        let is_counted = self.recorded_legs.has_failed_leg(flow, sequence);
        let kind = if is_counted { FailureKind::Nothing } else { FailureKind::Failed };
        let fields = self.count_failure(now_ns, fields, kind);
        self.recorded_legs.insert_leg((flow, sequence, leg_index), true);
        self.record_outcome(event, fields);
    }

    /// Records a leg that has had no conclusive receipt or report for 1 s after its bound.
    pub(super) fn record_timeout(
        &mut self,
        now_ns: u64,
        key: SentKey,
        sent: SentTrip,
        down_links: &Arc<[LinkId]>,
    ) {
        if sent.is_redundant_copy && !sent.is_unconfirmed {
            return;
        }
        self.recorded_legs.insert_leg(key, true);
        let (_, sequence, leg_index) = key;
        let is_certain = sent.is_unconfirmed || !sent.has_other_home;
        let kind = if is_certain { FailureKind::Failed } else { FailureKind::Unknown };
        if !sent.is_rejected() || sent.is_unconfirmed {
            let fields = describe_failure(sent.create_trip_key(key), sent.trip, sent.cause);
            let fields = Fields { down_links: Some(down_links.clone()), ..fields };
            let fields = self.count_failure(now_ns, fields, kind);
            self.record_outcome(EventKind::Unconfirmed, fields);
        } else if leg_index == 0 {
            let fields = describe_trip(sent.trip, Some(sequence));
            self.record_rejection(now_ns, Fields { cause: Some(sent.cause), ..fields }, kind);
        }
    }

    fn record_leg(&mut self, now_ns: u64, key: SentKey, is_confirmed: bool) {
        let Some(sent) = self.sent_trips.remove(&key) else { return };
        self.recorded_legs.insert_leg(key, !is_confirmed);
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

/// Identifies a trip without its grant, which a relay that has restarted may lack.
fn describe_report(source: EndpointId, report: &OutcomeReport) -> Fields {
    Fields {
        request: Some((source, truncate_text(&report.name, MAX_NAME_BYTES))),
        sequence: Some(report.sequence),
        ..Fields::default()
    }
}

/// Returns whether `grant` has routes, none of which starts at `relay`.
fn starts_at_other_relay(grant: &Grant, relay: RelayId) -> bool {
    let mut routes = grant.legs.iter().flat_map(|leg| &leg.routes).peekable();
    routes.peek().is_some() && routes.all(|route| route.ingress != relay)
}

fn has_other_home(network: &Network, trip: &Trip) -> bool {
    network.get_endpoint(trip.grant.spec.source).home_relays.len() > 1
}
