//! Moves the traffic with one peer to another route when acknowledgements stop.

use flatwire_model::NS_PER_S;

use crate::router::ROUTE_INDICES;

/// After this time the link state reflects a failure, so the cheapest route is used again.
const ALTERNATIVE_LIFETIME_NS: u64 = 3 * NS_PER_S;

/// The variant is a wrapping counter that both peers advance and the later value of which wins, so
/// that acknowledgements leave a failed route together with the data.
#[derive(Default)]
pub struct RouteSelector {
    variant: u8,
    expiry_ns: u64,
}

impl RouteSelector {
    pub fn get_variant(&self, now_ns: u64) -> u8 {
        if now_ns < self.expiry_ns {
            return self.variant;
        }
        usize::from(self.variant).next_multiple_of(ROUTE_INDICES.len()) as u8
    }

    pub fn select_next(&mut self, now_ns: u64) {
        self.follow_peer(now_ns, self.get_variant(now_ns).wrapping_add(1));
    }

    /// Adopts `variant` if it is ahead of the current one.
    pub fn follow_peer(&mut self, now_ns: u64, variant: u8) {
        if variant.wrapping_sub(self.get_variant(now_ns)).cast_signed() > 0 {
            *self = Self { variant, expiry_ns: now_ns + ALTERNATIVE_LIFETIME_NS };
        }
    }
}
