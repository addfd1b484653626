//! The flows whose repair would leave a destination one route between other homes than its working ones.
//!
//! That route alone carries the messages for a hold time, so its homes must serve the clients. An ingress
//! rejects messages for up to one bound after its restart, which the leader sees only as a new incarnation.

use std::collections::BTreeMap;

use flatwire_model::{FlowId, Grant};

use crate::leader::Context;

/// The incarnations of the homes of a flow's source, and a time at which all of them were running.
struct SourceHomes {
    incarnations: Vec<Option<u64>>,
    observation_ns: u64,
}

#[derive(Default)]
pub(super) struct Reductions(BTreeMap<FlowId, SourceHomes>);

fn list_incarnations(context: &Context, grant: &Grant) -> Vec<Option<u64>> {
    let homes = &context.state.get_network().get_endpoint(grant.spec.source).home_relays;
    homes.iter().map(|&home| context.state.get_incarnation(home)).collect()
}

impl Reductions {
    /// Records that a search has withheld such a repair of `grant`.
    pub(super) fn insert_flow(&mut self, context: &Context, grant: &Grant) {
        let incarnations = list_incarnations(context, grant);
        if self.0.get(&grant.flow).is_none_or(|homes| homes.incarnations != incarnations) {
            self.0.insert(grant.flow, SourceHomes { incarnations, observation_ns: context.now_ns });
        }
    }

    pub(super) fn remove_flow(&mut self, flow: FlowId) {
        self.0.remove(&flow);
    }

    /// Returns whether `grant` waits for such a repair, and no home of its source has restarted within its bound.
    pub(super) fn is_due(&self, context: &Context, grant: &Grant) -> bool {
        self.0.get(&grant.flow).is_some_and(|homes| {
            context.now_ns >= homes.observation_ns + grant.bound_ns
                && homes.incarnations == list_incarnations(context, grant)
        })
    }
}
