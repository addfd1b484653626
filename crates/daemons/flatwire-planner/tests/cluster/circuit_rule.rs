//! An exhaustive check of the rule that keeps an old disk from using released capacity
//! (`flatwire-control/src/circuit_rules.md`), for one route over an ingress, a transit relay and an egress.
//!
//! Table revision 1 lacks the route and its capacity, 2 lists it, and 3 revokes it. Messages take any
//! time, and those to the ledger outlive their sender's boot. The hold time is not modeled.

use flatwire_model::CircuitRevision;
use stateright::{Checker, Model, Property};

const INGRESS: usize = 0;
const TRANSIT: usize = 1;
const EGRESS: usize = 2;
const LISTED: u8 = 2;
const REVOKED: u8 = 3;
const NO_RELEASED_USE: &str = "the ingress never sends on a released route";
const NO_EARLY_USE: &str = "the ingress never sends before each relay has had the capacity";

/// A part of the rule that a model leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Omission {
    Witnesses,
    EgressBeforeIngress,
    LeastRevision,
    InstructionFilter,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Booking {
    #[default]
    Listed,
    Revoked,
    Retired,
    Released,
}

/// What the ingress loses when it restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Boot {
    is_registered: bool,
    is_sending: bool,
    answers_in_flight: [Option<u8>; 3],
    answers: [Option<u8>; 3],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    committed_revision: u8,
    booking: Booking,
    /// Whether a leader has enabled the ingress.
    is_activated: bool,
    revisions: [u8; 3],
    highest_revisions: [u8; 3],
    /// The booking for which each relay has sent its latest confirmation.
    confirmations: [Option<Booking>; 3],
    boot: Boot,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit,
    Activate,
    Revoke,
    AdvanceBooking,
    CatchUp(usize),
    /// A restart, with a disk that has this revision.
    Restart(usize, u8),
    Confirm(usize),
    SendAnswer(usize),
    ReceiveAnswer(usize),
    StartStoredRoute,
    Register,
    InstructFromDeposedLeader,
}

struct Rule {
    /// The relays whose disks may be old or empty, any number of times.
    old_disks: &'static [usize],
    /// Whether the revocation waits for the transit relay, as it does for a relay in service.
    awaits_transit: bool,
    omission: Option<Omission>,
}

impl Rule {
    fn is_confirmed(&self, state: &State) -> bool {
        let create_revision = |number: u8| CircuitRevision { number: number.into(), checksum: 0 };
        let least = if self.omission == Some(Omission::LeastRevision) { 0 } else { LISTED.into() };
        let own = state.revisions[INGRESS];
        let confirms =
            |answer| create_revision(answer).confirms_circuit(least, create_revision(own));
        own == LISTED
            && (self.omission == Some(Omission::Witnesses)
                || state.boot.answers[TRANSIT..].iter().all(|answer| answer.is_some_and(confirms)))
    }

