//! Applies a lowered `max_flows` to the flows that are open.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{EndpointId, FlowClass, FlowId, Network, Refusal};

use super::network_update::{extract_network, format_flow, is_permitted};
use super::{FlowPhase, LedgerState, Rejection, Reservation};

impl LedgerState {
    /// Returns the online flows past a `max_flows` that `next` changes, each with its `source/name`.
    /// Circuits count first, and then the oldest flows. Unless `is_forced`, such a flow is a refusal.
    pub(crate) fn check_flow_counts(
        &self,
        next: &Network,
        is_forced: bool,
    ) -> Result<Vec<(FlowId, String)>, Refusal> {
        let (current, mut excess_flows) = (self.get_network(), Vec::new());
        if current.policy.rules == next.policy.rules {
            return Ok(excess_flows);
        }
        let mut kept_names: BTreeMap<(EndpointId, FlowClass), BTreeSet<String>> = BTreeMap::new();
        for circuit in next.circuits.get_entries().iter().map(|entry| entry.to_circuit()) {
            let key = (circuit.spec.source, circuit.spec.class);
            kept_names.entry(key).or_default().insert(circuit.name);
        }
        let open = self.iter_flows().filter(|record| record.phase != FlowPhase::Stopping);
        for grant in open.map(|record| &record.grant) {
            let spec = &grant.spec;
            // A flow that no count permits is closed with the version itself.
            if grant.flow.is_circuit() || !is_permitted(next, grant) {
                continue;
            }
            let names = kept_names.entry((spec.source, spec.class)).or_default();
            // A circuit takes the place of an open flow with its name.
            if names.contains(&grant.name) {
                continue;
            }
            if let Err(refusal) = next.check_policy(spec, names.len())
                && current.check_policy(spec, names.len()).is_ok()
            {
                let label = format_flow(next, grant);
                if !is_forced {
                    return Err(Refusal::InvalidRequest(format!(
                        "flow {label} would lose its permission ({refusal}); close it, or use --force to close it"
                    )));
                }
                excess_flows.push((grant.flow, label));
            } else {
                names.insert(grant.name.clone());
            }
        }
        Ok(excess_flows)
    }

    pub(super) fn stage_network_with_quotas(
        &mut self,
        is_forced: bool,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        // A refusal discards the upload.
        let archive = std::mem::take(&mut self.network_update.upload);
        let next =
            extract_network(&archive, self.get_network()).map_err(Refusal::InvalidRequest)?;
        let excess_flows = self.check_flow_counts(next.get_network(), is_forced)?;
        self.network_update.upload = archive;
        self.stage_network(is_forced, released)?;
        excess_flows.into_iter().try_for_each(|(flow, label)| {
            self.network_update.closed_flows.push(label);
            self.close_flow(flow, None, released)
        })
    }
}
