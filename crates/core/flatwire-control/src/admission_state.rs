//! Whether the planners admit flows, derived from the status that each reports.

use flatwire_model::{AdminState, NS_PER_S, Network, PlannerId, RelayId};
use serde::Serialize;

use crate::messages::{COMMIT_STALL_NS, PlannerStatus};

/// Why no flow can be opened or rerouted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AdmissionStop {
    /// What is wrong, for an operator.
    pub cause: String,
    /// What the operator can do about it.
    pub remedy: String,
}

/// The part of the network that a relay still reaches while it is cut off. The planners beyond it may
/// be admitting flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Isolation {
    /// The relays in reach, the observer included.
    pub reachable_count: usize,
    /// The relays that are not removed.
    pub relay_count: usize,
}

impl Isolation {
    /// Returns `Some` if `observer` reaches under half of the relays, or no other site.
    pub fn find(
        network: &Network,
        observer: RelayId,
        is_reachable: impl Fn(RelayId) -> bool,
    ) -> Option<Self> {
        let ids = (0..network.relays.len()).map(RelayId::from_index);
        let ids = ids.filter(|&id| network.get_relay(id).state != AdminState::Removed);
        let reachable = ids.clone().filter(|&id| is_reachable(id));
        let (reachable_count, relay_count) = (reachable.clone().count(), ids.clone().count());
        let is_local = |id| network.get_relay(id).site == network.get_relay(observer).site;
        let is_site_isolated = reachable.clone().all(is_local) && !ids.clone().all(is_local);
        (2 * reachable_count < relay_count || is_site_isolated)
            .then_some(Self { reachable_count, relay_count })
    }
}

/// The status of each planner that is not removed. It is `None` if the planner does not answer.
pub struct PlannerGroup<'a> {
    network: &'a Network,
    members: Vec<(PlannerId, Option<&'a PlannerStatus>)>,
}

impl<'a> PlannerGroup<'a> {
    /// Collects the planners that are not removed. `get_status` gives `None` for one that does not answer.
    pub fn new(
        network: &'a Network,
        get_status: impl Fn(PlannerId) -> Option<&'a PlannerStatus>,
    ) -> Self {
        let ids = (0..network.planners.len()).map(PlannerId::from_index);
        let ids = ids.filter(|id| network.planners[id.to_index()].state != AdminState::Removed);
        Self { network, members: ids.map(|id| (id, get_status(id))).collect() }
    }

    /// Returns the planner that reports itself as leader, if a majority of its voters agrees.
    pub fn find_leader(&self) -> Option<(PlannerId, &'a PlannerStatus)> {
        self.members.iter().find_map(|&(candidate, status)| {
            let status = status.filter(|status| status.leader == Some(candidate))?;
            let followers = self.members.iter().filter(|(id, follower)| {
                status.voters.contains(id)
                    && follower.is_some_and(|follower| follower.leader == Some(candidate))
            });
            (2 * followers.count() > status.voters.len()).then_some((candidate, status))
        })
    }

    /// Returns `None` while the planners admit flows.
    pub fn diagnose_stop(&self) -> Option<AdmissionStop> {
        let silent = self.list_names(|status| status.is_none());
        let recovering = self.list_names(|status| status.is_some_and(|status| !status.is_trusted));
        let (silent_names, recovering_names) = (silent.join(", "), recovering.join(", "));
        let version = self.network.version;
        let (cause, remedy) = match (self.find_leader(), silent.is_empty(), recovering.is_empty()) {
            (Some((id, leader)), ..) if leader.is_stalled => (
                format!("the leader {} has waited for a commit for over {} s", self.network.planners[id.to_index()].name, COMMIT_STALL_NS / NS_PER_S),
                "check the disks of the planners, and the links between them".into(),
            ),
            (Some((_, leader)), ..) if leader.network_version >= version => return None,
            (Some((_, leader)), ..) => (
                format!("the ledger has network version {}, and this relay has version {version}", leader.network_version),
                "if that lasts, read the leader's log, or publish the version".into(),
            ),
            (None, false, false) if 2 * silent.len() < self.members.len() => (
                format!("after its restart, {recovering_names} waits for {silent_names}, which does not answer"),
                format!(
                    "start {silent_names}; if it is gone for good, restart {recovering_names} with `--lost-planner {}`",
                    silent.join(" --lost-planner ")
                ),
            ),
            (None, false, true) if 2 * silent.len() < self.members.len() => (
                format!("no planner leads a majority, and {silent_names} does not answer"),
                format!("a majority answers and holds the ledger; if that lasts, check {silent_names} and the links between the planners"),
            ),
            (None, false, _) => (
                format!("no planner leads a majority, and {silent_names} does not answer"),
                format!("start or reconnect {silent_names}; if a majority is gone for good, run `flatwire planner restore`"),
            ),
            (None, true, false) => (
                format!("{recovering_names} has not caught up with a ledger"),
                "if that lasts, run `flatwire planner init` in a new deployment, or else `flatwire planner restore`".into(),
            ),
            (None, true, true) => (
                "the planners have not elected a leader".into(),
                "if that lasts, check the links between the planners".into(),
            ),
        };
        Some(AdmissionStop { cause, remedy })
    }

    fn list_names(&self, is_match: impl Fn(Option<&PlannerStatus>) -> bool) -> Vec<&'a str> {
        let members = self.members.iter().filter(|(_, status)| is_match(*status));
        members.map(|(id, _)| &*self.network.planners[id.to_index()].name).collect()
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::SiteId;

    use super::*;

    #[test]
    fn restore_is_advised_only_without_an_answer_from_a_majority() {
        let mut network = Network::default();
        let relay = network.add_relay("relay", SiteId(0)).unwrap();
        let voters =
            Vec::from(["a", "b", "c"].map(|name| network.add_planner(name, relay).unwrap()));
        let follower = PlannerStatus {
            leader: Some(voters[2]),
            is_trusted: true,
            voters,
            ..PlannerStatus::default()
        };
        for (answer_count, expected) in [(2, false), (1, true)] {
            let group = PlannerGroup::new(&network, |id| {
                (id.to_index() < answer_count).then_some(&follower)
            });
            assert_eq!(group.diagnose_stop().unwrap().remedy.contains("restore"), expected);
        }
    }
}
