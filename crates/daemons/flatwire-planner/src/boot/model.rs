//! An exhaustive check of Raft with the boot rule, for bounded terms, logs and boots.
//!
//! A request and the recording of its reply are one step. Acting on recorded replies is a separate
//! step, so a reply can still count after its sender has rebooted and lost it.

mod reduction;
mod tests;
mod walk;

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::PlannerId;
use stateright::{Model, Property};

use super::rule::{Clearance, Report, derive_clearance};

/// A term and the node that campaigned in it.
type Vote = (u8, u8);
/// The vote of the leader that created an entry, and the log length up to it.
type LogId = (Vote, u8);

const SAFETY: &str = "committed entries are never replaced";
const RECOVERY: &str = "an entry commits after the last boot";

/// The rule, or the rule with one planted defect.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Complete,
    IgnoresFloor,
    IgnoresVote,
    PollsMajority,
    PollsOnce,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Suspect {
        reports: BTreeMap<PlannerId, Report<Vote, LogId>>,
        first_round: Option<Clearance<Vote, LogId>>,
        fence: Option<LogId>,
    },
    Follower,
    Candidate {
        supporters: BTreeSet<usize>,
    },
    Leader {
        matched_lengths: Vec<u8>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    vote: Vote,
    log: Vec<Vote>,
    floor: Option<LogId>,
    role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    committed: Vec<Vote>,
    is_violated: bool,
    is_recovered: bool,
    boot_count: u8,
    rollback_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Campaign,
    RequestVote(usize),
    TakeLeadership,
    Replicate(usize),
    Commit,
    Reboot,
    /// Reboots with the disk of the time at which the log had this length.
    RollBack(usize),
    Poll(usize),
    RequestFence(usize),
    AcceptFence,
}

struct BootModel {
    variant: Variant,
    node_count: usize,
    /// Only the nodes with a lower identifier campaign.
    candidate_count: usize,
    max_term: u8,
    max_boot_count: u8,
    /// A poll obtains all but this many of its reports at its start, before any other step. A node's
    /// vote and log only advance until it loses its disk, so an early report reveals the least.
    max_late_report_count: usize,
    /// The steps that lead to the state from which the search starts.
    initial_steps: &'static [(usize, Step)],
}

fn get_last_log_id(log: &[Vote]) -> Option<LogId> {
    log.last().map(|vote| (*vote, log.len() as u8))
}

impl Node {
    /// Handles a Raft request that carries `vote`. Returns `None` if the node rejects it.
    fn accept_vote(&mut self, vote: Vote) -> Option<()> {
        (!matches!(self.role, Role::Suspect { .. }) && vote >= self.vote).then(|| {
            (self.vote, self.role) = (vote, Role::Follower);
        })
    }
}

impl BootModel {
    fn create_report(&self, node: &Node) -> Report<Vote, LogId> {
        let voters = (0..self.node_count).map(PlannerId::from_index).collect();
        Report { vote: Some(node.vote), last_log_id: get_last_log_id(&node.log), voters }
    }

    fn apply_clearance(&self, node: &mut Node, clearance: Clearance<Vote, LogId>) {
        node.role = Role::Follower;
        node.floor = (self.variant != Variant::IgnoresFloor).then_some(clearance.floor);
        if self.variant != Variant::IgnoresVote {
            node.vote = node.vote.max(clearance.vote);
        }
    }

    /// Lists the polls of the first node that awaits more than `max_late_report_count` reports.
    fn list_early_polls(&self, state: &State) -> Vec<(usize, Step)> {
        let polls = state.nodes.iter().enumerate().find_map(|(id, node)| {
            let Role::Suspect { reports, .. } = &node.role else { return None };
            let is_awaited = |peer: &usize| !reports.contains_key(&PlannerId::from_index(*peer));
            let polls = (0..self.node_count).filter(is_awaited).map(|peer| (id, Step::Poll(peer)));
            (self.node_count - reports.len() > self.max_late_report_count).then(|| polls.collect())
        });
        polls.unwrap_or_default()
    }

    fn apply_action(&self, previous: &State, (id, step): (usize, Step)) -> Option<State> {
        let mut state = previous.clone();
        let mut node = state.nodes[id].clone();
        self.apply_boot_step(&mut state, id, &mut node, step)?;
        state.nodes[id] = node;
        Some(state)
    }

