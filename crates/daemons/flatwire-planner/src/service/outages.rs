//! The link state that the local relay reports.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_control::monitor::Connectivity;
use flatwire_model::{LinkId, NS_PER_S, Network, RelayId};

/// How long a relay that has left service is in [`Outages::recent_relays`].
const RECENT_OUTAGE_NS: u64 = 2 * NS_PER_S;

#[derive(Default)]
pub(super) struct LinkState {
    /// `None` until the first report.
    local_relay: Option<RelayId>,
    down_links: Vec<LinkId>,
    /// Replaced on each change of the report or of the network, which makes the leader scan its flows.
    pub outages: Arc<Outages>,
    pub change_ns: u64,
    /// When each of [`Outages::recent_relays`] left service.
    failure_times_ns: BTreeMap<RelayId, u64>,
}

impl LinkState {
    pub(crate) fn has_report(&self) -> bool {
        self.local_relay.is_some()
    }

    pub(crate) fn handle_report(
        &mut self,
        now_ns: u64,
        network: &Network,
        local_relay: RelayId,
        down_links: Vec<LinkId>,
    ) {
        if self.local_relay.replace(local_relay) != Some(local_relay)
            || down_links != self.down_links
        {
            self.down_links = down_links;
            self.derive_outages(now_ns, network);
        }
    }

    /// A relay is out of service if the local relay cannot reach it. No report covers a link between
    /// two such relays, so a crashed site cannot be distinguished from a running partition of any size.
    pub(crate) fn derive_outages(&mut self, now_ns: u64, network: &Network) {
        let known_links =
            self.down_links.iter().filter(|link| link.to_index() < network.links.len());
        let mut outages = Outages::default();
        outages.directions.extend(known_links.flat_map(|link| link.to_directions()));
        let relays = (0..network.relays.len()).map(RelayId::from_index);
        if let Some(observer) = self.local_relay.filter(|relay| relay.to_index() < relays.len()) {
            let down_links = self.down_links.iter().copied().collect();
            let connectivity = Connectivity::new(network, observer, down_links);
            outages.relays.extend(relays.filter(|relay| !connectivity.is_reachable(*relay)));
        }
        tracing::debug!(now_ns, ?self.down_links, ?outages.relays, "link state changed");
        let failed_relays = outages.relays.difference(&self.outages.relays);
        self.failure_times_ns.extend(failed_relays.map(|&relay| (relay, now_ns)));
        outages.recent_relays.extend(self.failure_times_ns.keys());
        self.outages = Arc::new(outages);
        self.change_ns = now_ns;
    }

    /// Removes the relays from [`Outages::recent_relays`] whose time has passed.
    pub(crate) fn expire_recent_outages(&mut self, now_ns: u64) {
        self.failure_times_ns.retain(|_, failed_ns| now_ns < *failed_ns + RECENT_OUTAGE_NS);
        if self.failure_times_ns.len() < self.outages.recent_relays.len() {
            let recent_relays = self.failure_times_ns.keys().copied().collect();
            self.outages = Arc::new(Outages { recent_relays, ..Outages::clone(&self.outages) });
        }
    }
}
