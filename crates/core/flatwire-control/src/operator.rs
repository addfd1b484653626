//! The bodies of [`PlannerRequest::Operator`](crate::messages::PlannerRequest::Operator) and its
//! reply.
//!
//! A network update has two phases, so that the ledger never uses capacity that a relay does not
//! supply yet. `StageNetwork` commits the new version and switches the ledger to its
//! [transitional form](build_transitional_network). Once the relays have the version,
//! `CompleteNetwork` switches the ledger to the version itself. While some relays lack it,
//! `OpenLinks` does that for the links between the others.

use flatwire_model::{AdminState, LinkId, Network, PublicKey, RelayId};
use serde::{Deserialize, Serialize};

use crate::messages::{PlannerReply, encode};
use crate::monitor::{Connectivity, MonitorReply, MonitorRequest};

/// A command for a planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum OperatorRequest {
    /// For the leader. Refused if the signature is not an authority's or an admitted flow would
    /// lose its bound or a route. Repeating it for the committed version succeeds.
    StageNetwork {
        signed_network: Vec<u8>,
        /// The authenticated account that gave the command, for the record.
        operator: String,
        /// Permits the removal of relays, links and endpoints that flows still use.
        is_forced: bool,
    },
    /// For the leader. Gives the answer that `StageNetwork` would, and changes nothing.
    CheckNetwork { signed_network: Vec<u8>, is_forced: bool },
    /// For the leader. Ends the transition to `version` for all but `waiting_relays` and their links.
    OpenLinks { version: u64, waiting_relays: Vec<RelayId> },
    /// For any planner. Refused unless its key directory holds the private half of this key.
    CheckKey(PublicKey),
    /// For the leader. Ends the transition to `version`; has no effect on any other.
    CompleteNetwork { version: u64 },
    /// For any planner. Answered with the [`OperatorReply::Network`] of its replica, which may lag.
    GetNetwork,
    /// For the leader. Answered with [`OperatorReply::Network`].
    GetCurrentNetwork,
    /// For the leader. Answered with [`OperatorReply::Flows`]: the first 100 that use a draining
    /// link or pass through a draining relay, retired routes included.
    ListFlowsToDrain,
    /// For the leader. Answered with [`OperatorReply::Flows`]: all that the latest version closed.
    ListClosedFlows,
    /// For the leader. Answered with [`OperatorReply::Monitor`].
    Monitor(MonitorRequest),
}

/// A planner's answer to an [`OperatorRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum OperatorReply {
    /// The command succeeded.
    Done,
    /// The command changed nothing, for this reason.
    Refused(String),
    /// The latest committed network, and the rank of its commit proofs.
    Network { version: u64, rank: u64, is_transitional: bool },
    /// A count of flows, and the names of some or all.
    Flows {
        flow_count: u64,
        /// Each is `source/name`.
        names: Vec<String>,
    },
    /// Answers [`OperatorRequest::Monitor`].
    Monitor(MonitorReply),
}

/// Returns `next` with each relay and link marked as draining whose capacity depends on which of
/// the two versions a relay runs. Existing routes on those stay where they are.
pub fn build_transitional_network(current: &Network, next: &Network) -> Network {
    let mut network = next.clone();
    let is_changed = |index: usize, link: &flatwire_model::Link| {
        current.links.get(index).is_none_or(|old| {
            (old.schedules, old.latency_ns, old.state)
                != (link.schedules, link.latency_ns, link.state)
        })
    };
    let links =
        network.links.iter_mut().enumerate().filter(|(index, link)| is_changed(*index, link));
    let new_relays = network.relays.iter_mut().skip(current.relays.len());
    for state in
        links.map(|(_, link)| &mut link.state).chain(new_relays.map(|relay| &mut relay.state))
    {
        if *state == AdminState::Active {
            *state = AdminState::Draining;
        }
    }
    network
}

/// Returns `target`, in which `waiting_relays` and their links keep the state that they have in
/// `transitional`.
pub fn build_partial_network(
    transitional: &Network,
    target: &Network,
    waiting_relays: &[RelayId],
) -> Network {
    let mut network = target.clone();
    for &relay in waiting_relays.iter().filter(|relay| relay.to_index() < target.relays.len()) {
        network.relays[relay.to_index()].state = transitional.get_relay(relay).state;
        for &port in &target.get_relay(relay).ports {
            network.links[port.to_link().to_index()].state = transitional.get_link(port).state;
        }
    }
    network
}

/// Finds the relays that stay connected to `observer` while relays switch from `current` to `next`.
/// A link that is added or gets other addresses works only once both of its ends have switched.
pub fn compute_lasting_connectivity(
    current: &Network,
    next: &Network,
    observer: RelayId,
) -> Connectivity {
    let is_present = |network: &Network, link: &flatwire_model::Link| {
        let [a, b] = link.relays.map(|relay| network.get_relay(relay).state);
        ![link.state, a, b].contains(&AdminState::Removed)
    };
    let interrupted = next.links.iter().enumerate().filter(|&(index, link)| {
        let old = current.links.get(index).filter(|old| is_present(current, old));
        !is_present(next, link) || old.is_none_or(|old| old.addresses != link.addresses)
    });
    Connectivity::new(
        next,
        observer,
        interrupted.map(|(index, _)| LinkId::from_index(index)).collect(),
    )
}

impl From<OperatorReply> for PlannerReply {
    fn from(reply: OperatorReply) -> Self {
        Self::Operator(encode(&reply))
    }
}

/// Compresses the encoding of a signed network into the form that the `signed_network` fields carry.
pub fn compress_network(bytes: &[u8]) -> Vec<u8> {
    miniz_oxide::deflate::compress_to_vec(bytes, 6)
}

/// Reverses [`compress_network`], for at most 64 MiB of output.
pub fn decompress_network(archive: &[u8]) -> Result<Vec<u8>, String> {
    miniz_oxide::inflate::decompress_to_vec_with_limit(archive, 64 << 20)
        .map_err(|error| format!("invalid network archive: {error}"))
}
