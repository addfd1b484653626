//! The assignment of relays, endpoints and planners to hosts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use flatwire_admission::{HostPool, estimate_host_loads};
use flatwire_model::{EndpointId, FlowClass, FlowSpec, Network, RelayId, SiteId};
use flatwire_scenario::Scenario;

use super::bundle::REFERENCE_HOST_COUNT;
use super::hosts::{Host, HostRole, list_host_indices};

/// The messages a second that cost a load host about as much as one paced attachment.
const MESSAGE_RATE_PER_ATTACHMENT: f64 = 1_000.0;
/// The same for one end of an alarm flow.
const MESSAGE_RATE_PER_ALARM_FLOW: f64 = 3.0;
/// The hosts whose clock queries cost a reference host about as much as one paced attachment.
const HOST_COUNT_PER_ATTACHMENT: usize = 300;

/// Returns the host of each relay. Sites stay whole unless there are more hosts than sites.
pub(super) fn assign_relays(network: &Network, hosts: &[Host]) -> Vec<usize> {
    let mut loads = Vec::from_iter(
        list_host_indices(hosts, HostRole::Relays).into_iter().map(|host| (0, host)),
    );
    let keeps_sites_whole = loads.len() <= network.sites.len();
    let mut groups = vec![Vec::new(); network.relays.len().max(network.sites.len())];
    for (index, relay) in network.relays.iter().enumerate() {
        groups[if keeps_sites_whole { relay.site.to_index() } else { index }].push(index);
    }
    groups.sort_by_key(|group| Reverse(group.len()));
    let mut relay_hosts = vec![0; network.relays.len()];
    for group in groups {
        let (relay_count, host) = loads.iter_mut().min().expect("a host runs relays");
        *relay_count += group.len();
        group.into_iter().for_each(|relay_index| relay_hosts[relay_index] = *host);
    }
    relay_hosts
}

/// Returns the hosts of `relay_hosts` for the plan, unless relays share one.
pub(super) fn find_host_pool(hosts: &[Host], relay_hosts: &[usize]) -> Option<HostPool> {
    let core_counts = relay_hosts.iter().map(|&host| hosts[host].core_count.into());
    (BTreeSet::from_iter(relay_hosts).len() == relay_hosts.len())
        .then(|| HostPool::Given(core_counts.collect()))
}

/// Exchanges the hosts of `relay_hosts`, so that those with the highest estimated load have the most
/// cores. Relays that share a host still do, and equal hosts keep their order.
pub(super) fn match_hosts_to_schedules(
    network: &Network,
    hosts: &[Host],
    relay_hosts: &mut [usize],
) {
    let mut loads = vec![0.0; hosts.len()];
    for (&host, load) in relay_hosts.iter().zip(estimate_host_loads(network)) {
        loads[host] += load.busy_cores;
    }
    let mut by_cores = list_host_indices(hosts, HostRole::Relays);
    let mut by_load = by_cores.clone();
    by_cores.sort_by_key(|&host| Reverse(hosts[host].core_count));
    by_load.sort_by(|&left, &right| loads[right].total_cmp(&loads[left]));
    let mut replacements = BTreeMap::new();
    for equal_hosts in
        by_cores.chunk_by(|&left, &right| hosts[left].core_count == hosts[right].core_count)
    {
        let previous_hosts = BTreeSet::from_iter(by_load.drain(..equal_hosts.len()));
        replacements.extend(previous_hosts.into_iter().zip(equal_hosts.iter().copied()));
    }
    relay_hosts.iter_mut().for_each(|host| *host = replacements[host]);
}

/// Returns, by site, the load of the clients whose first home is each of its relays. A relay without
/// an endpoint or a planner is absent.
fn compute_client_weights(scenario: &Scenario) -> Vec<Vec<(RelayId, f64)>> {
    let network = &scenario.network;
    let homes = network.endpoints.iter().flat_map(|endpoint| &endpoint.home_relays);
    let mut weights = BTreeMap::from_iter(homes.map(|&relay| (relay, MESSAGE_RATE_PER_ATTACHMENT)));
    for planner in &network.planners {
        weights.entry(planner.relay).or_default();
    }
    let mut add_weight = |spec: &FlowSpec, weight: f64| {
        for &endpoint in std::iter::once(&spec.source).chain(&spec.destinations) {
            *weights.entry(get_first_home(network, endpoint)).or_default() += weight;
        }
    };
    for message in &scenario.messages {
        let spec = &scenario.flows[message.flow_index as usize].spec;
        add_weight(spec, 1.0 / scenario.manifest.duration_s);
    }
    // All alarms may fire at once, which the mean rate of messages does not show.
    for flow in scenario.flows.iter().filter(|flow| flow.spec.class == FlowClass::Alarm) {
        add_weight(&flow.spec, MESSAGE_RATE_PER_ALARM_FLOW);
    }
    let mut sites = BTreeMap::<SiteId, Vec<_>>::new();
    for (relay, weight) in weights {
        sites.entry(network.get_relay(relay).site).or_default().push((relay, weight));
    }
    sites.into_values().collect()
}

