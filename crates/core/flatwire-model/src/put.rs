//! The one request that opens, replaces or closes a flow: a compare-and-swap on the revision of its name.
//!
//! The ledger draws revisions and online flow identifiers from one counter. Each put that the planners
//! answer raises its name's revision, so every attempt that was sent before that answer is stale.

use serde::{Deserialize, Serialize};

use crate::flow::{FlowClass, FlowSpec};
use crate::ids::{EndpointId, FlowId};

/// One attempt to change the flow `name` of an endpoint. `E` is as in [`FlowSpec`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowPut<E = EndpointId> {
    /// The name of the flow.
    pub name: String,
    /// What the name must denote afterwards.
    pub change: FlowChange<E>,
    /// The condition under which the flow may change.
    pub expected: ExpectedRevision,
    /// Random, and the same in every attempt, so that a retry gets the outcome of an earlier one.
    pub request_id: Option<u64>,
    /// Whether the client reaches no other home than the one that gets this attempt.
    pub is_sole_home: bool,
}

impl<E> FlowPut<E> {
    /// Returns whether the put requests a trip or an alarm, for which every queue of puts has a reserve.
    pub fn is_urgent(&self) -> bool {
        self.change.get_spec().is_some_and(|spec| spec.class <= FlowClass::Alarm)
    }
}

/// The new value of a flow name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlowChange<E = EndpointId> {
    /// An open flow with another specification is a conflict.
    Open(FlowSpec<E>),
    /// An open flow with another specification closes in the commit that books the new one.
    Replace(FlowSpec<E>),
    /// Closes the given flow, or else whichever is open.
    Close(Option<FlowId>),
}

impl<E> FlowChange<E> {
    /// Returns the requested specification, unless this is a close.
    pub fn get_spec(&self) -> Option<&FlowSpec<E>> {
        match self {
            Self::Open(spec) | Self::Replace(spec) => Some(spec),
            Self::Close(_) => None,
        }
    }
}

/// What a client knows of the ledger. It keeps one value for all its names, and sends it with each put.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ExpectedRevision {
    /// A committed revision. A put changes no name that has a later one.
    pub revision: u64,
    /// Whether the planners must first raise every name of the endpoint above `revision`, because the
    /// client has abandoned a put.
    pub cancels_puts: bool,
}

impl ExpectedRevision {
    /// Takes the identifier of a granted flow, which is the revision that created it.
    pub fn observe_grant(&mut self, flow: FlowId) {
        // A relay can grant an installed flow without a planner, which cancels nothing.
        if !self.cancels_puts && !flow.is_circuit() {
            self.revision = self.revision.max(flow.0);
        }
    }

    /// Takes the ledger's `revision` from the answer that an attempt with `sent` is stale.
    pub fn observe_stale_attempt(&mut self, sent: Self, revision: u64) {
        if sent == *self {
            *self = Self { revision, cancels_puts: false };
        } else if !self.cancels_puts {
            self.revision = self.revision.max(revision);
        }
    }
}
