//! What an observer reaches.

use flatwire_control::admission_state::Isolation;
use flatwire_control::monitor::Connectivity;
use flatwire_model::{Link, Network, Site};

#[test]
fn relay_behind_a_relay_without_transit_is_unreachable() {
    let mut network = Network::default();
    let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    let relays = ["a", "stub", "b", "c", "d"].map(|name| network.add_relay(name, site).unwrap());
    for pair in relays.windows(2) {
        network.add_link(Link::new([pair[0], pair[1]], 1_000_000, 10_000_000)).unwrap();
    }
    network.relays[1].transit = false;
    for (observer, expected_count) in [(relays[0], Some(2)), (relays[1], None), (relays[2], None)] {
        let connectivity = Connectivity::new(&network, observer, Default::default());
        let isolation = Isolation::find(&network, observer, |id| connectivity.is_reachable(id));
        assert_eq!(isolation.map(|isolation| isolation.reachable_count), expected_count);
    }
}
