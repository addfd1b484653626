//! An exhaustive check of Raft with the boot rule, for bounded terms, logs, boots and changes of the voters.
//!
//! A request and the recording of its reply are one step. Acting on recorded replies is a separate
//! step, so a reply can still count after its sender has rebooted and lost it.

mod reduction;
mod tests;
mod walk;

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::PlannerId;
use stateright::{Model, Property};

use super::rule::{Clearance, Report, covers_later_voters, derive_clearance};

/// A term and the node that campaigned in it.
type Vote = (u8, u8);
/// The vote of the leader that created an entry, and the log length up to it.
type LogId = (Vote, u8);
/// The vote of the leader that created the entry, and the index of the membership from there on.
type Entry = (Vote, u8);
/// One set of voters, or two during a change. A quorum has a majority of each.
type Membership = &'static [&'static [usize]];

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
    IgnoresLaterVoters,
    WatermarkOmitsFloor,
    WatermarkOmitsVote,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Suspect {
        reports: BTreeMap<PlannerId, Report<Vote, LogId>>,
        first_round: Option<Clearance<Vote, LogId>>,
        barrier: Option<LogId>,
        watermark: Option<Clearance<Vote, LogId>>,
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
    log: Vec<Entry>,
    floor: Option<LogId>,
    role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    committed: Vec<Entry>,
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
    RequestBarrier(usize),
    AcceptBarrier,
    AcceptWatermark,
    ChangeMembership,
}

struct BootModel {
    variant: Variant,
    node_count: usize,
    /// The memberships that leaders pass through. A voter from `node_count` on is dead and removed.
    memberships: &'static [Membership],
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

fn get_last_log_id(log: &[Entry]) -> Option<LogId> {
    log.last().map(|(vote, _)| (*vote, log.len() as u8))
}

fn get_membership_index(log: &[Entry]) -> u8 {
    log.last().map_or(0, |(_, index)| *index)
}

impl Node {
    fn append_entry(&mut self) {
        self.log.push((self.vote, get_membership_index(&self.log)));
    }

    /// Handles a Raft request that carries `vote`. Returns `None` if the node rejects it.
    fn accept_vote(&mut self, vote: Vote) -> Option<()> {
        (!matches!(self.role, Role::Suspect { .. }) && vote >= self.vote).then(|| {
            (self.vote, self.role) = (vote, Role::Follower);
        })
    }
}

impl BootModel {
    fn get_membership(&self, log: &[Entry]) -> Membership {
        self.memberships[usize::from(get_membership_index(log))]
    }

    fn is_quorum(&self, log: &[Entry], is_member: impl Fn(usize) -> bool) -> bool {
        let count_members = |voters: &[usize]| voters.iter().filter(|&&id| is_member(id)).count();
        self.get_membership(log).iter().all(|voters| 2 * count_members(voters) > voters.len())
    }

    /// Returns the length of the part of the `log` of the leader `id` that a quorum has stored.
    fn compute_quorum_length(&self, id: usize, log: &[Entry], matched_lengths: &[u8]) -> usize {
        let is_stored = |&length: &u8| {
            self.is_quorum(log, |peer| peer == id || matched_lengths.get(peer) >= Some(&length))
        };
        (1..=log.len() as u8).rfind(is_stored).map_or(0, usize::from)
    }

    /// Restarts `node`, which has the disk that it finds. `previous` is its state before the restart.
    fn reboot_node(&self, id: usize, previous: &Node, node: &mut Node) {
        let floor = previous.floor.filter(|_| self.variant != Variant::WatermarkOmitsFloor);
        let vote = if self.variant == Variant::WatermarkOmitsVote { (0, 0) } else { previous.vote };
        let report = self.create_report(node);
        let watermark = match previous.role {
            Role::Suspect { watermark, .. } => watermark,
            _ => floor.max(get_last_log_id(&previous.log)).map(|floor| Clearance { vote, floor }),
        };
        let reports = BTreeMap::from([(PlannerId::from_index(id), report)]);
        node.floor = None;
        node.role = Role::Suspect { reports, first_round: None, barrier: None, watermark };
    }

    fn create_report(&self, node: &Node) -> Report<Vote, LogId> {
        let voters = self
            .get_membership(&node.log)
            .concat()
            .into_iter()
            .map(PlannerId::from_index)
            .collect();
        Report { vote: Some(node.vote), last_log_id: get_last_log_id(&node.log), voters }
    }

