//! Selects the home relay whose padding reaches the peer.
//!
//! Each bulk packet has a byte of flags: bit 2 is the index of the home through which it was sent, and bits 0
//! and 1 are those of the peer's homes through which a packet has recently come. One rule thus covers a failed
//! route, a missing subscriber, a refusing policy and links without idle padding.

use flatwire_flow::MAX_HOME_COUNT;
use flatwire_model::NS_PER_MS;

/// Each home gets a packet at least this often.
pub(super) const KEEPALIVE_INTERVAL_NS: u64 = 500 * NS_PER_MS;
/// Allows for one lost keepalive.
const SILENCE_TIMEOUT_NS: u64 = 5 * KEEPALIVE_INTERVAL_NS / 2;

#[derive(Default)]
pub(super) struct HomeSelector {
    /// Until when each home of the peer counts as heard.
    heard_until_ns: [u64; MAX_HOME_COUNT],
    /// The peer's latest flags, and until when they hold.
    peer_flags: u8,
    peer_flags_until_ns: u64,
    home_index: usize,
}

impl HomeSelector {
    pub(super) fn encode_flags(&self, now_ns: u64, home_index: usize) -> u8 {
        let [first, second] = self.heard_until_ns.map(|until_ns| u8::from(now_ns < until_ns));
        (home_index as u8) << MAX_HOME_COUNT | second << 1 | first
    }

    /// Returns whether the packet with `flags` is the first for some time through its home.
    pub(super) fn record_flags(&mut self, now_ns: u64, flags: u8) -> bool {
        (self.peer_flags, self.peer_flags_until_ns) = (flags, now_ns + SILENCE_TIMEOUT_NS);
        let until_ns = &mut self.heard_until_ns[usize::from(flags >> MAX_HOME_COUNT & 1)];
        std::mem::replace(until_ns, now_ns + SILENCE_TIMEOUT_NS) <= now_ns
    }

    /// Returns a connected home that the peer hears: the previous one if possible, which keeps the packets in order.
    pub(super) fn select_home(
        &mut self,
        now_ns: u64,
        is_connected: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let is_usable = |&index: &usize| {
            now_ns < self.peer_flags_until_ns
                && self.peer_flags >> index & 1 == 1
                && is_connected(index)
        };
        self.home_index = [self.home_index, 1 - self.home_index].into_iter().find(is_usable)?;
        Some(self.home_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selection_follows_the_homes_that_the_peer_hears() {
        let [mut near, mut far] = <[HomeSelector; 2]>::default();
        let mut now_ns = 0;
        for (working_homes, expected) in [
            (&[0, 1][..], Some(0)),
            (&[1], Some(1)),
            (&[0, 1], Some(1)),
            (&[], None),
            (&[0], Some(0)),
        ] {
            for _ in 0..3 {
                now_ns += KEEPALIVE_INTERVAL_NS;
                for &index in working_homes {
                    far.record_flags(now_ns, near.encode_flags(now_ns, index));
                }
                near.record_flags(now_ns, far.encode_flags(now_ns, 1));
            }
            assert_eq!(near.select_home(now_ns, |_| true), expected);
        }
        assert_eq!(near.select_home(now_ns, |index| index == 1), None);
        assert_eq!(near.select_home(now_ns + SILENCE_TIMEOUT_NS, |_| true), None);
    }
}