    fn advance_booking(&self, state: &State) -> Option<Booking> {
        let is_ordered = self.omission != Some(Omission::EgressBeforeIngress);
        let required = if is_ordered { Booking::Retired } else { Booking::Revoked };
        match state.booking {
            Booking::Revoked if state.confirmations[EGRESS].is_some() => Some(Booking::Retired),
            Booking::Retired if state.confirmations[INGRESS] >= Some(required) => {
                Some(Booking::Released)
            }
            _ => None,
        }
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            committed_revision: 1,
            revisions: [1; 3],
            highest_revisions: [1; 3],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, Activate, Revoke, AdvanceBooking, StartStoredRoute, Register]);
        actions.extend([InstructFromDeposedLeader, Confirm(INGRESS), Confirm(EGRESS)]);
        actions.extend(
            [TRANSIT, EGRESS]
                .into_iter()
                .flat_map(|relay| [SendAnswer(relay), ReceiveAnswer(relay)]),
        );
        for (relay, &revision) in state.revisions.iter().enumerate() {
            let oldest = if self.old_disks.contains(&relay) { 1 } else { revision };
            actions.extend((oldest..=revision).map(|revision| Restart(relay, revision)));
            actions.push(CatchUp(relay));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let boot = &mut next.boot;
        let is_listed = state.booking == Booking::Listed;
        match action {
            Action::Commit if state.committed_revision < REVOKED => next.committed_revision += 1,
            Action::Activate if state.revisions.iter().all(|&revision| revision >= LISTED) => {
                next.is_activated = true;
            }
            Action::Revoke if is_listed && state.committed_revision == REVOKED => {
                let is_due = !self.awaits_transit || state.revisions[TRANSIT] == REVOKED;
                next.booking = is_due.then_some(Booking::Revoked)?;
            }
            Action::AdvanceBooking => next.booking = self.advance_booking(state)?,
            Action::CatchUp(relay) if state.revisions[relay] < state.committed_revision => {
                next.revisions[relay] = state.committed_revision;
                next.highest_revisions[relay] = state.committed_revision;
                boot.is_sending &= relay != INGRESS || boot.is_registered;
            }
            Action::Restart(relay, revision) => {
                next.revisions[relay] = revision;
                if relay == INGRESS {
                    *boot = Boot::default();
                }
            }
            Action::Confirm(relay) if !is_listed && state.revisions[relay] == REVOKED => {
                next.confirmations[relay] = Some(state.booking);
                boot.is_sending &= relay != INGRESS;
            }
            Action::SendAnswer(relay) => {
                boot.answers_in_flight[relay] = Some(state.revisions[relay])
            }
            Action::ReceiveAnswer(relay) => {
                boot.answers[relay] = boot.answers[relay].max(boot.answers_in_flight[relay].take());
            }
            Action::StartStoredRoute if !boot.is_registered && self.is_confirmed(state) => {
                boot.is_sending = true;
            }
            Action::Register => {
                boot.is_registered = true;
                boot.is_sending = is_listed && (state.is_activated || boot.is_sending);
            }
            Action::InstructFromDeposedLeader if state.is_activated && !boot.is_registered => {
                boot.is_sending |= self.omission == Some(Omission::InstructionFilter);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_RELEASED_USE, |_, state: &State| {
                !state.boot.is_sending || state.booking != Booking::Released
            }),
            Property::always(NO_EARLY_USE, |_, state: &State| {
                !state.boot.is_sending
                    || state.highest_revisions.iter().all(|&revision| revision >= LISTED)
            }),
            Property::sometimes("the route is released", |_, state: &State| {
                state.booking == Booking::Released
            }),
            Property::sometimes("the route runs without a leader", |_, state: &State| {
                state.boot.is_sending && !state.boot.is_registered && !state.is_activated
            }),
        ]
    }
}

#[test]
fn rule_holds_while_one_relay_on_the_route_keeps_the_revocation() {
    let cases: [(&[usize], bool); 3] =
        [(&[INGRESS, TRANSIT], false), (&[TRANSIT, EGRESS], false), (&[INGRESS, EGRESS], true)];
    for (old_disks, awaits_transit) in cases {
        let rule = Rule { old_disks, awaits_transit, omission: None };
        rule.checker().spawn_bfs().join().assert_properties();
    }
}

/// `outdated_rule` checks that such a route delays no other flow.
#[test]
fn route_is_used_if_every_relay_on_it_loses_the_revocation() {
    let rule =
        Rule { old_disks: &[INGRESS, TRANSIT, EGRESS], awaits_transit: true, omission: None };
    rule.checker().spawn_bfs().join().assert_any_discovery(NO_RELEASED_USE);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    let cases = [
        (Omission::Witnesses, NO_RELEASED_USE),
        (Omission::EgressBeforeIngress, NO_RELEASED_USE),
        (Omission::InstructionFilter, NO_RELEASED_USE),
        (Omission::LeastRevision, NO_EARLY_USE),
    ];
    for (omission, property) in cases {
        let rule = Rule { old_disks: &[INGRESS], awaits_transit: false, omission: Some(omission) };
        rule.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
