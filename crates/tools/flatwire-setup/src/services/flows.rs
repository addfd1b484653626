//! The standing flows and the policy rules of the services.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{anyhow, ensure};
use flatwire_inventory::Flow;
use flatwire_model::{
    ClusterVersion, EndpointId, FlowClass, FlowRule, FlowSpec, NS_PER_MS, NS_PER_S, NamePattern,
    Network, Protocol, Service, combine_contracts,
};

use super::changed_rows::{keep_flow_names, restore_rows};
use super::previous_version::check_rows;
use crate::DeploymentInventory;

/// A TCP flow's rate grows in steps of at most a quarter, so most new services change no circuit.
const RATE_SIGNIFICANT_BITS: u32 = 3;

/// Groups `services` by the source and name of each flow that they need.
fn group_services(services: &[Service]) -> BTreeMap<(&str, &str), Vec<&Service>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for service in services {
        for source in service.iter_senders() {
            groups.entry((source, service.flow.as_str())).or_default().push(service);
        }
    }
    groups
}

/// Returns how many of the circuits of `network` belong to its services.
pub(crate) fn count_service_circuits(network: &Network) -> usize {
    let groups = group_services(&network.services);
    let circuits = network.circuits.iter_circuits().filter(|circuit| {
        groups.contains_key(&(&network.get_endpoint(circuit.spec.source).name, &circuit.name))
    });
    if groups.is_empty() { 0 } else { circuits.count() }
}

/// Returns the table that defines the flow `name`, for a message.
pub(crate) fn get_table_name(network: &Network, name: &str) -> &'static str {
    if network.services.iter().any(|service| service.flow == name) {
        "services.csv"
    } else {
        "flows.csv"
    }
}

/// Reorders the rows of each flow of frames or datagrams: those of `previous` in their order, those whose burst or
/// rate has grown, and the new ones. While a circuit is too small, a gateway keeps it for the first rows.
pub(crate) fn sort_rows(services: &mut [Service], previous: &[Service]) {
    let previous = previous
        .iter()
        .enumerate()
        .map(|(index, row)| ((&row.name, &row.flow), (index, row.contract)));
    let previous = HashMap::<_, _>::from_iter(previous);
    let rank_row = |row: &Service| match previous.get(&(&row.name, &row.flow)) {
        Some((index, old)) => {
            let has_grown = row.contract.burst_messages > old.burst_messages
                || row.contract.peak_messages_per_second > old.peak_messages_per_second;
            (has_grown, *index)
        }
        None => (true, usize::MAX),
    };
    let mut flows = HashMap::<_, Vec<_>>::new();
    for (index, row) in services.iter().enumerate() {
        if row.transport.get_protocol() != Protocol::Tcp {
            flows.entry(row.flow.clone()).or_default().push(index);
        }
    }
    for indices in flows.into_values() {
        let mut rows = Vec::from_iter(indices.iter().map(|&index| services[index].clone()));
        rows.sort_by_cached_key(rank_row);
        indices.into_iter().zip(rows).for_each(|(index, row)| services[index] = row);
    }
}

impl DeploymentInventory {
    /// Uses `kept_rows` in place of their changed rows, and keeps the flow names of `previous` where possible.
    pub(crate) fn keep_running_services(
        &mut self,
        previous: &Network,
        kept_rows: &[Service],
    ) -> anyhow::Result<()> {
        if !kept_rows.is_empty() {
            restore_rows(&mut self.network.services, kept_rows)
                .map_err(|cause| anyhow!("services.csv: {cause}"))?;
        }
        keep_flow_names(&mut self.network.services, &previous.services);
        Ok(())
    }

