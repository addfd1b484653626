//! The pairs of a gateway's services that cannot both work, whether they come from its file or from rows.

use std::net::SocketAddr;

use flatwire_model::ip_service::{find_overlap, shares_port};

use super::{Device, Service};

/// A field of a selection. An empty one selects every value.
type Field<'a, T> = &'a [T];

/// Returns whether some value is in both fields, and whether each value of `field` is in `other`.
fn compare_fields<T: PartialEq>(field: Field<'_, T>, other: Field<'_, T>) -> [bool; 2] {
    let is_in_other = |value| other.contains(value);
    [
        other.is_empty() || field.is_empty() || field.iter().any(is_in_other),
        other.is_empty() || !field.is_empty() && field.iter().all(is_in_other),
    ]
}

/// Returns `None` unless both services carry some message to one peer, and else whether `other` carries all of `service`.
pub(super) fn find_duplication(service: &Service, other: &Service) -> Option<bool> {
    service.flow.as_ref().and(other.flow.as_ref())?;
    let results = match (&service.device, &other.device) {
        (Device::Goose { interface, filter }, Device::Goose { interface: lan, filter: used })
            if interface == lan =>
        {
            [
                compare_fields(&filter.groups, &used.groups),
                compare_fields(&filter.publishers, &used.publishers),
                compare_fields(filter.app_id.as_slice(), used.app_id.as_slice()),
                compare_fields(filter.control_block.as_slice(), used.control_block.as_slice()),
            ]
        }
        (Device::Multicast(group), Device::Multicast(used))
            if (group.address, &group.interface) == (used.address, &used.interface) =>
        {
            [compare_fields(group.publisher.as_slice(), used.publisher.as_slice()); 4]
        }
        _ => return None,
    };
    let results = results.into_iter().chain([compare_fields(&service.peers, &other.peers)]);
    let [overlaps, is_covered] =
        results.fold([true; 2], |all, result| [all[0] && result[0], all[1] && result[1]]);
    overlaps.then_some(is_covered)
}

/// Returns the cause for a service that [`find_duplication`] finds beside `other`.
pub(super) fn describe_duplication(service: &Service, other: &Service) -> String {
    let noun = if matches!(service.device, Device::Goose { .. }) { "frames" } else { "datagrams" };
    let peer = service.peers.iter().find(|peer| other.peers.contains(peer));
    let peer = peer.map_or("", String::as_str);
    format!("service {:?} already carries these {noun} to {peer:?}", other.name)
}

/// Fails if the peers of the services share an address, or if their sockets need one port.
pub(super) fn check_addresses(service: &Service, other: &Service) -> Result<(), String> {
    let name = &other.name;
    if let (Device::Ip(subnets), Device::Ip(used)) = (&service.device, &other.device)
        && let Some((prefix, used)) = find_overlap(&subnets.peer_prefixes, &used.peer_prefixes)
    {
        return Err(format!("{prefix} overlaps {used} of the peer of service {name:?}"));
    }
    let find_port = |first: &Service, second: &Service| -> Option<SocketAddr> {
        match (&first.device, &second.device) {
            (&Device::Udp { listen: Some(listen), .. }, Device::Multicast(group)) => {
                (second.flow.is_some() && shares_port(listen, group.address)).then_some(listen)
            }
            _ => None,
        }
    };
    match find_port(service, other).or_else(|| find_port(other, service)) {
        Some(listen) => Err(format!(
            "this service and {name:?} share a port, since listen {listen} includes the group's address"
        )),
        None => Ok(()),
    }
}
