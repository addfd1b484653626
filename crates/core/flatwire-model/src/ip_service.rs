//! What the multicast and IP services select, and the rules that a gateway's file and `services.csv` share.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::FlowClass;

/// Most prefixes at one end of an IP service.
pub const MAX_PREFIX_COUNT: usize = 64;
/// From the least that IPv6 needs to what a bulk packet holds beside its header.
const MTU_RANGE: RangeInclusive<u32> = 1_280..=2_000;

/// The datagrams of a multicast service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MulticastSelection {
    /// The destination address and port.
    pub group: SocketAddr,
    /// The source address. `None` selects all.
    pub publisher: Option<IpAddr>,
    /// The publisher's longest interval.
    pub max_time_ms: Option<u32>,
    /// The LAN at the source. `None` selects the `interface` of the gateway's file.
    pub source_interface: Option<String>,
    /// The same at each destination.
    pub destination_interface: Option<String>,
}

/// Returns whether a UDP socket at `listen` has the port of a socket for `group`. An IPv6 wildcard includes IPv4.
pub fn shares_port(listen: SocketAddr, group: SocketAddr) -> bool {
    let address = listen.ip().to_canonical();
    address.is_unspecified()
        && listen.port() == group.port()
        && (address.is_ipv6() || group.is_ipv4())
}

/// Returns the reason why no gateway can carry the datagrams from `publisher` to `group`.
pub fn validate_group(group: SocketAddr, publisher: Option<IpAddr>) -> Result<(), String> {
    let is_invalid = |address: &IpAddr| {
        address.is_multicast() || address.is_unspecified() || address.is_ipv4() != group.is_ipv4()
    };
    if !group.ip().is_multicast() || group.port() == 0 {
        Err(format!("group {group} is not a multicast address and a port, such as 239.1.1.1:102"))
    } else if let Some(address) = publisher.filter(is_invalid) {
        Err(format!(
            "publisher {address} is not a unicast address of the IP version of group {group}"
        ))
    } else {
        Ok(())
    }
}

/// Returns the reason why an IP service cannot join the two `ends`, each with the name of its key or column.
pub fn validate_prefixes(ends: [(&str, &[IpNet]); 2]) -> Result<(), String> {
    for (name, prefixes) in ends {
        if !(1..=MAX_PREFIX_COUNT).contains(&prefixes.len()) {
            return Err(format!("{name} must list 1 to {MAX_PREFIX_COUNT} prefixes"));
        }
        for (index, prefix) in prefixes.iter().enumerate() {
            if *prefix != prefix.trunc() {
                return Err(format!(
                    "{prefix} of {name} has host bits; its subnet is {}",
                    prefix.trunc()
                ));
            } else if prefix.addr().is_multicast() {
                return Err(format!("{prefix} of {name} is multicast; use a multicast service"));
            } else if prefixes[..index].contains(prefix) {
                return Err(format!("{name} lists {prefix} twice"));
            }
        }
    }
    let [(first_name, first), (second_name, second)] = ends;
    find_overlap(first, second).map_or(Ok(()), |(first, second)| {
        Err(format!("{first} of {first_name} overlaps {second} of {second_name}"))
    })
}

/// Returns the reason why an IP service cannot have a flow with these values.
pub fn validate_ip_contract(class: FlowClass, max_message_bytes: u32) -> Result<(), String> {
    if class != FlowClass::Other {
        Err(format!("the class of an IP service must be other, not {class}"))
    } else if !MTU_RANGE.contains(&max_message_bytes) {
        let (min_bytes, max_bytes) = MTU_RANGE.into_inner();
        Err(format!(
            "max_message_bytes is the MTU of an IP service, and must be {min_bytes} to {max_bytes}"
        ))
    } else {
        Ok(())
    }
}

/// Returns a prefix of `first` and one of `second` that have an address in common.
pub fn find_overlap(first: &[IpNet], second: &[IpNet]) -> Option<(IpNet, IpNet)> {
    let mut pairs = first.iter().flat_map(|&left| second.iter().map(move |&right| (left, right)));
    pairs.find(|(left, right)| left.contains(right) || right.contains(left))
}