    fn apply_clearance(&self, node: &mut Node, clearance: Clearance<Vote, LogId>) {
        node.role = Role::Follower;
        node.floor = (self.variant != Variant::IgnoresFloor).then_some(clearance.floor);
        if self.variant != Variant::IgnoresVote {
            node.vote = node.vote.max(clearance.vote);
        }
    }

    fn evaluate_poll(
        &self,
        reports: &BTreeMap<PlannerId, Report<Vote, LogId>>,
    ) -> Option<Clearance<Vote, LogId>> {
        let is_complete =
            self.variant == Variant::PollsMajority && 2 * reports.len() > self.node_count;
        let first_excused = if is_complete { 0 } else { self.node_count };
        let excused = (first_excused..=self.node_count).map(PlannerId::from_index).collect();
        derive_clearance(reports, &excused).filter(|_| {
            let members = (0..self.node_count).map(PlannerId::from_index).collect();
            self.variant == Variant::IgnoresLaterVoters
                || covers_later_voters(reports, &members, &excused)
        })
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
                if node.vote.0 < self.max_term
                    && last_log_id >= node.floor
                    && self.get_membership(&node.log).iter().any(|voters| voters.contains(&id)) =>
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
                if self.is_quorum(&node.log, |id| supporters.contains(&id)) =>
            {
                node.append_entry();
                node.role = Role::Leader { matched_lengths: vec![0; self.node_count] };
            }
            (Step::Replicate(peer_id), Role::Leader { matched_lengths }) => {
                state.nodes[peer_id].accept_vote(node.vote)?;
                state.nodes[peer_id].log.clone_from(&node.log);
                matched_lengths[peer_id] = node.log.len() as u8;
            }
            (Step::ChangeMembership, Role::Leader { matched_lengths })
                if self.compute_quorum_length(id, &node.log, matched_lengths) == node.log.len() =>
            {
                let index = get_membership_index(&node.log) + 1;
                self.memberships.get(usize::from(index))?;
                node.log.push((node.vote, index));
            }
            // What a sole voter has committed cannot survive the loss of its disk.
            (Step::Commit, Role::Leader { matched_lengths })
                if !matches!(self.get_membership(&node.log), [[_]]) =>
            {
                let prefix =
                    &node.log[..self.compute_quorum_length(id, &node.log, matched_lengths)];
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
                self.reboot_node(id, &state.nodes[id], node);
            }
            (Step::RollBack(length), _)
                if usize::from(state.rollback_count) < self.node_count / 2 =>
            {
                state.rollback_count += 1;
                node.log.truncate(length);
                node.vote = node.log.last().copied().unwrap_or_default().0;
                self.apply_boot_step(state, id, node, Step::Reboot)?;
            }
            (Step::Poll(peer_id), Role::Suspect { reports, first_round, .. }) => {
                let report = self.create_report(&state.nodes[peer_id]);
                reports.entry(PlannerId::from_index(peer_id)).or_insert(report);
                match (self.evaluate_poll(reports), *first_round) {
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
            (Step::RequestBarrier(peer_id), Role::Suspect { barrier: barrier @ None, .. }) => {
                let leader = &mut state.nodes[peer_id];
                matches!(leader.role, Role::Leader { .. }).then(|| leader.append_entry())?;
                *barrier = get_last_log_id(&leader.log);
            }
            (
                Step::AcceptBarrier,
                &mut Role::Suspect { barrier: Some(floor @ (vote, length)), .. },
            ) if state.committed.get(..length.into()).and_then(get_last_log_id) == Some(floor) => {
                self.apply_clearance(node, Clearance { vote, floor });
            }
            (Step::AcceptWatermark, &mut Role::Suspect { watermark: Some(clearance), .. }) => {
                self.apply_clearance(node, clearance);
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
        let node = Node { vote: (0, 0), log: vec![((0, 0), 0)], floor: None, role: Role::Follower };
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
                    .flat_map(|peer| [Step::Poll(peer), Step::RequestBarrier(peer)])
                    .chain([Step::AcceptBarrier, Step::AcceptWatermark])
                    .collect(),
                Role::Follower if id >= self.candidate_count => Vec::new(),
                Role::Follower => vec![Step::Campaign],
                Role::Candidate { .. } => peers
                    .map(Step::RequestVote)
                    .chain([Step::Campaign, Step::TakeLeadership])
                    .collect(),
                Role::Leader { .. } => peers
                    .map(Step::Replicate)
                    .chain([Step::Commit, Step::ChangeMembership])
                    .collect(),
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
