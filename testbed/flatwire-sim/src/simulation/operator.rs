//! Runs an [`OperatorPlan`]. Commands reach the leader through a relay, as real ones do.

use std::sync::Arc;

use flatwire_config::{KeyKind, SecretKey, SignedNetwork};
use flatwire_control::monitor::{FlowCounts, FlowScan, MonitorReply, MonitorRequest};
use flatwire_control::operator::{OperatorReply, OperatorRequest, compress_network};
use flatwire_model::{AdminState, NS_PER_MS, NS_PER_S, Network, NodeId};
use flatwire_node::QueryId;
use flatwire_planner::Backup;
use flatwire_scenario::FaultAction;

use super::Simulation;
use crate::operator::{OperatorAction, OperatorPlan};

/// The pause between two requests to the leader.
const REQUEST_INTERVAL_NS: u64 = 200 * NS_PER_MS;
/// The flow counts of the console expire after this time.
const MAX_COUNT_AGE_NS: u64 = NS_PER_S;

pub(super) fn create_authority_key() -> SecretKey {
    SecretKey::from_bytes(KeyKind::Authority, [7; 32])
}

/// A version that is not known to be committed or refused.
struct Publication {
    network: SignedNetwork,
    is_forced: bool,
}

/// A request on its way.
struct Call {
    relay: flatwire_model::RelayId,
    query: QueryId,
    /// The version that it publishes.
    version: Option<u64>,
}

pub(super) struct Operator {
    pub plan: OperatorPlan,
    started_count: usize,
    first_network: Arc<Network>,
    /// The latest committed version and the time of its commit, once one was published.
    pub committed: Option<(SignedNetwork, u64)>,
    publication: Option<Publication>,
    call: Option<Call>,
    next_call_ns: u64,
    call_count: u64,
    backup: Option<Vec<u8>>,
    /// The nodes whose disks are full, and until when.
    pub full_disks: Vec<(NodeId, u64)>,
    flow_counts: Option<(FlowCounts, u64)>,
}

impl Operator {
    pub(crate) fn new(first_network: Arc<Network>) -> Self {
        Self {
            plan: OperatorPlan::default(),
            started_count: 0,
            first_network,
            committed: None,
            publication: None,
            call: None,
            next_call_ns: 0,
            call_count: 0,
            backup: None,
            full_disks: Vec::new(),
            flow_counts: None,
        }
    }

    /// Returns the latest committed version.
    pub(crate) fn get_network(&self) -> &Arc<Network> {
        self.committed.as_ref().map_or(&self.first_network, |(signed, _)| signed.get_network())
    }

    /// Returns the leader's answer to the console's latest query, unless it has expired.
    pub(crate) fn get_flow_counts(&self, now_ns: u64) -> Option<&FlowCounts> {
        let (counts, time_ns) = self.flow_counts.as_ref()?;
        (now_ns < time_ns + MAX_COUNT_AGE_NS).then_some(counts)
    }

    /// Returns the action that has not ended, if any.
    pub(crate) fn get_unfinished_action(&self) -> Option<&OperatorAction> {
        let index = self.started_count - usize::from(self.publication.is_some());
        self.plan.actions.get(index).map(|(_, action)| action)
    }
}

fn sign_network(network: &Network) -> SignedNetwork {
    SignedNetwork::sign(network, &create_authority_key()).expect("a generated network is valid")
}

impl Simulation {
    /// Sets the actions of the operator. Call it after [`Self::open_initial_flows`].
    pub fn set_operator_plan(&mut self, plan: OperatorPlan) {
        self.operator.plan = plan;
    }

    pub(super) fn run_operator(&mut self) {
        if self.operator.plan.actions.is_empty() {
            return;
        }
        self.receive_reply();
        self.detect_commit();
        self.update_hosts();
        let Operator { plan, started_count, publication, .. } = &self.operator;
        let next = plan.actions.get(*started_count).filter(|_| publication.is_none()).cloned();
        if let Some((offset_ns, action)) = next
            && self.now_ns >= self.replay_start_ns + offset_ns
            && self.start_action(&action).is_some()
        {
            tracing::info!(self.now_ns, ?action);
            self.operator.started_count += 1;
            self.states.restart_timers(self.now_ns);
        }
        if self.operator.call.is_none() && self.now_ns >= self.operator.next_call_ns {
            self.operator.call = self.send_request();
        }
    }

