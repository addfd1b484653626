//! What the daemons do around the simulated state machines after an operator's command: they pass
//! on the committed version, end its transition, and start and stop planners.

use flatwire_config::SignedNetwork;
use flatwire_control::operator::OperatorRequest;
use flatwire_model::{AdminState, NS_PER_MS, NS_PER_S, NodeId, PlannerId, RelayId};
use flatwire_planner::Backup;
use flatwire_replay::FaultStep;
use flatwire_scenario::FaultAction;
use rand::RngExt;

use super::Simulation;
use crate::operator::derive_planner_key;
use crate::planner::PlannerHost;

/// The probability that a relay obtains the committed version within one poll interval.
const FETCH_PROBABILITY: f64 = 0.15;
/// After this time, the links between the relays that have the version no longer wait for the others.
const OUTDATED_RELAY_TIMEOUT_NS: u64 = NS_PER_S;
/// After this time, the operator copies the version to the relays that are cut off.
const MANUAL_COPY_DELAY_NS: u64 = 3 * NS_PER_S;

impl Simulation {
    pub(super) fn update_hosts(&mut self) {
        self.update_disks();
        let Some((signed, _)) = self.operator.committed.clone() else { return };
        for relay in (0..signed.get_network().relays.len()).map(RelayId::from_index) {
            self.update_relay_version(relay, &signed);
        }
        for planner in (0..signed.get_network().planners.len()).map(PlannerId::from_index) {
            self.update_planner_version(planner, &signed);
        }
    }

    fn is_disk_full(&self, node: NodeId) -> bool {
        self.operator.full_disks.iter().any(|(other, _)| *other == node)
    }

    fn apply_step(&mut self, step: FaultStep) {
        self.states.restart_timers(self.now_ns);
        self.shards.iter_mut().for_each(|shard| shard.apply_fault(self.now_ns, step));
    }

    /// A planner exits when a write fails, and its supervisor starts it again once the disk has free space.
    fn update_disks(&mut self) {
        self.operator.full_disks.retain(|&(_, end_ns)| self.now_ns < end_ns);
        for id in Vec::from_iter(self.iter_planners().map(|host| host.id)) {
            let (node, is_full) = (NodeId::Planner(id), self.is_disk_full(NodeId::Planner(id)));
            let host = self.get_planner_mut(id);
            let was_full = host.set_disk_full(is_full);
            if was_full && host.has_failed() {
                self.apply_step(FaultStep::Crash(node));
            }
            if was_full && !is_full && self.get_planner_mut(id).get_handle().is_none() {
                self.apply_step(FaultStep::Restart(node));
            }
        }
    }

    fn update_relay_version(&mut self, relay: RelayId, signed: &SignedNetwork) {
        let (now_ns, next) = (self.now_ns, signed.get_network());
        let current = self.get_relay(relay).network.clone();
        if self.get_relay(relay).is_running() && !self.is_disk_full(NodeId::Relay(relay)) {
            self.get_relay_mut(relay).stored_network = current.clone();
        }
        if current.version == next.version
            || !self.shards[0].environment.random.random_bool(FETCH_PROBABILITY)
        {
            return;
        }
        if next.get_relay(relay).state == AdminState::Removed {
            if current.get_relay(relay).state != AdminState::Removed {
                self.inject_fault(&FaultAction::CrashRelay(relay));
            }
            let host = self.get_relay_mut(relay);
            (host.network, host.stored_network) = (next.clone(), next.clone());
        } else if self.get_relay(relay).is_running() && self.has_version_source(relay, next.version)
        {
            tracing::info!(now_ns, relay = next.get_relay(relay).name, next.version, "installed");
            self.record_removals(&current, next, Some(relay));
            self.states.restart_timers(now_ns);
            let mut network = next.clone();
            if let Some(bug) = self.options.planted_bug {
                bug.alter_relay_network(&current, std::sync::Arc::make_mut(&mut network));
            }
            self.get_relay_mut(relay).apply_network(now_ns, network, None);
        }
    }

    /// Returns whether a local planner, a neighbor or the operator can give `version` to `relay`.
    fn has_version_source(&self, relay: RelayId, version: u64) -> bool {
        let network = self.operator.get_network();
        let mut handles = self
            .iter_planners()
            .filter(|host| host.relay == relay)
            .filter_map(PlannerHost::get_handle);
        let mut ports = network.get_relay(relay).ports.iter();
        handles.any(|handle| handle.read_state(|state| state.get_network().version) == version)
            || self
                .operator
                .committed
                .as_ref()
                .is_some_and(|(_, commit_ns)| self.now_ns >= commit_ns + MANUAL_COPY_DELAY_NS)
            || ports.any(|&port| {
                self.is_in_service(port)
                    && self.get_relay(network.get_receiver(port)).network.version == version
            })
    }

