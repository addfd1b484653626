//! Applies the policy's `max_flows` to the standing rows of `flows.csv`.

use std::collections::HashMap;

use flatwire_inventory::Flow;
use flatwire_model::Network;

/// Clears `is_standing` of each flow past its quota, and returns a warning for each. The flows that
/// `has_circuit` accepts count first and stay standing, since their senders may be running.
pub(crate) fn apply_flow_quotas(
    network: &Network,
    flows: &mut [Flow],
    has_circuit: impl Fn(&Flow) -> bool,
) -> Vec<String> {
    let is_counted =
        |flow: &&mut Flow| flow.is_standing && network.check_policy(&flow.spec, 0).is_ok();
    let mut standing = Vec::from_iter(flows.iter_mut().filter(is_counted));
    standing.sort_by_cached_key(|flow| !has_circuit(flow));
    let (mut flow_counts, mut warnings) = (HashMap::new(), Vec::new());
    for flow in standing {
        let flow_count = flow_counts.entry((flow.spec.source, flow.spec.class)).or_default();
        if let Err(refusal) = network.check_policy(&flow.spec, *flow_count) {
            flow.is_standing = has_circuit(flow);
            let prefix = if flow.is_standing { "keeps its circuit, but " } else { "" };
            warnings.push(format!("flows.csv: flow {:?} {prefix}would be {refusal}", flow.name));
        }
        *flow_count += usize::from(flow.is_standing);
    }
    warnings
}
