//! The link state as the relay of one planner sees it.

use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_control::monitor::Connectivity;
use flatwire_model::{LinkId, Network, RelayId};
use serde::{Deserialize, Serialize};

use super::list_members;

/// What a relay has reported to its planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkReport {
    pub observer: RelayId,
    pub down_links: Vec<LinkId>,
}

/// A [`LinkReport`], applied to a network.
#[derive(Clone)]
pub(crate) struct LinkView {
    pub report: Arc<LinkReport>,
    /// The relays that links in service do not connect to the observer. No report covers a link between
    /// two of them, so a crashed site cannot be distinguished from a running partition of any size.
    pub unreachable_relays: Arc<BTreeSet<RelayId>>,
    /// Whether those include the relays of at least half of the planners.
    pub is_minority: bool,
}

impl LinkView {
    pub(crate) fn new(network: &Network, report: LinkReport) -> Self {
        let mut unreachable_relays = BTreeSet::new();
        if report.observer.to_index() < network.relays.len() {
            let down_links = report.down_links.iter().copied().collect();
            let connectivity = Connectivity::new(network, report.observer, down_links);
            let relays = (0..network.relays.len()).map(RelayId::from_index);
            unreachable_relays.extend(relays.filter(|&relay| !connectivity.is_reachable(relay)));
        }
        let members = list_members(network);
        let hosts = members.iter().map(|id| network.planners[id.to_index()].relay);
        let unreachable_count = hosts.filter(|host| unreachable_relays.contains(host)).count();
        Self {
            report: Arc::new(report),
            unreachable_relays: Arc::new(unreachable_relays),
            is_minority: 2 * unreachable_count >= members.len().max(1),
        }
    }
}
