//! The ways in which a history can break a promise.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const MAX_EXAMPLE_COUNT: usize = 5;

/// A promise that a history can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    /// A grant is never weaker than the request.
    P2,
    /// Exactly once, in order and within the bound, or an explicit failure.
    P3,
    /// Reservations survive planner failures.
    P4,
}

/// A clause of a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A granted bound exceeds the requested deadline.
    BoundAboveDeadline,
    /// A grant has less protection than was requested.
    WeakerProtection,
    /// A path does not follow links from a home relay of the source to one of a destination.
    InvalidPath,
    /// The routes of a grant share what its protection forbids.
    RoutesNotDisjoint,
    /// A refusal gives no cause.
    RefusalWithoutCause,
    /// A receiver took a message twice.
    Duplicate,
    /// A receiver took a message after a later one of its flow.
    Reordering,
    /// The delivered payload differs from the offered one.
    Corruption,
    /// A delivery of a message that was rejected, not yet offered or not addressed to the receiver.
    UnexpectedDelivery,
    /// A message was delivered after its bound.
    LateDelivery,
    /// A message of the scenario has no `offered` row, so the history is incomplete.
    MissingOffer,
    /// A flow has no row in `admissions.csv`, so it is unknown which of its messages were owed.
    MissingAdmission,
    /// A message has no answer, or is accepted and has no outcome for a destination.
    SilentLoss,
    /// A second answer or outcome, or an outcome for a rejected message or another endpoint.
    ConflictingOutcome,
    /// The sender learned an outcome too late.
    LateOutcome,
    /// `confirmed` without a delivery, or `not_delivered` with one.
    FalseOutcome,
    /// An accepted message was not delivered although a route survived.
    OwedMiss,
    /// A conforming message was rejected although its flow was open and a route survived.
    OwedRejection,
    /// A flow has more than one row in `admissions.csv`.
    DuplicatedFlow,
    /// A flow ended `down`, or rejected every message after a planner fault, with a route intact.
    /// Messages that had verifiably expired count neither as rejected nor as accepted.
    DroppedFlow,
    /// A flow was granted while the planners had no majority.
    MinorityGrant,
}

impl ViolationKind {
    /// Returns the promise that this clause belongs to.
    pub fn get_promise(self) -> Promise {
        use ViolationKind::*;
        match self {
            BoundAboveDeadline | WeakerProtection | InvalidPath | RoutesNotDisjoint
            | RefusalWithoutCause => Promise::P2,
            DuplicatedFlow | DroppedFlow | MinorityGrant => Promise::P4,
            _ => Promise::P3,
        }
    }

    /// Returns whether a host stall alone can cause this violation.
    pub fn is_timing_dependent(self) -> bool {
        use ViolationKind::*;
        matches!(self, LateDelivery | LateOutcome | OwedMiss | OwedRejection | DroppedFlow)
    }
}

/// The occurrences of one kind of violation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occurrences {
    /// The number of violations of this kind.
    pub count: u64,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

/// The violations of a history, by kind. A kind that did not occur is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations(pub BTreeMap<ViolationKind, Occurrences>);

impl Violations {
    pub(super) fn add(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        let occurrences = self.0.entry(kind).or_default();
        occurrences.count += 1;
        if occurrences.examples.len() < MAX_EXAMPLE_COUNT {
            occurrences.examples.push(describe());
        }
    }

    /// Returns how often `kind` occurred.
    pub fn get_count(&self, kind: ViolationKind) -> u64 {
        self.0.get(&kind).map_or(0, |occurrences| occurrences.count)
    }
}