fn sum_weights(relays: &[(RelayId, f64)]) -> f64 {
    relays.iter().map(|(_, weight)| weight).sum()
}

/// Returns one group for each site, and divides the busiest sites until there are `group_count`.
/// A group's relays are consecutive, since a relay needs an attachment for each group that uses it.
fn divide_sites(sites: &[Vec<(RelayId, f64)>], group_count: usize) -> Vec<&[(RelayId, f64)]> {
    let mut parts = Vec::from_iter(sites.iter().map(|relays| (&relays[..], 1)));
    for _ in sites.len()..group_count {
        let compute_share = |(relays, count): &(&[_], usize)| sum_weights(relays) / *count as f64;
        let divisible = parts.iter_mut().filter(|(relays, count)| *count < relays.len());
        let busiest =
            divisible.max_by(|left, right| compute_share(left).total_cmp(&compute_share(right)));
        let Some((_, count)) = busiest else { break };
        *count += 1;
    }
    let groups = parts.into_iter().flat_map(|(relays, count)| {
        let get_start = move |index: usize| index * relays.len() / count;
        (0..count).map(move |index| &relays[get_start(index)..get_start(index + 1)])
    });
    groups.collect()
}

/// Returns the load host of the clients whose first home is each relay, or nothing without load hosts.
/// The busiest groups get the most cores.
fn assign_load_hosts(scenario: &Scenario, hosts: &[Host]) -> BTreeMap<RelayId, usize> {
    let mut loads = Vec::from_iter(
        list_host_indices(hosts, HostRole::Load).into_iter().map(|host| (host, 0.0)),
    );
    // Every host queries the clocks of these, so in a large run they take the lightest groups.
    for (_, load) in loads.iter_mut().take(REFERENCE_HOST_COUNT) {
        *load = (hosts.len() / HOST_COUNT_PER_ATTACHMENT) as f64 * MESSAGE_RATE_PER_ATTACHMENT;
    }
    let sites = compute_client_weights(scenario);
    let mut groups = divide_sites(&sites, loads.len());
    groups.sort_by(|left, right| sum_weights(right).total_cmp(&sum_weights(left)));
    let assignments = groups.into_iter().filter_map(|relays| {
        let weight = sum_weights(relays);
        let compute_share =
            |&(host, load): &(usize, f64)| (load + weight) / f64::from(hosts[host].core_count);
        let (host, load) = loads
            .iter_mut()
            .min_by(|left, right| compute_share(left).total_cmp(&compute_share(right)))?;
        *load += weight;
        let host = *host;
        Some(relays.iter().map(move |&(relay, _)| (relay, host)))
    });
    assignments.flatten().collect()
}

fn get_first_home(network: &Network, endpoint: EndpointId) -> RelayId {
    network.get_endpoint(endpoint).home_relays[0]
}

/// Returns the host of each endpoint and of each planner. An endpoint runs on the load host of its
/// first home, or else with that home. Without proxies, a planner runs with its relay.
pub(super) fn assign_clients(
    scenario: &Scenario,
    hosts: &[Host],
    relay_hosts: &[usize],
    has_proxies: bool,
) -> [Vec<usize>; 2] {
    let (network, load_hosts) = (&scenario.network, assign_load_hosts(scenario, hosts));
    let get_client_host =
        |relay: RelayId| *load_hosts.get(&relay).unwrap_or(&relay_hosts[relay.to_index()]);
    let mut planner_hosts = list_host_indices(hosts, HostRole::Planner).into_iter().cycle();
    let planners = network.planners.iter().map(|planner| match has_proxies {
        true => planner_hosts.next().unwrap_or_else(|| get_client_host(planner.relay)),
        false => relay_hosts[planner.relay.to_index()],
    });
    let homes = network.endpoints.iter().map(|endpoint| endpoint.home_relays[0]);
    [homes.map(get_client_host).collect(), planners.collect()]
}

/// Returns, for each relay whose endpoints run on several hosts, each of those hosts with the names of its endpoints.
pub(super) fn list_partial_attachments<'a>(
    network: &'a Network,
    endpoint_hosts: &[usize],
) -> Vec<(RelayId, usize, Vec<&'a str>)> {
    let mut relays = BTreeMap::<RelayId, BTreeMap<usize, Vec<&str>>>::new();
    for (endpoint, &host) in network.endpoints.iter().zip(endpoint_hosts) {
        for &relay in &endpoint.home_relays {
            relays.entry(relay).or_default().entry(host).or_default().push(&endpoint.name);
        }
    }
    relays.retain(|_, hosts| hosts.len() > 1);
    let attachments = relays.into_iter().flat_map(|(relay, hosts)| {
        hosts.into_iter().map(move |(host, names)| (relay, host, names))
    });
    attachments.collect()
}

