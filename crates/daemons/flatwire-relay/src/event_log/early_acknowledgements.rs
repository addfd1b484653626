//! Acknowledgements that reach an egress before their trips do.
//!
//! A dual-homed receiver takes the first copy and acknowledges it to both homes, once. The home on
//! the slower route may get its copy later.

use std::collections::BTreeMap;

use flatwire_flow::api::Acknowledgement;
use flatwire_model::{EndpointId, FlowId};

/// Most stored ranges. A trip whose range is not stored ends as unconfirmed.
const MAX_RANGE_COUNT: usize = 65_536;

#[derive(Clone, Copy)]
pub(crate) struct AcknowledgedRange {
    count: u32,
    pub is_delivered: bool,
    pub arrival_ns: u64,
    expiry_ns: u64,
}

/// Ranges by flow, destination and first sequence number.
#[derive(Default)]
pub(crate) struct EarlyAcknowledgements(BTreeMap<(FlowId, EndpointId, u64), AcknowledgedRange>);

impl EarlyAcknowledgements {
    pub(crate) fn insert_range(
        &mut self,
        now_ns: u64,
        expiry_ns: u64,
        destination: EndpointId,
        range: &Acknowledgement,
    ) {
        let Acknowledgement { flow, first_sequence, count, is_delivered } = *range;
        if self.0.len() < MAX_RANGE_COUNT {
            let range = AcknowledgedRange { count, is_delivered, arrival_ns: now_ns, expiry_ns };
            self.0.entry((flow, destination, first_sequence)).or_insert(range);
        }
    }

    /// Returns the range that contains the message `key`.
    pub(crate) fn find_range(&self, key: (FlowId, EndpointId, u64)) -> Option<AcknowledgedRange> {
        let (flow, destination, sequence) = key;
        let (&(.., first_sequence), range) =
            self.0.range((flow, destination, 0)..=key).next_back()?;
        (sequence - first_sequence < range.count.into()).then_some(*range)
    }

    pub(crate) fn remove_expired(&mut self, now_ns: u64) {
        self.0.retain(|_, range| now_ns <= range.expiry_ns);
    }
}