    fn update_planner_version(&mut self, id: PlannerId, signed: &SignedNetwork) {
        let (network, node) = (signed.get_network(), NodeId::Planner(id));
        let entry = &network.planners[id.to_index()];
        if self.get_relay(entry.relay).network.version != network.version {
            return;
        }
        if self.iter_planners().all(|host| host.id != id) {
            let (shard_index, relay_index) = self.partition.locations[entry.relay.to_index()];
            let mut host =
                PlannerHost::new(id, relay_index, network.clone(), derive_planner_key(id));
            host.wipe_disk();
            self.shards[shard_index].planners.push(host);
            self.apply_step(FaultStep::Restart(node));
        }
        let voters =
            self.find_leader().and_then(|(_, host)| Some(host.get_handle()?.get_status().voters));
        if entry.state == AdminState::Removed {
            if voters.is_some_and(|voters| !voters.contains(&id))
                && !self.get_planner_mut(id).is_retired
            {
                self.apply_step(FaultStep::Crash(node));
                self.get_planner_mut(id).is_retired = true;
            }
        } else if self.get_planner_mut(id).adopt_network(signed) {
            self.apply_step(FaultStep::Restart(node));
        }
    }

    /// Returns the request that advances the leader's transition, if it has one.
    pub(super) fn build_rollout_request(&self) -> Option<OperatorRequest> {
        let (signed, commit_ns) = self.operator.committed.as_ref()?;
        let (version, (_, leader)) = (signed.get_network().version, self.find_leader()?);
        leader.get_handle()?.read_state(|state| state.is_transitional()).then_some(())?;
        let waiting = self.iter_relays().filter(|host| host.network.version < version);
        let waiting_relays = Vec::from_iter(waiting.map(|host| host.id));
        let reachable = self.find_reachable_relays(leader.relay);
        if !waiting_relays.iter().any(|relay| reachable.contains(relay)) {
            return Some(OperatorRequest::CompleteNetwork { version });
        }
        (self.now_ns >= commit_ns + OUTDATED_RELAY_TIMEOUT_NS)
            .then_some(OperatorRequest::OpenLinks { version, waiting_relays })
    }

    pub(super) fn restore_planners(&mut self, backup: Backup, signed: &SignedNetwork) {
        let (mut backup, unix_time_ms) = (Some(backup), self.now_ns / NS_PER_MS);
        for id in Vec::from_iter(self.iter_planners().map(|host| host.id)) {
            let node = NodeId::Planner(id);
            self.apply_step(FaultStep::Crash(node));
            let is_listed =
                signed.get_network().planners[id.to_index()].state != AdminState::Removed;
            let host = self.get_planner_mut(id);
            host.is_retired = !is_listed;
            host.reinstall_host(signed, backup.take_if(|_| is_listed), unix_time_ms);
            self.apply_step(FaultStep::Restart(node));
        }
    }

    /// Describes what the operator's commands have not achieved yet.
    pub(super) fn list_rollout_errors(&self, leader: &PlannerHost) -> Vec<String> {
        let (network, mut errors) = (self.operator.get_network(), Vec::new());
        errors.extend(
            self.operator.get_unfinished_action().map(|action| format!("{action:?} does not end")),
        );
        errors.extend(
            self.operator
                .full_disks
                .iter()
                .map(|(node, _)| format!("the disk of {node:?} is full")),
        );
        let Some(handle) = leader.get_handle() else { return errors };
        if handle.read_state(|state| {
            state.is_transitional() || state.get_network().version != network.version
        }) {
            errors.push(format!("the ledger does not use network version {}", network.version));
        }
        let members = (0..network.planners.len()).map(PlannerId::from_index);
        let members = Vec::from_iter(
            members.filter(|id| network.planners[id.to_index()].state != AdminState::Removed),
        );
        let (voters, reachable) =
            (handle.get_status().voters, self.find_reachable_relays(leader.relay));
        if voters != members
            && members.iter().all(|id| reachable.contains(&network.planners[id.to_index()].relay))
        {
            errors.push(format!("the voters are {voters:?}, not {members:?}"));
        }
        errors
    }
}
