//! Binds a flow identifier to names, so that two flows with one identifier exchange no message.

use flatwire_control::messages::encode;
use flatwire_crypto::compute_short_digest;
use flatwire_model::{EndpointId, FlowId, Grant, Network};

use crate::describe::get_endpoint_name;

/// A digest of a flow's identifier, and of the names of the flow, its source and its destinations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FlowIdentity(pub u64);

impl FlowIdentity {
    /// `names` has the flow's name and then its destinations.
    pub(crate) fn new(
        network: &Network,
        flow: FlowId,
        source: EndpointId,
        names: &[String],
    ) -> Self {
        Self(compute_short_digest(&encode(&(flow, get_endpoint_name(network, source), names))))
    }

    pub(crate) fn from_grant(network: &Network, grant: &Grant) -> Self {
        let destinations = grant.spec.destinations.iter().map(|&id| get_endpoint_name(network, id));
        let names = Vec::from_iter(std::iter::once(grant.name.clone()).chain(destinations));
        Self::new(network, grant.flow, grant.spec.source, &names)
    }
}

/// Returns whether two grants with one identifier are versions of one flow.
pub(crate) fn is_same_flow(first: &Grant, second: &Grant) -> bool {
    first.name == second.name && first.spec == second.spec
}
