//! The order in which a driver should pass waiting input to the edge.

use flatwire_model::{FlowClass, Grant, NS_PER_MS, Route};

/// A wait limit keeps this many significant bits, so that a driver needs few queues.
const SIGNIFICANT_BIT_COUNT: u32 = 4;
/// Most time by which the preferred copy of a message precedes the other copies.
const MAX_LEAD_MS: u16 = 10;

/// How long a request or record may wait in a driver, which serves the earliest deadline first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WaitLimit(u16);

impl WaitLimit {
    /// The input is not queued.
    pub const ZERO: Self = Self(0);
    /// The input overtakes no message.
    pub const MAX: Self = Self((flatwire_model::timing::MAX_BOUND_NS / NS_PER_MS) as u16);

    /// Returns the limit for the flow of `grant` at the end of the routes that satisfy `is_local`.
    ///
    /// Half of the flows prefer each route. Two busy home relays therefore start with different
    /// halves of a burst, and the receiver has one copy of everything in half the time.
    pub(crate) fn new(grant: &Grant, is_local: impl Fn(&Route) -> bool) -> Self {
        if grant.spec.class == FlowClass::Trip {
            return Self::ZERO;
        }
        let bound_ms = (grant.bound_ns / NS_PER_MS).clamp(1, Self::MAX.0.into()) as u16;
        let shift = (bound_ms.ilog2() + 1).saturating_sub(SIGNIFICANT_BIT_COUNT);
        let limit_ms = bound_ms >> shift << shift;
        let mut preferred_routes = grant.legs.iter().filter_map(|leg| {
            leg.routes.get((grant.flow.0 as usize).checked_rem(leg.routes.len())?)
        });
        let lead_ms =
            if preferred_routes.any(is_local) { MAX_LEAD_MS.min(limit_ms / 4) } else { 0 };
        Self(limit_ms - lead_ms)
    }

    /// Returns the limit in nanoseconds.
    pub fn to_ns(self) -> u64 {
        u64::from(self.0) * NS_PER_MS
    }
}
