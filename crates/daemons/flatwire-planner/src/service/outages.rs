//! The link state that the local relay reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_control::monitor::Connectivity;
use flatwire_control::{PathEstimate, PathTable};
use flatwire_model::{DirectedLinkId, LinkId, NS_PER_S, Network, RelayId};
use parking_lot::Mutex;

/// How long a relay that has left service is in [`Outages::recent_relays`].
const RECENT_OUTAGE_NS: u64 = 2 * NS_PER_S;

/// A link that fails again within this time of its return counts as flapping, until it stays in service that long.
const FLAP_INTERVAL_NS: u64 = 5 * NS_PER_S;

/// A link that has failed lately.
struct LinkHistory {
    is_flapping: bool,
    /// `None` while it is out of service.
    expiry_ns: Option<u64>,
}

/// The control routes from this planner to the relays.
#[derive(Default)]
pub(crate) struct RelayPaths {
    /// `None` until the first report of the link state.
    local_relay: Option<RelayId>,
    table: Mutex<PathTable>,
}

impl RelayPaths {
    pub(crate) fn estimate_path(&self, network: &Network, relay: RelayId) -> PathEstimate {
        self.local_relay.map_or(PathEstimate::LOCAL, |local_relay| {
            self.table.lock().estimate_path(network, [local_relay, relay])
        })
    }
}

#[derive(Default)]
pub(super) struct LinkState {
    /// `None` until the first report.
    local_relay: Option<RelayId>,
    down_links: Vec<LinkId>,
    /// Replaced on each change of the report or of the network, which makes the leader scan its flows.
    pub outages: Arc<Outages>,
    pub paths: Arc<RelayPaths>,
    pub change_ns: u64,
    /// When each of [`Outages::recent_relays`] left service.
    failure_times_ns: BTreeMap<RelayId, u64>,
    histories: BTreeMap<LinkId, LinkHistory>,
}

impl LinkHistory {
    fn has_expired(&self, now_ns: u64) -> bool {
        self.expiry_ns.is_some_and(|expiry_ns| expiry_ns <= now_ns)
    }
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
            self.update_histories(now_ns);
            self.derive_outages(now_ns, network);
        }
    }

    fn update_histories(&mut self, now_ns: u64) {
        self.histories.retain(|_, history| !history.has_expired(now_ns));
        let down_links = BTreeSet::from_iter(self.down_links.iter().copied());
        for (link, history) in &mut self.histories {
            match down_links.contains(link) {
                true => history.is_flapping |= history.expiry_ns.take().is_some(),
                false => _ = history.expiry_ns.get_or_insert(now_ns + FLAP_INTERVAL_NS),
            }
        }
        for link in down_links {
            self.histories
                .entry(link)
                .or_insert(LinkHistory { is_flapping: false, expiry_ns: None });
        }
    }

    fn collect_flapping_directions(&self) -> BTreeSet<DirectedLinkId> {
        let flapping = self.histories.iter().filter(|(_, history)| history.is_flapping);
        flapping.flat_map(|(link, _)| link.to_directions()).collect()
    }

    /// A relay is out of service if the local relay cannot reach it. No report covers a link between
    /// two such relays, so a crashed site cannot be distinguished from a running partition of any size.
    pub(crate) fn derive_outages(&mut self, now_ns: u64, network: &Network) {
        let known_links =
            self.down_links.iter().filter(|link| link.to_index() < network.links.len());
        let mut outages = Outages {
            flapping_directions: self.collect_flapping_directions(),
            ..Outages::default()
        };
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
        let table = Mutex::new(PathTable::new(self.down_links.clone()));
        self.paths = Arc::new(RelayPaths { local_relay: self.local_relay, table });
        self.change_ns = now_ns;
    }

    /// Removes the entries of [`Outages::recent_relays`] and [`Outages::flapping_directions`] whose time has passed.
    pub(crate) fn expire_recent_outages(&mut self, now_ns: u64) {
        self.failure_times_ns.retain(|_, failed_ns| now_ns < *failed_ns + RECENT_OUTAGE_NS);
        let expired = self.histories.extract_if(.., |_, history| history.has_expired(now_ns));
        if expired.filter(|(_, history)| history.is_flapping).count() > 0
            || self.failure_times_ns.len() < self.outages.recent_relays.len()
        {
            let flapping_directions = self.collect_flapping_directions();
            let recent_relays = self.failure_times_ns.keys().copied().collect();
            self.outages = Arc::new(Outages {
                recent_relays,
                flapping_directions,
                ..Outages::clone(&self.outages)
            });
        }
    }
}
