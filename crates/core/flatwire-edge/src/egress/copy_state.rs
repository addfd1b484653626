//! The state from which an egress decides which ingresses get a receipt.

use flatwire_model::EndpointId;

use super::inline_map::InlineMap;

/// Which kinds of records have supplied one flow's messages to one destination.
#[derive(Default)]
pub(super) struct CopyState {
    /// Whether a spare copy has ever arrived.
    pub has_copies: bool,
    /// The sequence number of the latest fragment from a booked route.
    pub booked_sequence: u64,
    /// The number of sources with a booked route at the latest count.
    pub booked_source_count: usize,
    /// The latest message that was acknowledged before a booked route supplied it.
    pub early_sequence: Option<u64>,
    /// The value of `early_sequence` when a source last got a booked route. That source may lack
    /// the receipts up to it.
    pub transition_sequence: Option<u64>,
}

#[derive(Default)]
pub(super) struct CopyStates(InlineMap<EndpointId, CopyState>);

impl CopyStates {
    pub(super) fn get_state_mut(&mut self, destination: EndpointId) -> &mut CopyState {
        self.0.get_or_insert_with(destination, CopyState::default)
    }
}
