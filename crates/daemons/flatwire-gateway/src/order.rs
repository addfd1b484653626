//! Keeps a peer's messages in order while it moves from one flow to another.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use flatwire_client::FlowId;

/// The flow and the arrival time of each peer's latest admitted message.
#[derive(Default)]
pub(crate) struct OrderFilter(HashMap<String, (FlowId, Instant)>);

impl OrderFilter {
    /// Returns false for a message that one of a later flow has overtaken. A later flow has a higher
    /// identifier, unless it replaces a deleted circuit.
    pub(crate) fn admit_message(
        &mut self,
        now: Instant,
        peer: &str,
        flow: FlowId,
        age: Duration,
    ) -> bool {
        match self.0.get_mut(peer) {
            Some((latest_flow, time)) if flow < *latest_flow && now - *time <= age => return false,
            Some(latest) => *latest = (flow, now),
            None => self.0.extend([(peer.to_owned(), (flow, now))]),
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_overtaken_message_of_the_same_peer_is_refused() {
        let [online_flow, circuit] = [FlowId(7), FlowId(1 << 53)];
        for (old_flow, new_flow) in [(online_flow, circuit), (circuit, FlowId(circuit.0 + 1))] {
            let (mut filter, start) = (OrderFilter::default(), Instant::now());
            for (time_ms, peer, flow, expected) in [
                (0, "west", old_flow, true),
                (10, "west", new_flow, true),
                (20, "west", new_flow, true),
                (45, "west", old_flow, false),
                (45, "east", old_flow, true),
                (60, "west", old_flow, true),
            ] {
                let [time, age] = [time_ms, 30].map(Duration::from_millis);
                assert_eq!(filter.admit_message(start + time, peer, flow, age), expected);
            }
        }
    }
}
