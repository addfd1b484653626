//! The outages that follow from a view of the link state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_control::{PathEstimate, PathTable};
use flatwire_model::{DirectedLinkId, LinkId, NS_PER_S, Network, RelayId};
use parking_lot::Mutex;

use crate::raft::{LinkReport, LinkView};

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
    pub(super) fn from_report(local: &LinkReport) -> Self {
        let table = Mutex::new(PathTable::new(local.down_links.clone()));
        Self { local_relay: Some(local.observer), table }
    }

    pub(crate) fn estimate_path(&self, network: &Network, relay: RelayId) -> PathEstimate {
        self.local_relay.map_or(PathEstimate::LOCAL, |local_relay| {
            self.table.lock().estimate_path(network, [local_relay, relay])
        })
    }
}

#[derive(Default)]
pub(super) struct LinkState {
    /// `None` until the first report.
    pub report: Option<Arc<LinkReport>>,
    /// Replaced on each change of the report or of the network, which makes the leader scan its flows.
    pub outages: Arc<Outages>,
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
    /// Adopts `view` if its report has changed.
    pub(crate) fn handle_view(&mut self, now_ns: u64, network: &Network, view: &LinkView) {
        if self.report.as_ref() != Some(&view.report) {
            self.update_histories(now_ns, &view.report.down_links);
            self.derive_outages(now_ns, network, Some(view));
        }
    }

    /// Applies the present report to a changed `network`.
    pub(crate) fn handle_network(&mut self, now_ns: u64, network: &Network) {
        let view = self.report.as_deref().map(|report| LinkView::new(network, report.clone()));
        self.derive_outages(now_ns, network, view.as_ref());
    }

    fn update_histories(&mut self, now_ns: u64, down_links: &[LinkId]) {
        self.histories.retain(|_, history| !history.has_expired(now_ns));
        let down_links = BTreeSet::from_iter(down_links.iter().copied());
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

    /// A relay is out of service if the observer of `view` cannot reach it.
    fn derive_outages(&mut self, now_ns: u64, network: &Network, view: Option<&LinkView>) {
        self.report = view.map(|view| view.report.clone());
        let down_links = view.iter().flat_map(|view| &view.report.down_links);
        let known_links = down_links.filter(|link| link.to_index() < network.links.len());
        let mut outages = Outages {
            flapping_directions: self.collect_flapping_directions(),
            ..Outages::default()
        };
        outages.directions.extend(known_links.flat_map(|link| link.to_directions()));
        outages.relays.extend(view.iter().flat_map(|view| view.unreachable_relays.iter()));
        tracing::debug!(now_ns, ?self.report, ?outages.relays, "link state changed");
        let failed_relays = outages.relays.difference(&self.outages.relays);
        self.failure_times_ns.extend(failed_relays.map(|&relay| (relay, now_ns)));
        outages.recent_relays.extend(self.failure_times_ns.keys());
        self.outages = Arc::new(outages);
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
