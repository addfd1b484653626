//! The states that both the metrics and the web console show. Only fresh data yields a healthy one.

use std::time::Duration;

use flatwire_control::admission_state::{AdmissionStop, Isolation, PlannerGroup};
use flatwire_control::messages::PlannerStatus;
use flatwire_control::monitor::{FlowCounts, LinkReservation};
use flatwire_management::RelayReport;
use flatwire_model::{
    AdminState, DirectedLinkId, EndpointId, FlowClass, LinkId, PlannerId, RelayId,
};
use serde::Serialize;

use crate::store::{Sample, Store};

/// The time after a reconnection in which links and sessions come up, and planners elect a leader.
const RECONNECTION_SETTLING_TIME: Duration = Duration::from_secs(5);
/// One failed query may have started before the console had a path to the planner.
const UNREACHABLE_FAILURE_COUNT: u32 = 2;

/// The classes in the order of [`FlowCounts`].
pub(crate) const FLOW_CLASSES: [FlowClass; 5] =
    [FlowClass::Trip, FlowClass::Alarm, FlowClass::Control, FlowClass::Telemetry, FlowClass::Other];

/// The state of a relay, link or planner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Health {
    /// No data is available.
    Unknown,
    /// A relay has links in service, but its last query failed or its report has expired.
    Stale,
    Unreachable,
    Down,
    /// A relay lacks its flows or a leader, or a planner has not passed its boot check.
    NotReady,
    Draining,
    Up,
    Leader,
    Follower,
    Removed,
}

impl Store {
    /// Returns `Some` while the local relay is cut off.
    pub(crate) fn find_isolation(&self) -> Option<Isolation> {
        let observer = self.local_relay.filter(|_| self.is_connected())?;
        Isolation::find(&self.network, observer, |id| self.relays[id.to_index()].is_reachable)
    }

    /// Returns whether `endpoint` has a home that is out of reach, and has a link that is not known to be down.
    /// Unlike one whose neighbors have all lost it, that home may be carrying messages.
    pub(crate) fn has_partitioned_home(&self, endpoint: EndpointId) -> bool {
        self.network.get_endpoint(endpoint).home_relays.iter().any(|&home| {
            let mut ports = self.network.get_relay(home).ports.iter();
            !self.relays[home.to_index()].is_reachable
                && ports.any(|port| {
                    self.network.get_link(*port).state != AdminState::Removed
                        && self
                            .down_links
                            .get_fresh()
                            .is_none_or(|links| !links.contains(&port.to_link()))
                })
        })
    }

    /// Returns `None` until every planner was queried, and while the console is cut off or has just
    /// reconnected: the planners that it cannot reach may then be admitting flows, and the remedy would be wrong.
    /// A leader's status from before the present network version is no evidence that it lacks that version.
    /// Each version also leaves the planners briefly without a leader, so that takes two polls if all of them answer.
    pub(crate) fn diagnose_admission_stop(&self) -> Option<AdmissionStop> {
        let mut planners = (0..self.planners.len()).map(PlannerId::from_index);
        let is_unreachable = |planner| self.get_planner_health(planner) == Health::Unreachable;
        let has_evidence = match self.find_leader() {
            Some(_) => self.planner_poll_version == self.network.version,
            None => self.leaderless_poll_count > 1 || planners.clone().any(is_unreachable),
        };
        let is_known = self.is_connected()
            && has_evidence
            && self
                .reconnection_time
                .is_none_or(|time| time.elapsed() >= RECONNECTION_SETTLING_TIME)
            && planners.all(|planner| self.get_planner_health(planner) != Health::Unknown);
        self.get_planner_group().diagnose_stop().filter(|_| is_known)
    }

    /// Returns whether the local relay answers.
    pub(crate) fn is_connected(&self) -> bool {
        self.down_links.get_fresh().is_some()
    }

    fn read_sample<'a, T>(&self, sample: &'a Sample<T>) -> Option<&'a T> {
        sample.get_fresh().filter(|_| self.is_connected())
    }

    pub(crate) fn get_report(&self, relay: RelayId) -> Option<&RelayReport> {
        self.read_sample(&self.relays[relay.to_index()].report)
    }

    pub(crate) fn get_planner_status(&self, planner: PlannerId) -> Option<&PlannerStatus> {
        self.read_sample(&self.planners[planner.to_index()])
            .filter(|_| self.is_planner_reachable(planner))
    }

    fn is_planner_reachable(&self, planner: PlannerId) -> bool {
        self.relays[self.network.planners[planner.to_index()].relay.to_index()].is_reachable
    }

    pub(crate) fn get_flow_counts(&self) -> Option<&FlowCounts> {
        self.read_sample(&self.flow_counts).filter(|_| self.find_leader().is_some())
    }

    pub(crate) fn get_reservation(&self, direction: DirectedLinkId) -> Option<LinkReservation> {
        self.read_sample(&self.reservations)?.get(direction.to_index()).copied()
    }

    /// Returns the planner that reports itself as leader, if a majority of the planners agrees.
    pub(crate) fn find_leader(&self) -> Option<PlannerId> {
        self.get_planner_group().find_leader().map(|(leader, _)| leader)
    }

    pub(crate) fn get_planner_group(&self) -> PlannerGroup<'_> {
        PlannerGroup::new(&self.network, |planner| self.get_planner_status(planner))
    }

    pub(crate) fn get_relay_health(&self, relay: RelayId) -> Health {
        let entry = &self.relays[relay.to_index()];
        let was_queried = entry.report.error.is_some() || entry.report.get_age().is_some();
        match (self.network.get_relay(relay).state, self.get_report(relay)) {
            (AdminState::Removed, _) => Health::Removed,
            _ if !self.is_connected() => Health::Unknown,
            _ if !entry.is_reachable => Health::Unreachable,
            (_, None) if was_queried => Health::Stale,
            (_, None) => Health::Unknown,
            (_, Some(report)) if !report.status.is_ready() => Health::NotReady,
            (AdminState::Draining, _) => Health::Draining,
            (AdminState::Active, _) => Health::Up,
        }
    }

    pub(crate) fn get_link_health(&self, id: LinkId) -> Health {
        let link = &self.network.links[id.to_index()];
        let is_observed =
            link.relays.iter().any(|relay| self.relays[relay.to_index()].is_reachable);
        match (link.state, self.down_links.get_fresh().filter(|_| is_observed)) {
            (AdminState::Removed, _) => Health::Removed,
            (_, None) => Health::Unknown,
            (_, Some(down_links)) if down_links.contains(&id) => Health::Down,
            (AdminState::Draining, _) => Health::Draining,
            (AdminState::Active, _) => Health::Up,
        }
    }

    pub(crate) fn get_planner_health(&self, planner: PlannerId) -> Health {
        let has_failed = self.is_connected()
            && (self.planners[planner.to_index()].failure_count >= UNREACHABLE_FAILURE_COUNT
                || !self.is_planner_reachable(planner));
        match (self.network.planners[planner.to_index()].state, self.get_planner_status(planner)) {
            (AdminState::Removed, _) => Health::Removed,
            (_, None) if has_failed => Health::Unreachable,
            (_, None) => Health::Unknown,
            (_, Some(status)) if !status.is_trusted => Health::NotReady,
            _ if self.find_leader() == Some(planner) => Health::Leader,
            _ => Health::Follower,
        }
    }
}
