//! The link state that the local relay reports.

use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_model::{AdminState, DirectedLinkId, LinkId, Network, RelayId};
use pathfinding::prelude::connected_components;

#[derive(Default)]
pub(super) struct LinkState {
    local_relay: RelayId,
    down_links: Vec<LinkId>,
    /// Replaced on each change of the report or of the network, which makes the leader scan its flows.
    pub outages: Arc<Outages>,
    pub change_ns: u64,
}

impl LinkState {
    pub fn handle_report(
        &mut self,
        now_ns: u64,
        network: &Network,
        local_relay: RelayId,
        down_links: Vec<LinkId>,
    ) {
        self.local_relay = local_relay;
        if down_links != self.down_links {
            self.down_links = down_links;
            self.derive_outages(now_ns, network);
        }
    }

    /// A relay is out of service if it is outside the largest component of the links in
    /// service, and outside the local one. No report covers a link between two such relays.
    pub fn derive_outages(&mut self, now_ns: u64, network: &Network) {
        let known_links =
            self.down_links.iter().filter(|link| link.to_index() < network.links.len());
        let mut outages = Outages::default();
        outages.directions.extend(known_links.flat_map(|link| link.to_directions()));
        let relays: Vec<_> = (0..network.relays.len()).map(RelayId::from_index).collect();
        let list_neighbors = |relay: &RelayId| {
            let is_in_service = |port: &&DirectedLinkId| {
                !outages.directions.contains(port)
                    && network.get_link(**port).state != AdminState::Removed
            };
            network
                .get_relay(*relay)
                .ports
                .iter()
                .filter(is_in_service)
                .map(|port| network.get_receiver(*port))
                .collect::<Vec<_>>()
        };
        let mut components = connected_components(&relays, list_neighbors);
        components.sort_by_key(|component| (component.len(), component.iter().min().copied()));
        components.pop();
        components
            .retain(|component| component.len() == 1 || !component.contains(&self.local_relay));
        outages.relays.extend(components.into_iter().flatten());
        tracing::debug!(now_ns, ?self.down_links, ?outages.relays, "link state changed");
        self.outages = Arc::new(outages);
        self.change_ns = now_ns;
    }
}
