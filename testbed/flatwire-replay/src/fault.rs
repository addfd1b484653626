//! Expansion of a scenario's fault actions to steps on single processes and link directions.

use flatwire_model::{DirectedLinkId, EndpointId, Network, NodeId, PlannerId, RelayId, SiteId};
use flatwire_scenario::{FaultAction, PlannerTarget};

/// A change to one process, disk or link direction.
#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum FaultStep {
    /// Kills the process, if it runs.
    Crash(NodeId),
    /// Starts the process, after killing it if it runs.
    Restart(NodeId),
    /// Stops a process for `duration_ns`.
    Pause { node: NodeId, duration_ns: u64 },
    /// Makes a relay's clock run `drift_ppm` fast.
    SetClockDrift { relay: RelayId, drift_ppm: f64 },
    /// Moves a relay's wall clock by `step_ms`.
    StepWallClock { relay: RelayId, step_ms: f64 },
    /// A direction is cut while any of its shared-risk groups is.
    SetCut { direction: DirectedLinkId, is_cut: bool },
    /// Makes a direction lose this fraction of its packets.
    SetLossRate { direction: DirectedLinkId, loss_rate: f64 },
    /// Sets the one-way latency of a direction.
    SetLatency { direction: DirectedLinkId, latency_ns: u64 },
    /// Blocks or restores the traffic between a planner and its relay.
    SetPartitioned { planner: PlannerId, is_partitioned: bool },
    /// Empties the disk of a planner. It follows `Crash`.
    WipeDisk(PlannerId),
    /// Saves a crash-consistent copy of the disk of a planner, which may be running.
    CopyDisk(PlannerId),
    /// Replaces the disk of a planner with the saved copy. It follows `Crash`.
    RevertDisk(PlannerId),
    /// For [`Replay::handle_fault`](crate::Replay::handle_fault).
    PauseEndpoint { endpoint: EndpointId, duration_ns: u64 },
    /// For [`Replay::handle_fault`](crate::Replay::handle_fault).
    ReconnectEndpoint(EndpointId),
}

/// Resolves sites, shared-risk groups and the target `leader`.
#[derive(Debug, Default)]
pub struct FaultExpander {
    cut_groups: Vec<String>,
    /// `None` is an action that found no leader, as on a host whose planner does not lead.
    crashed_leaders: Vec<Option<PlannerId>>,
    partitioned_leaders: Vec<Option<PlannerId>>,
    copied_leaders: Vec<Option<PlannerId>>,
}

impl FaultExpander {
    /// Returns the steps of `action`. `leader` is the latest known leader. In a restart, heal or
    /// revert, the target `leader` means the planners that the earlier counterparts selected.
    pub fn expand_action(
        &mut self,
        network: &Network,
        action: &FaultAction,
        leader: Option<PlannerId>,
    ) -> Vec<FaultStep> {
        use {FaultAction as Action, FaultStep as Step};
        let step = match *action {
            Action::CrashRelay(relay) => Step::Crash(NodeId::Relay(relay)),
            Action::RestartRelay(relay) => Step::Restart(NodeId::Relay(relay)),
            Action::PauseRelayMs(relay, duration_ms) => {
                Step::Pause { node: NodeId::Relay(relay), duration_ns: convert_to_ns(duration_ms) }
            }
            Action::SetClockDriftPpm(relay, drift_ppm) => Step::SetClockDrift { relay, drift_ppm },
            Action::StepClockMs(relay, step_ms) => Step::StepWallClock { relay, step_ms },
            Action::SetLossRate(direction, loss_rate) => Step::SetLossRate { direction, loss_rate },
            Action::SetLatencyMs(direction, latency_ms) => {
                Step::SetLatency { direction, latency_ns: convert_to_ns(latency_ms) }
            }
            Action::PauseEndpointMs(endpoint, duration_ms) => {
                Step::PauseEndpoint { endpoint, duration_ns: convert_to_ns(duration_ms) }
            }
            Action::ReconnectEndpoint(endpoint) => Step::ReconnectEndpoint(endpoint),
            Action::CrashSite(site) => {
                return iter_site_nodes(network, site).map(Step::Crash).collect();
            }
            Action::RestartSite(site) => {
                return iter_site_nodes(network, site).map(Step::Restart).collect();
            }
            Action::CutGroup(ref group) => return self.set_group_cut(network, group, true),
            Action::RestoreGroup(ref group) => return self.set_group_cut(network, group, false),
            Action::CrashPlanner(target)
            | Action::RestartPlanner(target)
            | Action::PausePlannerMs(target, _)
            | Action::PartitionPlanner(target)
            | Action::HealPlanner(target)
            | Action::WipePlanner(target)
            | Action::CopyPlannerDisk(target)
            | Action::RevertPlannerDisk(target) => {
                let planners = match target {
                    PlannerTarget::Leader => self.select_leaders(action, leader),
                    PlannerTarget::All => {
                        (0..network.planners.len()).map(PlannerId::from_index).collect()
                    }
                    PlannerTarget::One(planner) => vec![planner],
                };
                let expand = |planner| expand_planner_action(action, planner);
                return planners.into_iter().flat_map(expand).collect();
            }
        };
        vec![step]
    }

