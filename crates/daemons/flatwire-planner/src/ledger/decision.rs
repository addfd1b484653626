//! The rule for every put, as a pure function. The leader and the model check share it.

use flatwire_model::FlowId;

/// What a put requests of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum PutKind {
    Open,
    Replace,
    Close,
}

/// What the ledger holds for the name of one put.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NameState {
    pub revision: u64,
    /// The open flow. For an open or replace, that is one with the requested specification if there is any.
    pub open_flow: Option<FlowId>,
    pub has_requested_spec: bool,
    /// The flow that an earlier attempt of the same request has opened or closed.
    pub written_flow: Option<FlowId>,
}

/// The next step of a put.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// The client must repeat the put with a later revision.
    Stale,
    /// One commit closes `closed_flow` and, unless the put is a close, books the new flow.
    Write { closed_flow: Option<FlowId> },
    /// No flow changes. The answer still follows a commit that raises the name's revision.
    Keep(Answer),
}

/// The outcome of a put that changes no flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Answer {
    Granted(FlowId),
    /// The name is open with another specification.
    Conflict(FlowId),
    /// The request has taken effect on this flow, which is closed now.
    Closed(FlowId),
    /// A close has found no flow.
    NotOpen,
}

/// Decides a put of `kind` whose client has seen every write up to `expected_revision`.
pub(crate) fn decide_put(name: NameState, kind: PutKind, expected_revision: u64) -> Decision {
    let answer = match (name.written_flow, name.open_flow) {
        (Some(flow), open_flow) if open_flow != Some(flow) => Answer::Closed(flow),
        (_, Some(flow)) if name.has_requested_spec => Answer::Granted(flow),
        (_, Some(flow)) if kind == PutKind::Open => Answer::Conflict(flow),
        (_, None) if kind == PutKind::Close => Answer::NotOpen,
        _ if name.revision > expected_revision => return Decision::Stale,
        (_, closed_flow) => return Decision::Write { closed_flow },
    };
    Decision::Keep(answer)
}

#[cfg(test)]
mod model;