    fn apply_raft_step(
        &self,
        state: &mut State,
        id: usize,
        node: &mut Node,
        step: Step,
    ) -> Option<()> {
        let last_log_id = get_last_log_id(&node.log);
        match (step, &mut node.role) {
            (Step::Campaign, Role::Follower | Role::Candidate { .. })
                if node.vote.0 < self.max_term && last_log_id >= node.floor =>
            {
                node.vote = (node.vote.0 + 1, id as u8);
                node.role = Role::Candidate { supporters: BTreeSet::from([id]) };
            }
            (Step::RequestVote(peer_id), Role::Candidate { supporters }) => {
                let peer = &mut state.nodes[peer_id];
                (last_log_id >= get_last_log_id(&peer.log).max(peer.floor)).then_some(())?;
                peer.accept_vote(node.vote)?;
                supporters.insert(peer_id);
            }
            (Step::TakeLeadership, Role::Candidate { supporters })
                if 2 * supporters.len() > self.node_count =>
            {
                node.log.push(node.vote);
                node.role = Role::Leader { matched_lengths: vec![0; self.node_count] };
            }
            (Step::Replicate(peer_id), Role::Leader { matched_lengths }) => {
                state.nodes[peer_id].accept_vote(node.vote)?;
                state.nodes[peer_id].log.clone_from(&node.log);
                matched_lengths[peer_id] = node.log.len() as u8;
            }
            (Step::Commit, Role::Leader { matched_lengths }) => {
                let mut lengths = matched_lengths.clone();
                lengths[id] = node.log.len() as u8;
                lengths.sort_unstable();
                let prefix = &node.log[..lengths[self.node_count / 2].into()];
                state.is_violated |= prefix.iter().zip(&state.committed).any(|(a, b)| a != b);
                if prefix.len() > state.committed.len() {
                    state.committed = prefix.to_vec();
                    state.is_recovered =
                        state.boot_count == self.max_boot_count && state.rollback_count > 0;
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn apply_boot_step(
        &self,
        state: &mut State,
        id: usize,
        node: &mut Node,
        step: Step,
    ) -> Option<()> {
        match (step, &mut node.role) {
            (Step::Reboot, _) if state.boot_count < self.max_boot_count => {
                state.boot_count += 1;
                let reports =
                    BTreeMap::from([(PlannerId::from_index(id), self.create_report(node))]);
                (node.floor, node.role) =
                    (None, Role::Suspect { reports, first_round: None, fence: None });
            }
            (Step::RollBack(length), _)
                if usize::from(state.rollback_count) < self.node_count / 2 =>
            {
                state.rollback_count += 1;
                node.log.truncate(length);
                node.vote = node.log.last().copied().unwrap_or_default();
                self.apply_boot_step(state, id, node, Step::Reboot)?;
            }
            (Step::Poll(peer_id), Role::Suspect { reports, first_round, .. }) => {
                let report = self.create_report(&state.nodes[peer_id]);
                let mut excused = report.voters.clone();
                reports.entry(PlannerId::from_index(peer_id)).or_insert(report);
                excused.retain(|_| {
                    self.variant == Variant::PollsMajority && 2 * reports.len() > self.node_count
                });
                match (derive_clearance(reports, &excused), *first_round) {
                    (None, _) => {}
                    (Some(second), Some(first)) => {
                        self.apply_clearance(node, first.merge_round(second))
                    }
                    (Some(first), None) if self.variant == Variant::PollsOnce => {
                        self.apply_clearance(node, first)
                    }
                    (first, None) => {
                        *first_round = first;
                        reports.retain(|reporter, _| reporter.to_index() == id);
                    }
                }
            }
            (Step::RequestFence(peer_id), Role::Suspect { fence: fence @ None, .. }) => {
                let leader = &mut state.nodes[peer_id];
                matches!(leader.role, Role::Leader { .. }).then(|| leader.log.push(leader.vote))?;
                *fence = get_last_log_id(&leader.log);
            }
            (Step::AcceptFence, &mut Role::Suspect { fence: Some(floor @ (vote, length)), .. })
                if state.committed.get(usize::from(length) - 1) == Some(&vote) =>
            {
                self.apply_clearance(node, Clearance { vote, floor });
            }
            _ => self.apply_raft_step(state, id, node, step)?,
        }
        Some(())
    }
}

impl Model for BootModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let node = Node { vote: (0, 0), log: vec![(0, 0)], floor: None, role: Role::Follower };
        let state = State {
            committed: node.log.clone(),
            nodes: vec![node; self.node_count],
            is_violated: false,
            is_recovered: false,
            boot_count: 0,
            rollback_count: 0,
        };
        let mut steps = self.initial_steps.iter();
        Vec::from_iter(steps.try_fold(state, |state, &action| self.apply_action(&state, action)))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        actions.extend(self.list_early_polls(state));
        if !actions.is_empty() {
            return;
        }
        for (id, node) in state.nodes.iter().enumerate() {
            let peers = (0..self.node_count).filter(|peer_id| *peer_id != id);
            let mut steps: Vec<_> = match node.role {
                Role::Suspect { .. } => peers
                    .flat_map(|peer| [Step::Poll(peer), Step::RequestFence(peer)])
                    .chain([Step::AcceptFence])
                    .collect(),
                Role::Follower if id >= self.candidate_count => Vec::new(),
                Role::Follower => vec![Step::Campaign],
                Role::Candidate { .. } => peers
                    .map(Step::RequestVote)
                    .chain([Step::Campaign, Step::TakeLeadership])
                    .collect(),
                Role::Leader { .. } => peers.map(Step::Replicate).chain([Step::Commit]).collect(),
            };
            if state.boot_count < self.max_boot_count {
                steps.extend((0..=node.log.len()).map(Step::RollBack).chain([Step::Reboot]));
            }
            actions.extend(steps.into_iter().map(|step| (id, step)));
        }
    }

    fn next_state(&self, previous: &State, action: Self::Action) -> Option<State> {
        Some(reduction::reduce_state(self.apply_action(previous, action)?, self.candidate_count))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.is_violated),
            Property::sometimes(RECOVERY, |_, state: &State| state.is_recovered),
        ]
    }
}
