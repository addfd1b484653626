//! Keeps a peer's messages in order while it moves from an online flow to a circuit.

use std::collections::HashMap;
use std::time::{Duration, Instant};

/// When the latest message of each peer's circuit arrived.
#[derive(Default)]
pub(crate) struct OrderFilter(HashMap<String, Instant>);

impl OrderFilter {
    /// Returns false for a message of an online flow that one of a circuit has overtaken.
    pub(crate) fn admit_message(
        &mut self,
        now: Instant,
        peer: &str,
        is_circuit: bool,
        age: Duration,
    ) -> bool {
        match self.0.get_mut(peer) {
            time if !is_circuit => return time.is_none_or(|time| now - *time > age),
            Some(time) => *time = now,
            None => self.0.extend([(peer.to_owned(), now)]),
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_overtaken_message_of_the_same_peer_is_refused() {
        let (mut filter, start) = (OrderFilter::default(), Instant::now());
        for (time_ms, peer, is_circuit, expected) in [
            (0, "west", false, true),
            (10, "west", true, true),
            (20, "west", true, true),
            (45, "west", false, false),
            (45, "east", false, true),
            (60, "west", false, true),
        ] {
            let [time, age] = [time_ms, 30].map(Duration::from_millis);
            assert_eq!(filter.admit_message(start + time, peer, is_circuit, age), expected);
        }
    }
}