#[cfg(test)]
mod tests {
    use HostRole::{Load, Planner, Relays};

    use super::*;
    use crate::create_ladder_scenario;

    fn create_hosts(roles: &[HostRole]) -> Vec<Host> {
        roles.iter().map(|&role| Host { address: String::new(), role, core_count: 2 }).collect()
    }

    #[test]
    fn sites_stay_whole_and_load_hosts_take_every_endpoint() {
        let (scenario, hosts) = (create_ladder_scenario(2), create_hosts(&[Load, Relays, Relays]));
        let relay_hosts = assign_relays(&scenario.network, &hosts);
        assert_eq!(relay_hosts, [1, 1, 2, 2, 1, 1]);
        assert_eq!(assign_clients(&scenario, &hosts, &relay_hosts, true), [vec![0; 8], vec![0; 3]]);
        assert_eq!(assign_clients(&scenario, &hosts, &relay_hosts, false)[1], [1, 2, 1]);
    }

    #[test]
    fn enough_hosts_run_one_relay_each_with_its_endpoints() {
        let (scenario, hosts) = (create_ladder_scenario(2), create_hosts(&[Relays; 6]));
        let relay_hosts = assign_relays(&scenario.network, &hosts);
        assert_eq!(relay_hosts, [0, 1, 2, 3, 4, 5]);
        let [endpoint_hosts, _] = assign_clients(&scenario, &hosts, &relay_hosts, false);
        assert_eq!(endpoint_hosts, [0, 1, 2, 3, 4, 5, 0, 4]);
    }

    #[test]
    fn each_site_and_each_planner_gets_a_host_of_its_own() {
        let scenario = create_ladder_scenario(2);
        let hosts = create_hosts(&[Relays, Load, Load, Load, Planner, Planner, Planner]);
        let [endpoint_hosts, planner_hosts] = assign_clients(&scenario, &hosts, &[0; 6], true);
        assert_eq!(endpoint_hosts, [1, 1, 2, 2, 3, 3, 1, 3]);
        assert_eq!(planner_hosts, [4, 5, 6]);
    }

    #[test]
    fn relay_with_endpoints_on_two_hosts_has_a_partial_attachment_for_each() {
        let network = create_ladder_scenario(2).network;
        let names = Vec::from_iter(network.endpoints.iter().map(|item| item.name.as_str()));
        assert_eq!(list_partial_attachments(&network, &[1, 1, 2, 2, 3, 3, 1, 3]), []);
        assert_eq!(
            list_partial_attachments(&network, &[1, 1, 2, 2, 3, 3, 4, 3]),
            [
                (RelayId(0), 1, vec![names[0]]),
                (RelayId(0), 4, vec![names[6]]),
                (RelayId(1), 1, vec![names[1]]),
                (RelayId(1), 4, vec![names[6]]),
            ]
        );
    }

    #[test]
    fn reference_hosts_of_a_large_run_take_clients_last() {
        let hosts = create_hosts(&[[Load; 8].as_slice(), &[Relays; 400]].concat());
        let load_hosts = assign_load_hosts(&create_ladder_scenario(2), &hosts);
        assert_eq!(BTreeSet::from_iter(load_hosts.into_values()), BTreeSet::from_iter(2..8));
    }

    #[test]
    fn further_load_hosts_divide_the_busiest_sites() {
        let create_site = |weight| Vec::from_iter((0..5).map(|index| (RelayId(index), weight)));
        let sites = [1.0, 2.5, 1.1].map(create_site);
        let list_sizes = |group_count| {
            Vec::from_iter(divide_sites(&sites, group_count).iter().map(|relays| relays.len()))
        };
        assert_eq!(list_sizes(2), [5, 5, 5]);
        assert_eq!(list_sizes(5), [5, 1, 2, 2, 5]);
        assert_eq!(list_sizes(6), [5, 1, 2, 2, 2, 3]);
        assert_eq!(list_sizes(99), [1; 15]);
    }

    #[test]
    fn the_busiest_relays_get_the_most_cores_and_the_others_keep_their_order() {
        let (mut network, mut hosts) =
            (create_ladder_scenario(2).network, create_hosts(&[Relays; 6]));
        let direction = network.find_direction(RelayId(2), RelayId(3)).unwrap();
        network.links[direction.to_link().to_index()].schedules[0].cells_per_slot = 100;
        let mut relay_hosts = assign_relays(&network, &hosts);
        match_hosts_to_schedules(&network, &hosts, &mut relay_hosts);
        assert_eq!(relay_hosts, [0, 1, 2, 3, 4, 5]);
        hosts[4..].iter_mut().for_each(|host| host.core_count = 4);
        match_hosts_to_schedules(&network, &hosts, &mut relay_hosts);
        assert_eq!(relay_hosts, [0, 1, 4, 5, 2, 3]);
    }
}
