//! Applies a published version's lowered `max_flows` to the flows that are open.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{EndpointId, FlowClass, FlowId, FlowSpec, Grant, Network, Refusal};
use serde::{Deserialize, Serialize};

use super::network_update::{extract_network, format_flow, is_permitted};
use super::{FlowPhase, FlowRecord, LedgerState, Rejection, Reservation};

/// Selects the flows past a version's `max_flows` that the version closes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum QuotaScope {
    /// Those whose `max_flows` it lowers.
    LoweredLimit,
    /// Those within the previous `max_flows`, as in stored format version 4.
    NewExcess,
}

/// Returns the `max_flows` that applies to `spec`, or `usize::MAX` if none does.
fn find_flow_limit(network: &Network, spec: &FlowSpec) -> usize {
    let limits = BTreeSet::from_iter(network.policy.rules.iter().filter_map(|rule| rule.max_flows));
    let limits = Vec::from_iter(limits.into_iter().map(|limit| limit as usize));
    let index = limits.partition_point(|&limit| network.check_policy(spec, limit).is_ok());
    limits.get(index).copied().unwrap_or(usize::MAX)
}

fn is_limit_lowered([current, next]: [&Network; 2], spec: &FlowSpec) -> bool {
    find_flow_limit(next, spec) < find_flow_limit(current, spec)
}

fn group_circuit_names(network: &Network) -> BTreeMap<(EndpointId, FlowClass), BTreeSet<String>> {
    let mut names = BTreeMap::<_, BTreeSet<_>>::new();
    for circuit in network.circuits.get_entries().iter().map(|entry| entry.to_circuit()) {
        names.entry((circuit.spec.source, circuit.spec.class)).or_default().insert(circuit.name);
    }
    names
}

fn iter_online_grants<'a>(
    records: impl Iterator<Item = &'a FlowRecord>,
) -> impl Iterator<Item = &'a Grant> {
    let open = records.filter(|record| record.phase != FlowPhase::Stopping);
    open.map(|record| &*record.grant).filter(|grant| !grant.flow.is_circuit())
}

impl LedgerState {
    /// Counts the open flows of all classes from `source`.
    pub(crate) fn count_source_flows(&self, source: EndpointId) -> usize {
        FlowClass::ALL.iter().filter_map(|&class| self.open_flow_counts.get(&(source, class))).sum()
    }

    /// Returns the online flows in `scope` that are past a `max_flows` of `next`, each with its `source/name`.
    /// Circuits count first, and then the oldest flows. Unless `is_forced`, such a flow is a refusal.
    pub(crate) fn check_flow_counts(
        &self,
        next: &Network,
        scope: QuotaScope,
        is_forced: bool,
    ) -> Result<Vec<(FlowId, String)>, Refusal> {
        let (current, mut excess_flows) = (self.get_network(), Vec::new());
        if current.policy.rules == next.policy.rules {
            return Ok(excess_flows);
        }
        let mut kept_names = group_circuit_names(next);
        // A flow that no count permits is closed with the version itself.
        for grant in iter_online_grants(self.iter_flows()).filter(|grant| is_permitted(next, grant))
        {
            let spec = &grant.spec;
            let names = kept_names.entry((spec.source, spec.class)).or_default();
            // A circuit takes the place of an open flow with its name.
            if names.contains(&grant.name) {
                continue;
            }
            if let Err(refusal) = next.check_policy(spec, names.len())
                && match scope {
                    QuotaScope::LoweredLimit => is_limit_lowered([current, next], spec),
                    QuotaScope::NewExcess => current.check_policy(spec, names.len()).is_ok(),
                }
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

    /// Commits the uploaded version in `epoch`, and closes the flows in `quota_scope`. `is_forced` is
    /// `None` for a version that an earlier release has accepted, which passes no test.
    pub(super) fn publish_network(
        &mut self,
        quota_scope: Option<QuotaScope>,
        is_forced: Option<bool>,
        epoch: u32,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let mut excess_flows = Vec::new();
        if let Some(scope) = quota_scope {
            // A refusal discards the upload.
            let archive = std::mem::take(&mut self.network_update.upload);
            let next =
                extract_network(&archive, self.get_network()).map_err(Refusal::InvalidRequest)?;
            excess_flows =
                self.check_flow_counts(next.get_network(), scope, is_forced.unwrap_or(true))?;
            self.network_update.upload = archive;
        }
        match is_forced {
            Some(is_forced) => self.stage_network(is_forced, released)?,
            None => self.stage_accepted_network(released)?,
        }
        for (flow, label) in excess_flows {
            self.network_update.closed_flows.push(label);
            self.close_flow(flow, None, released)?;
        }
        self.adoption.record_publication(epoch);
        Ok(())
    }
}