    /// Adds the flows of the services to the forecast, and the rules that permit them to the policy. A flow
    /// covers its circuit in `previous`, since a smaller one would interrupt the services that remain. It gets
    /// a longer deadline only if all of its running rows do. Returns a warning for each flow in which only some do.
    pub(crate) fn add_service_flows(&mut self, previous: &Network) -> anyhow::Result<Vec<String>> {
        let (network, mut flows, mut warnings) = (&self.network, Vec::new(), Vec::new());
        if network.services.is_empty() {
            return Ok(warnings);
        }
        if previous.cluster_version < ClusterVersion::V4 {
            check_rows(&network.services, &previous.services)
                .map_err(|cause| anyhow!("services.csv: {cause}"))?;
        }
        let circuits =
            HashMap::<_, _>::from_iter(previous.circuits.iter_circuits().map(|circuit| {
                (
                    (previous.get_endpoint(circuit.spec.source).name.as_str(), circuit.name),
                    circuit.spec,
                )
            }));
        let previous_deadlines_ms = HashMap::<_, _>::from_iter(
            previous.services.iter().map(|row| (&row.name, row.contract.deadline_ms)),
        );
        let has_longer_deadline = |row: &&Service| {
            previous_deadlines_ms.get(&row.name).is_some_and(|&old| row.contract.deadline_ms > old)
        };
        let rows = self.flows.iter().flatten();
        let row_names = HashSet::<_>::from_iter(rows.map(|flow| (flow.spec.source, &flow.name)));
        for ((source, name), services) in group_services(&network.services) {
            let mut flow = derive_flow(network, source, &services);
            ensure!(
                !row_names.contains(&(flow.spec.source, &flow.name)),
                "flows.csv: flow {name:?} of {source:?} is that of service {:?} in services.csv; delete its row",
                services[0].name
            );
            if let Some(old) = circuits.get(&(source, name.to_owned())) {
                let spec = &mut flow.spec;
                spec.max_message_bytes = spec.max_message_bytes.max(old.max_message_bytes);
                spec.burst_messages = spec.burst_messages.max(old.burst_messages);
                spec.message_interval_ns = spec.message_interval_ns.min(old.message_interval_ns);
                let (raised, others): (Vec<&Service>, Vec<&Service>) =
                    services.iter().copied().partition(has_longer_deadline);
                let running =
                    others.iter().find(|row| previous_deadlines_ms.contains_key(&row.name));
                if spec.deadline_ns > old.deadline_ns && (raised.is_empty() || running.is_some()) {
                    spec.deadline_ns = old.deadline_ns;
                    warnings.extend(raised.first().zip(running).map(|(raised, running)| {
                        format!(
                            "services.csv: service {:?} keeps its previous deadline, since a longer one would interrupt {:?} on the same flow; give it a `flow` name of its own",
                            raised.name, running.name
                        )
                    }));
                }
            }
            flows.push(flow);
        }
        let forecast = self.flows.get_or_insert_default();
        let rules = derive_rules(network, &flows);
        self.network.policy.rules.extend(rules);
        forecast.extend(flows);
        Ok(warnings)
    }
}

/// Returns the flow from `source` that `services` share.
fn derive_flow(network: &Network, source: &str, services: &[&Service]) -> Flow {
    let (first, protocol) = (services[0], services[0].transport.get_protocol());
    let contract = combine_contracts(protocol, services.iter().map(|service| service.contract));
    let contract = contract.expect("a group has a service");
    let mut rate = u64::from(contract.peak_messages_per_second);
    if protocol == Protocol::Tcp
        && contract.reserved_messages_per_second == contract.peak_messages_per_second
    {
        rate = rate.next_multiple_of(1 << (rate.ilog2() + 1).saturating_sub(RATE_SIGNIFICANT_BITS));
    }
    let find_endpoint =
        |name: &str| network.find_endpoint(name).expect("the row's names are resolved");
    let spec = FlowSpec {
        source: find_endpoint(source),
        destinations: first.list_peers(source).iter().map(|name| find_endpoint(name)).collect(),
        class: contract.class,
        deadline_ns: u64::from(contract.deadline_ms) * NS_PER_MS,
        max_message_bytes: contract.max_message_bytes,
        burst_messages: contract.burst_messages,
        message_interval_ns: (NS_PER_S / rate).max(1),
        protection: contract.protection.unwrap_or_default(),
    };
    Flow {
        name: first.flow.clone(),
        spec,
        has_explicit_protection: contract.protection.is_some(),
        open_time_ns: 0,
        close_time_ns: None,
        is_standing: true,
    }
}

/// Returns a rule for each of `flows`. It permits a source as many further flows as `policy.csv` does.
fn derive_rules(network: &Network, flows: &[Flow]) -> Vec<FlowRule> {
    let mut flow_counts = HashMap::<(EndpointId, FlowClass), u32>::new();
    flows
        .iter()
        .for_each(|flow| *flow_counts.entry((flow.spec.source, flow.spec.class)).or_default() += 1);
    let get_name = |id: &EndpointId| &network.get_endpoint(*id).name;
    let create_pattern = |id: &EndpointId| NamePattern::new(&get_name(id).replace('*', "?"));
    let ip_services =
        network.services.iter().filter(|service| service.transport.get_protocol() == Protocol::Ip);
    let ip_flows = HashSet::<_>::from_iter(ip_services.map(|service| &service.flow));
    let derive_rule = |Flow { name, spec, .. }: &Flow| {
        let own_rules = network.policy.rules.iter().filter(|rule| {
            rule.classes.contains(&spec.class)
                && rule.sources.iter().any(|pattern| pattern.matches(get_name(&spec.source)))
        });
        let further_count =
            own_rules.map(|rule| rule.max_flows).try_fold(0, |max, quota| Some(quota?.max(max)));
        FlowRule {
            sources: vec![create_pattern(&spec.source)],
            destinations: spec.destinations.iter().map(create_pattern).collect(),
            classes: vec![spec.class],
            max_flows: further_count
                .map(|count| count.saturating_add(flow_counts[&(spec.source, spec.class)])),
            max_message_bytes: Some(spec.max_message_bytes),
            max_burst_messages: Some(spec.burst_messages),
            // A quota on the rate would forbid the use of idle padding.
            max_messages_per_second: (!ip_flows.contains(name))
                .then(|| NS_PER_S.div_ceil(spec.message_interval_ns + 1) as u32),
        }
    };
    flows.iter().map(derive_rule).collect()
}
