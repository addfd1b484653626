//! The pairs of rows that cannot both work.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::net::SocketAddr;

use flatwire_gateway::hash_text;
use flatwire_model::ip_service::shares_port;
use flatwire_model::{GooseSelection, Protocol, Service, Transport};
use ipnet::IpNet;

/// The services so far. The maps hold indices into `services`.
#[derive(Default)]
pub(super) struct ServiceIndex {
    pub services: Vec<Service>,
    names: HashSet<String>,
    /// The first service of each flow name.
    flows: HashMap<String, usize>,
    /// By flow name, and the hash by which a message names its service.
    identifiers: HashMap<(String, u32), usize>,
    /// By source and port.
    listeners: HashMap<(String, Protocol, u16), Vec<usize>>,
    /// By group address and APPID. A row without an APPID overlaps all others of its group.
    selections: HashMap<[u8; 6], HashMap<Option<u16>, Vec<usize>>>,
    /// By source and multicast group.
    groups: HashMap<(String, SocketAddr), Vec<usize>>,
    /// The groups of `groups` by source and port, each with its first service.
    group_ports: HashMap<(String, u16), BTreeMap<SocketAddr, usize>>,
    /// For each gateway, the prefixes of its peers, without those that another contains.
    routes: HashMap<String, BTreeMap<IpNet, usize>>,
}

impl ServiceIndex {
    /// Appends `service`, or returns its conflict with an earlier one.
    pub(super) fn insert_service(&mut self, service: Service) -> Result<(), String> {
        if self.names.contains(&service.name) {
            return Err(format!("service name {:?} is already defined", service.name));
        }
        let (index, identifier) =
            (self.services.len(), (service.flow.clone(), hash_text(&service.name)));
        let flow_member = self.flows.get(&service.flow).map(|&index| &self.services[index]);
        if let Some(other) = flow_member.filter(|other| !can_share_flow(other, &service)) {
            return Err(format!(
                "service {:?} has flow {:?} with other endpoints, or another protocol, class or protection",
                other.name, service.flow
            ));
        }
        if let Some(&other) = self.identifiers.get(&identifier) {
            let name = &self.services[other].name;
            return Err(format!(
                "the name has the same hash as service {name:?} on its flow; change either"
            ));
        }
        match &service.transport {
            Transport::Goose(selection) => {
                let app_ids = self.selections.entry(selection.group).or_default();
                let candidates: Vec<_> = match selection.app_id {
                    None => app_ids.values().collect(),
                    app_id => [app_id, None].iter().filter_map(|key| app_ids.get(key)).collect(),
                };
                let mut others =
                    candidates.into_iter().flatten().map(|&index| &self.services[index]);
                others.try_for_each(|other| check_selections(&service, selection, other))?;
                app_ids.entry(selection.app_id).or_default().push(index);
            }
            Transport::Udp { listen, .. } | Transport::Tcp { listen, .. } => {
                let key = (service.source.clone(), service.transport.get_protocol(), listen.port());
                let groups = self.group_ports.get(&(service.source.clone(), listen.port()));
                if let Some((_, &other)) = (groups.into_iter().flatten())
                    .find(|(group, _)| key.1 == Protocol::Udp && shares_port(*listen, **group))
                {
                    return Err(describe_shared_port(&self.services[other], *listen));
                }
                let listeners = self.listeners.entry(key).or_default();
                let mut others = listeners.iter().map(|&index| &self.services[index]);
                let has_address = |other: &&Service| {
                    matches!(other.transport, Transport::Udp { listen: used, .. } | Transport::Tcp { listen: used, .. }
                        if used.ip().to_canonical() == listen.ip().to_canonical() || used.ip().is_unspecified() || listen.ip().is_unspecified())
                };
                if let Some(other) = others.find(has_address) {
                    return Err(format!(
                        "service {:?} already listens at {listen} of {:?}",
                        other.name, other.source
                    ));
                }
                listeners.push(index);
            }
            Transport::Multicast(selection) => {
                let (source, port) = (service.source.clone(), selection.group.port());
                let listeners = self.listeners.get(&(source.clone(), Protocol::Udp, port));
                for other in listeners.into_iter().flatten().map(|&index| &self.services[index]) {
                    if let Transport::Udp { listen, .. } = other.transport
                        && shares_port(listen, selection.group)
                    {
                        return Err(describe_shared_port(other, listen));
                    }
                }
                let groups = self.group_ports.entry((source, port)).or_default();
                groups.entry(selection.group).or_insert(index);
                let indices =
                    self.groups.entry((service.source.clone(), selection.group)).or_default();
                for other in indices.iter().map(|&index| &self.services[index]) {
                    if let Transport::Multicast(used) = &other.transport
                        && let Some(hint) =
                            compare_interfaces(&used.source_interface, &selection.source_interface)
                        && used
                            .publisher
                            .zip(selection.publisher)
                            .is_none_or(|(first, second)| first == second)
                        && let Some(name) = service
                            .destinations
                            .iter()
                            .find(|name| other.destinations.contains(name))
                    {
                        return Err(format!(
                            "service {:?} already carries these datagrams to {name:?}{hint}",
                            other.name
                        ));
                    }
                }
                indices.push(index);
            }
            Transport::Ip { source_prefixes, destination_prefixes } => {
                self.insert_routes(&service.source, destination_prefixes, index)?;
                self.insert_routes(&service.destinations[0], source_prefixes, index)?;
            }
        }
        self.names.insert(service.name.clone());
        self.flows.entry(service.flow.clone()).or_insert(index);
        self.identifiers.insert(identifier, index);
        self.services.push(service);
        Ok(())
    }

