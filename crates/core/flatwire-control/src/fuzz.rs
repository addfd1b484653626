//! Entry points for fuzzing the parsers that read from a link. None may panic on any input.
#![cfg(any(test, fuzzing))]

use std::sync::{Arc, LazyLock};

use flatwire_crypto::PrivateKey;
use flatwire_model::{
    ControlPriority, Link, MAX_RECORD_BODY_BYTES, NS_PER_MS, Network, PortIndex, RelayId, SiteId,
};

use crate::RelayControl;
use crate::messages::{
    PlannerNotification, PlannerReply, PlannerRequest, RelayReply, RelayRequest, decode,
};
pub use crate::transport::fuzz_frames;

static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| {
    let mut network = Network::default();
    let relays =
        ["a", "b"].map(|name| network.add_relay(name, SiteId(0)).expect("the name is valid"));
    network.add_link(Link::new(relays, NS_PER_MS, 10_000_000)).expect("the link is valid");
    network.add_planner("planner", relays[0]).expect("the name is valid");
    network.relays[1].public_key = PrivateKey::from_bytes([2; 32]).to_public_key();
    Arc::new(network)
});

/// Feeds a relay a sequence of control records, each a priority byte, a length byte and a body.
pub fn fuzz_records(mut data: &[u8]) {
    let private_key = PrivateKey::from_bytes([1; 32]);
    let mut control = RelayControl::new(0, RelayId(0), NETWORK.clone(), private_key, [0; 32]);
    control.handle_link_state(0, PortIndex(0), true);
    let mut now_ns = 0;
    while let [priority, length, remaining @ ..] = data {
        let body_bytes = usize::from(*length) * MAX_RECORD_BODY_BYTES / 255;
        let body;
        (body, data) = remaining.split_at(body_bytes.min(remaining.len()));
        let priority = ControlPriority::ALL[usize::from(*priority) % ControlPriority::ALL.len()];
        now_ns += 100 * NS_PER_MS;
        control.handle_record(now_ns, PortIndex(0), priority, body);
        control.handle_timeout(now_ns);
        while control.poll_output(now_ns).is_some() {}
    }
}

/// Parses `data` as each kind of message body.
pub fn fuzz_messages(data: &[u8]) {
    decode::<PlannerRequest>(data);
    decode::<PlannerReply>(data);
    decode::<PlannerNotification>(data);
    decode::<RelayRequest>(data);
    decode::<RelayReply>(data);
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn random_input_causes_no_panic() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for iteration in 0..20_000 {
            // Small values are valid tags and lengths, so they reach deeper than uniform bytes.
            let data: Vec<u8> = (0..rng.random_range(0..400))
                .map(|_| rng.random::<u8>() >> rng.random_range(0..8))
                .collect();
            fuzz_frames(&data);
            fuzz_messages(&data);
            if iteration % 20 == 0 {
                fuzz_records(&data);
            }
        }
    }
}
