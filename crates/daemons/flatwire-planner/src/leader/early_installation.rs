//! Installs a new flow at its egresses while its entry commits, which saves the shorter of two round trips.
//!
//! No ingress is enabled before the commit, so an entry that is lost leaves only disabled flows behind.
//! Three rules keep those harmless:
//!
//! - Each leader starts past the identifiers that its predecessor can have installed.
//! - Each leader lists the disabled flows of every relay, and removes those that the ledger lacks.
//! - A relay removes the flows that a page of its registration omits, so a page includes the proposed ones.

use std::sync::Arc;

use flatwire_control::messages::Instruction;
use flatwire_model::{ClusterVersion, FlowClass, FlowId, Grant, RelayId};

use super::{Context, Leader};
use crate::epoch::MAX_PROPOSED_FLOW_COUNT;
use crate::ledger::{Batch, Command, collect_relays, iter_egresses};

/// A new flow whose entry is not applied yet.
pub(super) struct ProposedFlow {
    pub grant: Arc<Grant>,
    /// The relays that install it meanwhile.
    pub relays: Vec<RelayId>,
}

impl ProposedFlow {
    /// Returns the installation, if `relay` gets one.
    pub(crate) fn find_instruction(&self, relay: RelayId) -> Option<Instruction> {
        let grant = self.relays.contains(&relay).then(|| self.grant.clone())?;
        Some(Instruction::Install { grant, is_ingress_enabled: false })
    }
}

impl Context<'_> {
    /// Returns whether every relay answers the request for its disabled flows.
    pub(crate) fn allows_early_installation(&self) -> bool {
        self.state.get_network().cluster_version >= ClusterVersion::V2
    }
}

impl Leader {
    /// Starts the installation of the new flows in `batch`.
    pub(super) fn install_proposed_flows(&mut self, context: &Context, batch: &Batch) {
        // A page of this ledger version omits them, and would prevail at a relay that gets both.
        if !context.allows_early_installation()
            || self.last_page_index == Some(context.version.log_index)
        {
            return;
        }
        let next_revision = context.state.get_last_revision(context.get_epoch()) + 1;
        let end_flow = next_revision.max(self.first_flow) + MAX_PROPOSED_FLOW_COUNT;
        for command in &batch.commands {
            if let Command::PutFlow(write) = command
                && let (Some(grant), None) = (&write.grant, write.closed_flow)
                && grant.flow.0 < end_flow
            {
                let requester = self.pending_writes[&write.key].get_requester();
                let ingresses = grant.iter_routes().map(|route| route.ingress);
                // Only a relay that has the routes can test them against its proxies.
                let may_use_proxy = context.state.get_links().may_use_proxy(grant.spec.source);
                let ingresses =
                    ingresses.filter(|relay| may_use_proxy || *relay != requester.relay);
                let relays = collect_relays(iter_egresses(grant).chain(ingresses));
                for &relay in &relays {
                    self.outbox.queue_setup(relay, grant.spec.class, grant.flow);
                }
                self.installer.start_proposed_flow(context, grant.flow, relays.clone());
                self.outbox
                    .proposed_flows
                    .insert(grant.flow, ProposedFlow { grant: grant.clone(), relays });
            }
        }
    }

    /// Records that the entry of `flow` is applied, and removes the flow from the relays if it `is_rejected`.
    pub(super) fn finish_proposal(&mut self, flow: FlowId, is_rejected: bool) {
        if let Some(proposed) = self.outbox.proposed_flows.remove(&flow).filter(|_| is_rejected) {
            self.installer.remove_flow(flow);
            for relay in proposed.relays {
                self.outbox.queue_setup(relay, FlowClass::Other, flow);
            }
        }
    }

    /// Takes the `flows` that `relay` holds disabled, and removes those that no leader has committed.
    pub(crate) fn remove_lost_flows(
        &mut self,
        context: &Context,
        relay: RelayId,
        flows: Vec<FlowId>,
    ) {
        for flow in flows {
            if context.state.get_flow(flow).is_none()
                && !self.outbox.proposed_flows.contains_key(&flow)
            {
                self.outbox.queue_setup(relay, FlowClass::Other, flow);
            }
        }
    }
}
