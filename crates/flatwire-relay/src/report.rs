//! What a relay reports to the console.

use flatwire_model::{FlowClass, FlowId, Grant};
use flatwire_node::RelayStatus;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::event_log::EventKind;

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

/// The ages of one flow's messages when an egress passed them to a receiver, since the flow was
/// installed there. An age is an upper limit of the time since the application sent the message.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FlowLatency {
    pub message_count: u64,
    pub total_age_ns: u64,
    pub max_age_ns: u64,
    pub last_age_ns: u64,
    /// Time since the last message.
    pub idle_ns: u64,
}

#[derive(Default)]
pub struct DeliveryStatistics {
    pub trips: TripCounters,
    /// The latency of each flow, and the time of its last message.
    latencies: FxHashMap<FlowId, (FlowLatency, u64)>,
}

impl DeliveryStatistics {
    pub fn record_delivery(&mut self, now_ns: u64, grant: &Grant, origin_ns: u64) {
        let age_ns = now_ns.saturating_sub(origin_ns);
        let (latency, delivery_ns) = self.latencies.entry(grant.flow).or_default();
        latency.message_count += 1;
        latency.total_age_ns = latency.total_age_ns.saturating_add(age_ns);
        latency.max_age_ns = latency.max_age_ns.max(age_ns);
        latency.last_age_ns = age_ns;
        *delivery_ns = now_ns;
        let is_slow = age_ns > grant.bound_ns / 100 * SLOW_TRIP_PERCENT;
        self.trips.slow_count += u64::from(is_slow && grant.spec.class == FlowClass::Trip);
    }

    pub fn count_trip_event(&mut self, event: EventKind) {
        match event {
            EventKind::Rejected => self.trips.rejected_count += 1,
            EventKind::Confirmed => self.trips.confirmed_count += 1,
            EventKind::Delivered => self.trips.delivered_count += 1,
            EventKind::NotDelivered => self.trips.not_delivered_count += 1,
            EventKind::Unconfirmed => self.trips.unconfirmed_count += 1,
            _ => {}
        }
    }

    pub fn remove_flow(&mut self, flow: FlowId) {
        self.latencies.remove(&flow);
    }

    pub fn get_latency(&self, now_ns: u64, flow: FlowId) -> FlowLatency {
        self.latencies.get(&flow).map_or_else(FlowLatency::default, |&(latency, delivery_ns)| {
            FlowLatency { idle_ns: now_ns.saturating_sub(delivery_ns), ..latency }
        })
    }
}
