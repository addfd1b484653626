//! The link state that the local relay reports.

use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_model::{AdminState, LinkId, Network, RelayId};

#[derive(Default)]
pub(super) struct LinkState {
    down_links: Vec<LinkId>,
    /// Replaced on each change of the report or of the network, which makes the leader scan its flows.
    pub outages: Arc<Outages>,
    pub change_ns: u64,
}

impl LinkState {
    pub fn handle_report(&mut self, now_ns: u64, network: &Network, down_links: Vec<LinkId>) {
        if down_links != self.down_links {
            self.down_links = down_links;
            self.derive_outages(now_ns, network);
        }
    }

    /// A relay is out of service if it has links and all of them are.
    pub fn derive_outages(&mut self, now_ns: u64, network: &Network) {
        let known_links =
            self.down_links.iter().filter(|link| link.to_index() < network.links.len());
        let mut outages = Outages::default();
        outages.directions.extend(known_links.flat_map(|link| link.to_directions()));
        for (index, relay) in network.relays.iter().enumerate() {
            let is_isolated = relay.ports.iter().all(|port| {
                outages.directions.contains(port)
                    || network.get_link(*port).state == AdminState::Removed
            });
            if is_isolated && !relay.ports.is_empty() {
                outages.relays.insert(RelayId::from_index(index));
            }
        }
        self.outages = Arc::new(outages);
        self.change_ns = now_ns;
    }
}
