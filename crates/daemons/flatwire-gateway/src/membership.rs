//! The multicast groups that the kernel has joined. It forgets those of an interface whose MTU is too small for the protocol.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// Returns each group with the index of its interface. A kernel without IPv6 has no file for that.
pub(crate) fn list_memberships() -> HashSet<(u32, IpAddr)> {
    let read_table = |name| std::fs::read_to_string(format!("/proc/thread-self/net/{name}"));
    let [ipv4, ipv6] = ["igmp", "igmp6"].map(|name| read_table(name).unwrap_or_default());
    let mut interface_index = None;
    // The line of an interface precedes the indented ones of its groups.
    let ipv4_groups = ipv4.lines().filter_map(|line| {
        let field = line.split_whitespace().next()?;
        if !line.starts_with('\t') {
            interface_index = field.parse().ok();
            return None;
        }
        let group = Ipv4Addr::from(u32::from_str_radix(field, 16).ok()?.to_ne_bytes());
        Some((interface_index?, group.into()))
    });
    let ipv6_groups = ipv6.lines().filter_map(|line| {
        let mut fields = line.split_whitespace();
        let index = fields.next()?.parse().ok()?;
        Some((index, Ipv6Addr::from_bits(u128::from_str_radix(fields.nth(1)?, 16).ok()?).into()))
    });
    ipv4_groups.chain(ipv6_groups).collect()
}