    /// Fails if `gateway` has another service for an address of `prefixes`, since that peer could then send from it.
    fn insert_routes(
        &mut self,
        gateway: &str,
        prefixes: &[IpNet],
        index: usize,
    ) -> Result<(), String> {
        let routes = self.routes.entry(gateway.to_owned()).or_default();
        let is_contained = |prefix: &&IpNet| {
            prefixes.iter().any(|other| other != *prefix && other.contains(*prefix))
        };
        for prefix in prefixes.iter().filter(|prefix| !is_contained(prefix)) {
            // The routes are disjoint, so only a neighbor in their order can overlap.
            let neighbors = [routes.range(..prefix).next_back(), routes.range(prefix..).next()];
            if let Some((used, &other)) = neighbors
                .into_iter()
                .flatten()
                .find(|(used, _)| used.contains(prefix) || prefix.contains(*used))
            {
                let name = &self.services[other].name;
                return Err(format!(
                    "{prefix} overlaps {used}, which {gateway:?} routes through service {name:?}"
                ));
            }
            routes.insert(*prefix, index);
        }
        Ok(())
    }
}

fn describe_shared_port(other: &Service, listen: SocketAddr) -> String {
    format!(
        "this service and {:?} share a port at {:?}, since listen {listen} includes the group's address",
        other.name, other.source
    )
}

/// Returns `None` if the interfaces are different LANs of a gateway, and else the end of an error message.
/// An empty one is the `interface` of the gateway's file, which can be any.
fn compare_interfaces(first: &Option<String>, second: &Option<String>) -> Option<&'static str> {
    match (first, second) {
        _ if first == second => Some(""),
        (Some(_), Some(_)) => None,
        _ => Some("; if their LANs differ, state the interface in both rows"),
    }
}

pub(super) fn may_share_control_block(first: &GooseSelection, second: &GooseSelection) -> bool {
    let references = first.control_block.as_ref().zip(second.control_block.as_ref());
    references.is_none_or(|(first, second)| first == second)
}

fn can_share_flow(first: &Service, second: &Service) -> bool {
    let describe_flow = |Service { source, destinations, contract, transport, .. }: &Service| {
        let protocol = transport.get_protocol();
        let endpoints = BTreeSet::from_iter(destinations.iter().chain([source]).cloned());
        let publisher = protocol.is_one_way().then(|| source.clone());
        (protocol, publisher, endpoints, contract.class, contract.protection)
    };
    describe_flow(first) == describe_flow(second)
}

/// Fails if a frame that both services select would reach one LAN twice, or return to the overlay.
fn check_selections(
    service: &Service,
    selection: &GooseSelection,
    other: &Service,
) -> Result<(), String> {
    let Transport::Goose(other_selection) = &other.transport else { return Ok(()) };
    if !may_share_control_block(selection, other_selection) {
        return Ok(());
    }
    let feeds = |(first, outgoing): (&Service, &GooseSelection),
                 (second, incoming): (&Service, &GooseSelection)| {
        compare_interfaces(&outgoing.destination_interface, &incoming.source_interface)
            .filter(|_| first.destinations.contains(&second.source))
    };
    let (new, old) = ((service, selection), (other, other_selection));
    if service.source == other.source
        && let Some(name) =
            service.destinations.iter().find(|name| other.destinations.contains(name))
        && let Some(hint) =
            compare_interfaces(&selection.source_interface, &other_selection.source_interface)
    {
        return Err(format!(
            "service {:?} already carries these frames to {name:?}{hint}",
            other.name
        ));
    }
    feeds(new, old).or_else(|| feeds(old, new)).map_or(Ok(()), |hint| {
        Err(format!(
            "this service and {:?} select the same frames, and one delivers to the other's source; tell them apart by app_id or control_block{hint}",
            other.name
        ))
    })
}
