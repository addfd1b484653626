//! Cells of an earlier handshake, repeated while a link connects again.

use crate::harness::{Harness, MS, create_line};

#[test]
fn replayed_handshake_cells_do_not_keep_a_link_down() {
    for (sender, restarted_relay) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut network = create_line(2, Default::default(), 100_000_000);
        network.links[0].latency_ns = 8 * MS;
        let mut harness = Harness::connect_network(network);
        let cells = harness.get_channel(sender, 1 - sender).capture[..30].to_vec();
        harness.restart_relay(restarted_relay);
        for _ in 0..1_000 {
            cells.iter().for_each(|(_, cell)| harness.inject_cell(sender, 1 - sender, cell));
            harness.run_for(MS);
        }
        harness.assert_in_service(0, 1);
        assert!(harness.get_statistics(1 - sender, sender).replayed_cells >= 990);
    }
}
