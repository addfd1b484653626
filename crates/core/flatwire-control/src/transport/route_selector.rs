//! Moves the traffic with one peer to another route when acknowledgements stop.

use flatwire_model::{NS_PER_MS, NS_PER_S};

use crate::router::ROUTE_INDICES;

/// Exceeds the longest retry interval, so that retries to a silent peer cycle through all routes.
const UNANSWERED_LIFETIME_NS: u64 = 3 * NS_PER_S;
/// After this time the link state reflects a crash, so the cheapest route avoids it. An alternative
/// to that route is then only a detour.
const ANSWERED_LIFETIME_NS: u64 = 150 * NS_PER_MS;

/// The variant is a wrapping counter that both peers advance and the later value of which wins, so
/// that acknowledgements leave a failed route together with the data.
#[derive(Default)]
pub(crate) struct RouteSelector {
    variant: u8,
    expiry_ns: u64,
}

impl RouteSelector {
    pub(crate) fn get_variant(&self, now_ns: u64) -> u8 {
        if now_ns < self.expiry_ns {
            return self.variant;
        }
        usize::from(self.variant).next_multiple_of(ROUTE_INDICES.len()) as u8
    }

    pub(crate) fn select_next(&mut self, now_ns: u64) {
        let variant = self.get_variant(now_ns).wrapping_add(1);
        *self = Self { variant, expiry_ns: now_ns + UNANSWERED_LIFETIME_NS };
    }

    pub(crate) fn select_cheapest(&mut self) {
        self.expiry_ns = 0;
    }

    /// Takes the `variant` of a packet that acknowledges new data. If that is the cheapest route, the
    /// peer has not seen an alternative, so the cheapest route works both ways and was only slow.
    pub(crate) fn handle_acknowledgement(&mut self, variant: u8) {
        if usize::from(variant).is_multiple_of(ROUTE_INDICES.len()) {
            self.select_cheapest();
        }
    }

    /// Takes the `variant` of a received packet, and adopts it if it is ahead of the current one.
    pub(crate) fn follow_peer(&mut self, now_ns: u64, variant: u8) {
        let expiry_ns = now_ns + ANSWERED_LIFETIME_NS;
        match variant.wrapping_sub(self.get_variant(now_ns)).cast_signed() {
            1.. => *self = Self { variant, expiry_ns },
            0 => self.expiry_ns = self.expiry_ns.min(expiry_ns),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_acknowledgement_on_the_cheapest_route_ends_the_alternative_for_both_peers() {
        let [mut sender, mut receiver] = <[RouteSelector; 2]>::default();
        sender.select_next(0);
        sender.handle_acknowledgement(1);
        receiver.follow_peer(1, sender.get_variant(1));
        assert_eq!(receiver.get_variant(1), 1);
        sender.handle_acknowledgement(0);
        receiver.follow_peer(3, sender.get_variant(3));
        assert_eq!([sender.get_variant(3), receiver.get_variant(3)], [4, 4]);
    }

    #[test]
    fn an_alternative_ends_soon_after_the_peer_answers_on_it() {
        let mut selector = RouteSelector::default();
        selector.select_next(0);
        selector.select_next(2 * NS_PER_S);
        selector.follow_peer(4 * NS_PER_S, 2);
        assert_eq!(selector.get_variant(4 * NS_PER_S + ANSWERED_LIFETIME_NS - 1), 2);
        assert_eq!(selector.get_variant(4 * NS_PER_S + ANSWERED_LIFETIME_NS), 4);
    }
}
