//! A relay that resumes from a snapshot of its memory.

use flatwire_model::RelayId;
use flatwire_proto::Forwarder;

use crate::harness::{Harness, MS, create_private_key};

#[test]
fn relay_that_resumes_from_a_snapshot_returns_to_service() {
    const SNAPSHOT_AGE_NS: u64 = 3_600_000 * MS;
    // Relay 1 responds on its first link and initiates on its second.
    let mut harness = Harness::connect_line(3);
    let (node, start_ns) = (&mut harness.nodes[1], harness.now_ns);
    // A second forwarder with the same boot identifiers stands for the same run an hour later.
    node.clock_offset_ns += SNAPSHOT_AGE_NS;
    let later = Forwarder::new(node.to_local_ns(start_ns), &harness.network, RelayId(1));
    let snapshot = std::mem::replace(&mut node.forwarder, later);
    node.exchange.add_private_key(create_private_key(9));
    harness.run_for(1_000 * MS);
    assert!(harness.get_statistics(0, 1).lost_cells > 1_000_000);

    let node = &mut harness.nodes[1];
    node.forwarder = snapshot;
    node.clock_offset_ns -= SNAPSHOT_AGE_NS + harness.now_ns - start_ns;
    harness.run_for(3_000 * MS);
    (0..2).for_each(|relay| harness.assert_in_service(relay, relay + 1));
    for relays in [[0, 1, 2], [2, 1, 0]] {
        let bound_ns = harness.send_stream(&relays, 0..100, MS);
        harness.assert_delivered(relays[2], 100, bound_ns);
    }
}