    fn set_group_cut(&mut self, network: &Network, group: &String, is_cut: bool) -> Vec<FaultStep> {
        self.cut_groups.retain(|other| other != group);
        self.cut_groups.extend(is_cut.then(|| group.clone()));
        let steps = network.iter_directions().filter_map(|direction| {
            let groups = &network.get_link(direction).shared_risk_groups;
            let is_cut = groups.iter().any(|other| self.cut_groups.contains(other));
            groups.contains(group).then_some(FaultStep::SetCut { direction, is_cut })
        });
        steps.collect()
    }

    fn select_leaders(
        &mut self,
        action: &FaultAction,
        leader: Option<PlannerId>,
    ) -> Vec<PlannerId> {
        use FaultAction as Action;
        let mut selected = Vec::new();
        match action {
            Action::CrashPlanner(_) => self.crashed_leaders.push(leader),
            Action::PartitionPlanner(_) => self.partitioned_leaders.push(leader),
            Action::CopyPlannerDisk(_) => self.copied_leaders.push(leader),
            Action::RestartPlanner(_) => selected.append(&mut self.crashed_leaders),
            Action::HealPlanner(_) => selected.append(&mut self.partitioned_leaders),
            Action::WipePlanner(_) => selected.extend(self.crashed_leaders.pop()),
            Action::RevertPlannerDisk(_) => selected.extend(self.copied_leaders.pop()),
            _ => {}
        }
        if selected.is_empty() {
            selected.push(leader);
        }
        if matches!(action, Action::WipePlanner(_) | Action::RevertPlannerDisk(_)) {
            self.crashed_leaders.extend(&selected);
        }
        selected.sort_unstable();
        selected.dedup();
        selected.into_iter().flatten().collect()
    }
}

fn expand_planner_action(action: &FaultAction, planner: PlannerId) -> Vec<FaultStep> {
    use {FaultAction as Action, FaultStep as Step};
    let node = NodeId::Planner(planner);
    match *action {
        Action::CrashPlanner(_) => vec![Step::Crash(node)],
        Action::RestartPlanner(_) => vec![Step::Restart(node)],
        Action::PausePlannerMs(_, duration_ms) => {
            vec![Step::Pause { node, duration_ns: convert_to_ns(duration_ms) }]
        }
        Action::PartitionPlanner(_) => vec![Step::SetPartitioned { planner, is_partitioned: true }],
        Action::HealPlanner(_) => vec![Step::SetPartitioned { planner, is_partitioned: false }],
        Action::WipePlanner(_) => vec![Step::Crash(node), Step::WipeDisk(planner)],
        Action::CopyPlannerDisk(_) => vec![Step::CopyDisk(planner)],
        Action::RevertPlannerDisk(_) => vec![Step::Crash(node), Step::RevertDisk(planner)],
        _ => Vec::new(),
    }
}

fn iter_site_nodes(network: &Network, site: SiteId) -> impl Iterator<Item = NodeId> {
    let relays = (0..network.relays.len()).map(RelayId::from_index).map(NodeId::Relay);
    let planners = (0..network.planners.len()).map(PlannerId::from_index).map(NodeId::Planner);
    relays
        .chain(planners)
        .filter(move |&node| network.get_relay(network.get_host_relay(node)).site == site)
}

fn convert_to_ns(milliseconds: f64) -> u64 {
    (milliseconds * 1e6).round() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_crashed_no_leader_does_not_restart_the_next_one() {
        let (mut expander, network) = (FaultExpander::default(), Network::default());
        let mut expand = |action, leader| expander.expand_action(&network, &action, leader);
        let (restart, leader) = (FaultAction::RestartPlanner(PlannerTarget::Leader), PlannerId(1));
        assert_eq!(expand(FaultAction::CrashPlanner(PlannerTarget::Leader), None), []);
        assert_eq!(expand(restart.clone(), Some(leader)), []);
        assert_eq!(expand(restart, Some(leader)), [FaultStep::Restart(NodeId::Planner(leader))]);
    }
}
