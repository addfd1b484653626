//! The events of trips for which this relay is an ingress.

use std::sync::Arc;

use flatwire_flow::api::{RelayEvent, Verdict};
use flatwire_model::{EndpointId, FlowId, Grant};

use super::{MAX_REJECTION_COUNT, PendingTrip, Recorder, describe_outcome, describe_trip};
use crate::event_log::entry::{EventKind, EventStream, Fields};
use crate::event_log::trip::{FailureCause, Trip};

impl Recorder {
    /// Returns `None` unless `flow` is a trip flow.
    pub(super) fn take_submitted_trip(
        &mut self,
        now_ns: u64,
        flow: FlowId,
        sequence: u64,
    ) -> Option<Arc<Trip>> {
        let grant = self.find_trip_grant(flow)?;
        let trip = self.submitted_trips.remove(&(flow, sequence));
        Some(trip.unwrap_or_else(|| Trip::new(now_ns, grant, now_ns, &[])))
    }

    pub(super) fn handle_acceptance(&mut self, now_ns: u64, flow: FlowId, sequence: u64) {
        let Some(trip) = self.take_submitted_trip(now_ns, flow, sequence) else { return };
        for leg in &trip.grant.legs {
            self.sent_trips.insert(
                (flow, leg.destination, sequence),
                PendingTrip { trip: trip.clone(), timeout_cause: FailureCause::NoReceipt },
            );
        }
        let fields = describe_trip(trip, Some(sequence));
        self.push_entry(EventStream::Trips, EventKind::Accepted, fields);
    }

    /// `sequence` is `None` if the sender rejected the trip.
    pub(super) fn record_rejection(
        &mut self,
        now_ns: u64,
        trip: Arc<Trip>,
        sequence: Option<u64>,
        cause: FailureCause,
    ) {
        self.trip_counters.count_event(EventKind::Rejected);
        self.recent_failures.count_failure(now_ns, &trip.grant, sequence.is_some());
        let count = self.rejection_counts.entry(trip.grant.flow).or_default();
        *count += 1;
        if *count <= MAX_REJECTION_COUNT {
            let fields = Fields { cause: Some(cause), ..describe_trip(trip, sequence) };
            self.push_entry(EventStream::Trips, EventKind::Rejected, fields);
        }
    }

    /// Takes a [`RelayEvent::Receipt`], whether or not its sender is still connected.
    pub(crate) fn handle_receipt(&mut self, now_ns: u64, event: &RelayEvent) {
        let &RelayEvent::Receipt { flow, sequence, leg_index, verdict } = event else { return };
        let Some(grant) = self.find_trip_grant(flow) else { return };
        let key = (flow, grant.spec.destinations[usize::from(leg_index)], sequence);
        let cause = match verdict {
            Verdict::Delivered => None,
            Verdict::NotDelivered => Some(FailureCause::ReportedByReceiver),
            Verdict::Discarded => Some(FailureCause::Discarded),
        };
        // The copy that the other ingress sent may still be delivered.
        if verdict == Verdict::Discarded
            && self.network.get_endpoint(grant.spec.source).home_relays.len() > 1
        {
            if let Some(pending) = self.sent_trips.get_mut(&key) {
                pending.timeout_cause = FailureCause::Discarded;
            }
            return;
        }
        let Some(PendingTrip { trip, .. }) = self.sent_trips.remove(&key) else { return };
        match cause {
            Some(cause) => self.record_failure(now_ns, key, trip, cause),
            None => self.record_outcome(EventKind::Confirmed, describe_outcome(key, trip, None)),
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
