//! An exhaustive check of the rule that keeps a released route out of the guaranteed stream if all
//! its relays have old disks (`flatwire-control/src/circuit_rules.md`). `circuit_rule` checks when it is not used at all.
//!
//! Revision 1 lists a route over three links in a row, and revision 2 has released it. Each relay
//! may restart with either, and learn of revision 2 through another link at any time. The model
//! follows one record, since records do not affect each other. Links lose frames, and keep their order.

use stateright::{Checker, Model, Property};

const LINK_COUNT: usize = 3;
const LISTED: u8 = 1;
const RELEASED: u8 = 2;
const NO_GUARANTEED_USE: &str = "no relay that knows revision 2 serves the route by deadline";

/// A part of the rule that a model leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Omission {
    /// A received record gets the receiver's revision, not the one that its sender stated.
    StatedRevision,
    /// The revision is checked when a record enters the queue, not when it leaves.
    QueuedRecords,
    /// An outdated record is sent like any other of a stored route.
    OutdatedMark,
    /// A stated revision outlives the neighbor's restart.
    RestartOfNeighbor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Frame {
    Status(u8),
    Record { is_outdated: bool },
}

/// A record in the queue of `relay`. Its `revision` is `None` if it arrived as outdated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct QueuedRecord {
    relay: usize,
    revision: Option<u8>,
    known_at_arrival: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    known_revisions: [u8; LINK_COUNT],
    /// What each relay has stated to the next one.
    stated_revisions: [u8; LINK_COUNT - 1],
    links: [Vec<Frame>; LINK_COUNT - 1],
    is_sent: bool,
    queued: Option<QueuedRecord>,
    /// The relay that has just served the record by deadline, and the revision that it knew.
    service: Option<(usize, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Originate,
    Serve,
    Learn(usize),
    /// A restart, with a disk that has this revision.
    Restart(usize, u8),
    SendStatus(usize),
    Receive(usize),
    Lose(usize),
}

struct Rule {
    omission: Option<Omission>,
}

impl Rule {
    fn omits(&self, omission: Omission) -> bool {
        self.omission == Some(omission)
    }

    fn receive_frame(&self, state: &mut State, link: usize) {
        let relay = link + 1;
        match state.links[link].remove(0) {
            Frame::Status(revision) => {
                state.stated_revisions[link] = state.stated_revisions[link].max(revision);
                state.known_revisions[relay] = state.known_revisions[relay].max(revision);
            }
            Frame::Record { is_outdated } => {
                let known_at_arrival = state.known_revisions[relay];
                let revision = match self.omits(Omission::StatedRevision) {
                    true => known_at_arrival,
                    false => state.stated_revisions[link],
                };
                let revision = (!is_outdated).then_some(revision);
                state.queued = Some(QueuedRecord { relay, revision, known_at_arrival });
            }
        }
    }

    fn serve_record(&self, state: &mut State, record: QueuedRecord) {
        let known = state.known_revisions[record.relay];
        let least =
            if self.omits(Omission::QueuedRecords) { record.known_at_arrival } else { known };
        let is_outdated = record.revision < Some(least);
        state.service = (!is_outdated).then_some((record.relay, known));
        if let Some(link) = state.links.get_mut(record.relay) {
            link.push(Frame::Record {
                is_outdated: is_outdated && !self.omits(Omission::OutdatedMark),
            });
        }
    }

    /// A restart ends the sessions of both links.
    fn restart_relay(&self, state: &mut State, relay: usize, revision: u8) {
        state.known_revisions[relay] = revision;
        state.queued.take_if(|record| record.relay == relay);
        for link in (0..LINK_COUNT - 1).filter(|link| (*link..=link + 1).contains(&relay)) {
            state.links[link].clear();
            if link != relay || !self.omits(Omission::RestartOfNeighbor) {
                state.stated_revisions[link] = 0;
            }
        }
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { known_revisions: [LISTED; LINK_COUNT], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Originate, Serve]);
        for relay in 0..LINK_COUNT {
            actions.extend([Learn(relay), Restart(relay, LISTED), Restart(relay, RELEASED)]);
        }
        for (link, frames) in state.links.iter().enumerate() {
            actions.extend((frames.len() < 3).then_some(SendStatus(link)));
            actions.extend([Receive(link), Lose(link)].into_iter().filter(|_| !frames.is_empty()));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = State { service: None, ..state.clone() };
        match action {
            Action::Originate if !state.is_sent => {
                let known_at_arrival = state.known_revisions[0];
                next.queued =
                    Some(QueuedRecord { relay: 0, revision: Some(LISTED), known_at_arrival });
                next.is_sent = true;
            }
            Action::Originate => return None,
            Action::Serve => {
                let record = next.queued.take()?;
                self.serve_record(&mut next, record);
            }
            Action::Learn(relay) => next.known_revisions[relay] = RELEASED,
            Action::Restart(relay, revision) => self.restart_relay(&mut next, relay, revision),
            Action::SendStatus(link) => {
                next.links[link].push(Frame::Status(state.known_revisions[link]))
            }
            Action::Receive(link) => self.receive_frame(&mut next, link),
            Action::Lose(link) => _ = next.links[link].remove(0),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_GUARANTEED_USE, |_, state: &State| {
                state.service.is_none_or(|(_, known)| known == LISTED)
            }),
            Property::sometimes(
                "the last link serves the route by deadline",
                |_, state: &State| state.service.is_some_and(|(relay, _)| relay == LINK_COUNT - 1),
            ),
        ]
    }
}

#[test]
fn rule_holds_although_every_relay_on_the_route_loses_the_revocation() {
    Rule { omission: None }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Omission::*;
    for omission in [StatedRevision, QueuedRecords, OutdatedMark, RestartOfNeighbor] {
        let rule = Rule { omission: Some(omission) };
        rule.checker().spawn_bfs().join().assert_any_discovery(NO_GUARANTEED_USE);
    }
}
