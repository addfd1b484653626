//! What a relay reports to the console.

use flatwire_model::Grant;
use flatwire_node::RelayStatus;
use serde::{Deserialize, Serialize};

use crate::EventKind;

/// A trip is slow if its age at the egress exceeds this share of its bound.
const SLOW_TRIP_PERCENT: u64 = 75;

/// The status of a relay, with the counters that only the daemon keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayReport {
    pub status: RelayStatus,
    pub trips: TripCounters,
}

/// Totals of the trip events since boot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TripCounters {
    pub rejected_count: u64,
    pub confirmed_count: u64,
    pub delivered_count: u64,
    pub not_delivered_count: u64,
    pub unconfirmed_count: u64,
    /// Trips that reached this egress after more than 75% of their bound.
    pub slow_count: u64,
}

impl TripCounters {
    /// Counts a trip that an egress passes to its receiver at the age of `age_ns`.
    pub fn count_arrival(&mut self, grant: &Grant, age_ns: u64) {
        self.slow_count += u64::from(age_ns > grant.bound_ns / 100 * SLOW_TRIP_PERCENT);
    }

    /// Counts the outcome of a trip. Other events are ignored.
    pub fn count_event(&mut self, event: EventKind) {
        match event {
            EventKind::Rejected => self.rejected_count += 1,
            EventKind::Confirmed => self.confirmed_count += 1,
            EventKind::Delivered => self.delivered_count += 1,
            EventKind::NotDelivered => self.not_delivered_count += 1,
            EventKind::Unconfirmed => self.unconfirmed_count += 1,
            _ => {}
        }
    }
}
