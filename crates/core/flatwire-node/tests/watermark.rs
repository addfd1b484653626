//! A relay that may have resumed from a snapshot vouches for no planner's disk.

use flatwire_crypto::PrivateKey;
use flatwire_model::{ClockPause, ControlDatagram, NS_PER_MS, Network, NodeId, SiteId};
use flatwire_node::{RelayCore, RelayOutput};
use flatwire_proto::ForwarderEvent;

#[test]
fn clock_that_was_set_back_or_has_jumped_discards_the_watermark() {
    for (now_ms, pause_ms, is_kept) in [(1_000, 1, true), (1_000, 500, false), (9_000, 1, false)] {
        let mut network = Network::default();
        let relay = network.add_relay("a", SiteId(0)).unwrap();
        let planner = NodeId::Planner(network.add_planner("planner", relay).unwrap());
        let mut core =
            RelayCore::new(0, relay, network.into(), PrivateKey::from_bytes([1; 32]), [2; 32]);
        core.handle_planner_datagram(0, ControlDatagram::from_watermark(planner, vec![7]));
        let (now_ns, pause) = (now_ms * NS_PER_MS, ClockPause::new(0, pause_ms * NS_PER_MS));
        core.handle_forwarder_event(now_ns, ForwarderEvent::ClockPause(pause));
        core.handle_planner_datagram(now_ns, ControlDatagram::from_watermark(planner, Vec::new()));
        let reply =
            std::iter::from_fn(|| core.poll_output(now_ns)).find_map(|output| match output {
                RelayOutput::Planner(datagram) if datagram.is_watermark() => Some(datagram.payload),
                _ => None,
            });
        assert_eq!(reply, Some(if is_kept { vec![7] } else { Vec::new() }));
    }
}
