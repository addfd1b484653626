//! The events of trips for which this relay is an egress.

use std::sync::Arc;

use flatwire_flow::api::Acknowledgement;
use flatwire_model::EndpointId;

use super::{OUTCOME_TIMEOUT_NS, PendingTrip, Recorder, TripKey, describe_outcome};
use crate::event_log::entry::EventKind;
use crate::event_log::trip::{FailureCause, Trip};

impl Recorder {
    pub(super) fn handle_delivery(&mut self, key: TripKey, trip: Arc<Trip>) {
        // The edge replaces a provisional copy until it gets the acknowledgement, which may be deferred.
        if self.acknowledged_trips.contains_key(&key) {
            return;
        }
        if let Some(range) = self.early_acknowledgements.find_range(key) {
            return self.record_acknowledgement(range.arrival_ns, key, trip, range.is_delivered);
        }
        if !self.received_trips.contains_key(&key) {
            self.trip_counters.count_arrival(&trip.grant, trip.arrival_age_ns);
        }
        self.received_trip_flows.insert(key.0);
        let timeout_cause = FailureCause::NoAcknowledgement;
        self.received_trips.insert(key, PendingTrip { trip, timeout_cause });
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        now_ns: u64,
        endpoint: EndpointId,
        range: &Acknowledgement,
    ) {
        let end_sequence = range.first_sequence.saturating_add(range.count.into());
        let keys =
            (range.flow, endpoint, range.first_sequence)..(range.flow, endpoint, end_sequence);
        let trips: Vec<_> = self.received_trips.extract_if(keys, |_, _| true).collect();
        if trips.len() < range.count as usize
            && let Some(grant) = self.find_trip_grant(range.flow)
        {
            let expiry_ns = now_ns + grant.bound_ns + OUTCOME_TIMEOUT_NS;
            self.early_acknowledgements.insert_range(now_ns, expiry_ns, endpoint, range);
        }
        for (key, PendingTrip { trip, .. }) in trips {
            self.record_acknowledgement(now_ns, key, trip, range.is_delivered);
        }
    }

    fn record_acknowledgement(
        &mut self,
        arrival_ns: u64,
        key: TripKey,
        trip: Arc<Trip>,
        is_delivered: bool,
    ) {
        let (age_ns, bound_ns) = (arrival_ns.saturating_sub(trip.origin_ns), trip.grant.bound_ns);
        self.acknowledged_trips.insert(key, arrival_ns + bound_ns + OUTCOME_TIMEOUT_NS);
        if is_delivered {
            // The application took the message before its acknowledgement arrived, and within the bound.
            let fields = describe_outcome(key, trip, Some(age_ns.min(bound_ns)));
            self.record_outcome(EventKind::Delivered, fields);
        } else if age_ns < bound_ns {
            self.record_failure(arrival_ns, key, trip, FailureCause::RefusedByReceiver);
        } else {
            self.record_failure(arrival_ns, key, trip, FailureCause::ExpiredInReceiver);
        }
    }
}