    /// Returns `None` if `action` must wait.
    fn start_action(&mut self, action: &OperatorAction) -> Option<()> {
        match *action {
            OperatorAction::Publish(ref change) => {
                let current = self.operator.get_network().clone();
                let network = sign_network(&change.build_network(&current));
                self.record_removals(&current, network.get_network(), None);
                self.operator.publication =
                    Some(Publication { network, is_forced: change.is_forced() });
            }
            OperatorAction::Backup => {
                let backup = self.find_leader()?.1.get_handle()?.create_backup()?;
                self.operator.backup = Some(backup.to_bytes());
            }
            OperatorAction::Restore { has_first_version } => {
                let bytes = self
                    .operator
                    .backup
                    .as_ref()
                    .filter(|_| self.operator.full_disks.is_empty())?;
                let backup = Backup::from_bytes(bytes).expect("the backup is intact");
                let network = match has_first_version {
                    true => &self.operator.first_network,
                    false => self.operator.get_network(),
                };
                self.restore_planners(backup, &sign_network(network));
            }
            OperatorAction::WipeRelay(relay) if self.get_relay(relay).is_running() => {
                self.inject_fault(&FaultAction::CrashRelay(relay));
                self.get_relay_mut(relay).stored_network = self.operator.first_network.clone();
                self.inject_fault(&FaultAction::RestartRelay(relay));
            }
            OperatorAction::WipeRelay(_) => {}
            OperatorAction::FillDisk { node, duration_ns } => {
                self.operator.full_disks.push((node, self.now_ns + duration_ns));
            }
        }
        Some(())
    }

    /// The requests of a publication, a transition and the console take turns.
    fn send_request(&mut self) -> Option<Call> {
        let (_, leader) = self.find_leader()?;
        let (leader, relay) = (leader.id, leader.relay);
        self.operator.call_count += 1;
        let (mut version, is_console_turn) = (None, self.operator.call_count.is_multiple_of(3));
        let request = if let Some(Publication { network, is_forced }) = &self.operator.publication {
            version = Some(network.get_network().version);
            OperatorRequest::StageNetwork {
                signed_network: compress_network(&network.to_bytes()),
                operator: "simulator".to_owned(),
                is_forced: *is_forced,
            }
        } else {
            let scan = FlowScan { is_count_only: true, ..FlowScan::default() };
            let request = self.build_rollout_request().filter(|_| !is_console_turn);
            request.unwrap_or(OperatorRequest::Monitor(MonitorRequest::ScanFlows(scan)))
        };
        let now_ns = self.now_ns;
        let query = self.get_relay_mut(relay).call_planner(now_ns, leader, &request)?;
        Some(Call { relay, query, version })
    }

    fn receive_reply(&mut self) {
        let Some(Call { relay, query, version }) = self.operator.call else { return };
        let Some(reply) = self.get_relay(relay).get_reply(query) else { return };
        (self.operator.call, self.operator.next_call_ns) =
            (None, self.now_ns + REQUEST_INTERVAL_NS);
        match reply {
            Some(OperatorReply::Monitor(MonitorReply::Flows(result))) => {
                self.operator.flow_counts = Some((result.flow_counts, self.now_ns));
            }
            Some(OperatorReply::Refused(cause)) => {
                tracing::info!(self.now_ns, cause, "the leader refused a command");
                let is_refused = |publication: &mut Publication| {
                    Some(publication.network.get_network().version) == version
                };
                if let Some(Publication { network, .. }) =
                    self.operator.publication.take_if(is_refused)
                {
                    let current = self.operator.get_network().clone();
                    self.record_removals(network.get_network(), &current, None);
                }
            }
            _ => {}
        }
    }

    fn detect_commit(&mut self) {
        let handles = self.iter_planners().filter_map(|host| host.get_handle());
        let version =
            handles.map(|handle| handle.read_state(|state| state.get_network().version)).max();
        let is_committed = |publication: &mut Publication| {
            Some(publication.network.get_network().version) <= version
        };
        let Some(Publication { network, .. }) = self.operator.publication.take_if(is_committed)
        else {
            return;
        };
        let previous = self.operator.get_network().clone();
        tracing::info!(self.now_ns, version, "committed");
        self.record_removals(&previous, network.get_network(), None);
        self.operator.committed = Some((network, self.now_ns));
    }

    /// Records the links that `next` removes or lists again as faults, since the audit owes nothing
    /// over a removed link. With `relay`, only its links count.
    pub(super) fn record_removals(
        &mut self,
        current: &Network,
        next: &Network,
        relay: Option<flatwire_model::RelayId>,
    ) {
        for (old, new) in current.links.iter().zip(&next.links) {
            let [was_removed, is_removed] =
                [old, new].map(|link| link.state == AdminState::Removed);
            if was_removed != is_removed && relay.is_none_or(|relay| new.relays.contains(&relay)) {
                let group = new.shared_risk_groups[0].clone();
                self.record_fault(&FaultAction::CutGroup(group.clone()));
                if was_removed {
                    self.record_fault(&FaultAction::RestoreGroup(group));
                }
            }
        }
    }
}
