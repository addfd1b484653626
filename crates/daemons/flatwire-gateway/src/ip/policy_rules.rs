//! The policy rules that put the gateway's routing table before those of other programs.

use std::io;

use flatwire_sys::netlink::send_request;
use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL};
use netlink_packet_route::route::RouteProtocol;
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::block_list::BlockList;
use crate::route::MAIN_TABLE;

/// The priority of the table's rule, unless another program has a rule before it.
const DEFAULT_PRIORITY: u32 = 100;
/// systemd-networkd deletes the rules and routes of other programs, except those with this protocol.
const PROTOCOL: RouteProtocol = RouteProtocol::Kernel;

#[derive(Clone, Debug, Default, PartialEq)]
struct Rule {
    priority: u32,
    table: u32,
    destination: Option<IpNet>,
    /// `lo` selects the packets of this host.
    input_interface: Option<String>,
    has_own_protocol: bool,
}

impl Rule {
    fn from_message(message: &RuleMessage) -> Self {
        let mut rule = Self::default();
        for attribute in &message.attributes {
            match attribute {
                &RuleAttribute::Priority(priority) => rule.priority = priority,
                &RuleAttribute::Table(table) => rule.table = table,
                &RuleAttribute::Destination(address) => {
                    rule.destination = IpNet::new(address, message.header.dst_len).ok()
                }
                RuleAttribute::IifName(name) => rule.input_interface = Some(name.clone()),
                &RuleAttribute::Protocol(protocol) => rule.has_own_protocol = protocol == PROTOCOL,
                _ => {}
            }
        }
        rule
    }

    fn to_message(&self, family: AddressFamily) -> RuleMessage {
        let mut message = RuleMessage::default();
        (message.header.family, message.header.action) = (family, RuleAction::ToTable);
        message.header.dst_len = self.destination.map_or(0, |subnet| subnet.prefix_len());
        message.attributes = vec![
            RuleAttribute::Priority(self.priority),
            RuleAttribute::Table(self.table),
            RuleAttribute::Protocol(PROTOCOL),
        ];
        let destination = self.destination.map(|subnet| RuleAttribute::Destination(subnet.addr()));
        let interface = self.input_interface.clone().map(RuleAttribute::IifName);
        message.attributes.extend(destination.into_iter().chain(interface));
        message
    }
}

/// Gives one address family the rules of `list`, and removes those that only `previous` had.
pub(super) fn update_rules(
    is_ipv4: bool,
    list: &BlockList,
    previous: &BlockList,
) -> io::Result<()> {
    let family = if is_ipv4 { AddressFamily::Inet } else { AddressFamily::Inet6 };
    let replies = send_request(RouteNetlinkMessage::GetRule(RuleMessage::default()), NLM_F_DUMP)?;
    let present: Vec<_> = (replies.into_iter())
        .filter_map(|reply| match reply {
            RouteNetlinkMessage::NewRule(message) if message.header.family == family => {
                Some((Rule::from_message(&message), message))
            }
            _ => None,
        })
        .collect();
    let others = present.iter().filter(|(rule, _)| !rule.has_own_protocol);
    let priorities = others.map(|(rule, _)| rule.priority.saturating_sub(1));
    let priority = priorities.fold(DEFAULT_PRIORITY, u32::min);
    let is_in_family = |subnet: &IpNet| subnet.addr().is_ipv4() == is_ipv4;
    let exemptions = list.exemptions.iter().filter(|exemption| is_in_family(&exemption.subnet));
    let exemptions = exemptions.map(|exemption| Rule {
        priority: priority.saturating_sub(1),
        table: MAIN_TABLE,
        destination: Some(exemption.subnet),
        input_interface: (!exemption.applies_to_forwarding).then(|| "lo".into()),
        has_own_protocol: true,
    });
    let lookup = Rule { priority, table: list.table, has_own_protocol: true, ..Rule::default() };
    let expected =
        Vec::from_iter(exemptions.chain(list.prefixes.iter().any(is_in_family).then_some(lookup)));
    for rule in expected.iter().filter(|rule| present.iter().all(|(other, _)| other != *rule)) {
        let request = RouteNetlinkMessage::NewRule(rule.to_message(family));
        send_request(request, NLM_F_CREATE | NLM_F_EXCL)?;
    }
    let is_owned = |rule: &Rule| {
        let mut exemptions = list.exemptions.iter().chain(&previous.exemptions);
        rule.has_own_protocol
            && ([list.table, previous.table].contains(&rule.table)
                || exemptions.any(|exemption| Some(exemption.subnet) == rule.destination))
    };
    for (rule, message) in present {
        if is_owned(&rule) && !expected.contains(&rule) {
            send_request(RouteNetlinkMessage::DelRule(message), 0)?;
        }
    }
    Ok(())
}
