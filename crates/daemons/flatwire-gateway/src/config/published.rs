//! The gateway's end of the rows of `services.csv`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use flatwire_client::{FlowOptions, Protection};
use flatwire_model::{Service as Row, ServiceContract, Transport, combine_contracts};
use macaddr::MacAddr6;

use super::conflicts::{check_addresses, describe_duplication, find_duplication};
use super::{Device, GatewayConfig, Service, ServiceGroup};
use crate::goose::FrameFilter;
use crate::ip::Subnets;
use crate::message::{ServiceId, hash_text};
use crate::udp::MulticastGroup;

impl GatewayConfig {
    /// Returns the groups of the file and of `rows`. `report_row` gets each row that cannot run or
    /// that duplicates messages, and the alarm's text.
    pub(crate) fn list_groups_with(
        &self,
        rows: &[Row],
        report_row: impl Fn(&Row, String),
    ) -> Vec<ServiceGroup> {
        let mut flows = BTreeMap::<&str, Vec<(&Row, Service)>>::new();
        let mut groups = self.list_groups();
        let file_names = HashSet::<_>::from_iter(self.services.iter().map(|service| &service.name));
        let refuse_row = |row, cause: String| {
            report_row(row, format!("the service of services.csv does not run: {cause}"))
        };
        let convert_row = |row: &Row| {
            if file_names.contains(&row.name) || file_names.contains(&row.flow) {
                return Err(
                    "a service of the gateway's file has its name, or that of its flow".into()
                );
            }
            let service = self.convert_row(row)?;
            self.services.iter().try_for_each(|other| check_addresses(&service, other))?;
            Ok(service)
        };
        let mut services = Vec::from_iter(rows.iter().filter_map(|row| {
            Some((row, convert_row(row).map_err(|cause| refuse_row(row, cause)).ok()?))
        }));
        // A row that covers another comes first, so that the other is the one that does not run.
        let mut order = Vec::from_iter(0..services.len());
        order.sort_by_key(|&index| rank_selection(&services[index].1));
        let (mut senders, mut duplicates) = (HashMap::<_, Vec<&Service>>::new(), HashSet::new());
        for (row, service) in order.into_iter().map(|index| &services[index]) {
            let Some(key) = get_group_key(service) else { continue };
            let earlier = senders.entry(key).or_default();
            let others = self.services.iter().chain(earlier.iter().copied());
            let matches =
                others.filter_map(|other| Some((find_duplication(service, other)?, other)));
            match matches.max_by_key(|(is_covered, _)| *is_covered) {
                Some((true, other)) => {
                    refuse_row(row, describe_duplication(service, other));
                    duplicates.insert(&row.name);
                    continue;
                }
                // Without the row, its other messages would be lost.
                Some((false, other)) => report_row(
                    row,
                    format!("some messages arrive twice: {}", describe_duplication(service, other)),
                ),
                None => {}
            }
            earlier.push(service);
        }
        services.retain(|(row, _)| !duplicates.contains(&row.name));
        for (row, service) in services {
            flows.entry(&row.flow).or_default().push((row, service));
        }
        groups.extend(flows.into_iter().map(|(name, mut members)| {
            let row_indices = assign_row_ids(&mut members);
            let (first, protocol) = (&members[0].1, members[0].0.transport.get_protocol());
            let contract = combine_contracts(protocol, members.iter().map(|(row, _)| row.contract));
            ServiceGroup {
                name: name.to_owned(),
                peers: first.peers.clone(),
                protocol,
                flow: first
                    .flow
                    .as_ref()
                    .and(contract)
                    .map(|total| convert_contract(total, &first.peers)),
                is_published: true,
                services: members.into_iter().map(|(_, service)| service.into()).collect(),
                row_indices,
            }
        }));
        groups
    }

    fn convert_row(&self, row: &Row) -> Result<Service, String> {
        let (is_source, peers) =
            (row.source == self.endpoint, row.list_peers(&self.endpoint).to_vec());
        let mut incoming = None;
        let select_interface = |source: &Option<String>, destination: &Option<String>| {
            let interface = if is_source { source } else { destination };
            (interface.clone().or_else(|| self.interface.clone()))
                .ok_or("neither its row nor the gateway's file states an interface")
        };
        let device = match (&row.transport, is_source) {
            (&Transport::Tcp { listen, .. }, true) => Device::TcpListen(listen),
            (&Transport::Tcp { connect, .. }, false) => Device::TcpConnect(connect),
            (&Transport::Udp { listen, .. }, true) => {
                Device::Udp { listen: Some(listen), connect: None }
            }
            (&Transport::Udp { connect, .. }, false) => {
                Device::Udp { listen: None, connect: Some(connect) }
            }
            (Transport::Goose(selection), _) => {
                let mut filter = FrameFilter {
                    groups: vec![selection.group],
                    app_id: selection.app_id,
                    control_block: selection.control_block.clone(),
                    max_time: selection
                        .max_time_ms
                        .map(|time_ms| Duration::from_millis(time_ms.into())),
                    ..FrameFilter::default()
                };
                incoming = (!is_source).then(|| std::mem::take(&mut filter));
                let interface = select_interface(
                    &selection.source_interface,
                    &selection.destination_interface,
                )?;
                Device::Goose { interface, filter }
            }
            (Transport::Multicast(selection), _) => Device::Multicast(MulticastGroup {
                address: selection.group,
                interface: select_interface(
                    &selection.source_interface,
                    &selection.destination_interface,
                )?,
                publisher: selection.publisher,
                max_time_ms: selection.max_time_ms,
            }),
            (Transport::Ip { source_prefixes: local, destination_prefixes: peer }, true)
            | (Transport::Ip { source_prefixes: peer, destination_prefixes: local }, false) => {
                Device::Ip(Subnets::new(&row.name, local.clone(), peer.clone(), &self.relays))
            }
        };
        let is_receive_only = !is_source && row.transport.get_protocol().is_one_way();
        let flow = convert_contract(row.contract, &peers);
        let service =
            Service::new(row.name.clone(), peers, flow, is_receive_only, row.profile, device)?;
        Ok(Service { incoming, ..service })
    }
}

/// Returns the hash of the name of `row` and of the place to which it delivers. An IP packet states that itself.
fn compute_row_id(row: &Row) -> Option<ServiceId> {
    let format_lan = |group: &dyn Display, interface: &Option<String>| {
        format!("{group} {}", interface.as_deref().unwrap_or_default())
    };
    let target = match &row.transport {
        Transport::Tcp { connect, .. } | Transport::Udp { connect, .. } => connect.to_string(),
        Transport::Goose(row) => format_lan(&MacAddr6::from(row.group), &row.destination_interface),
        Transport::Multicast(row) => format_lan(&row.group, &row.destination_interface),
        Transport::Ip { .. } => return None,
    };
    Some(hash_text(&format!("{} {target}", row.name)))
}

/// Gives each service of one flow its row's identifier, unless another has that too. Returns their indices.
fn assign_row_ids(members: &mut [(&Row, Service)]) -> HashMap<ServiceId, usize> {
    let row_ids = Vec::from_iter(members.iter().map(|(row, _)| compute_row_id(row)));
    let mut counts = HashMap::<_, u32>::new();
    for id in members.iter().map(|(_, service)| service.id).chain(row_ids.iter().flatten().copied())
    {
        *counts.entry(id).or_default() += 1;
    }
    let assign_id = |(index, ((_, service), id)): (_, (&mut (_, Service), Option<ServiceId>))| {
        service.row_id = id.filter(|id| counts[id] == 1);
        Some((service.row_id?, index))
    };
    members.iter_mut().zip(row_ids).enumerate().filter_map(assign_id).collect()
}

/// Returns the MAC or IP group from which a row's `service` takes messages.
fn get_group_key(service: &Service) -> Option<(Option<[u8; 6]>, Option<SocketAddr>)> {
    match &service.device {
        Device::Goose { filter, .. } => Some((Some(*filter.groups.first()?), None)),
        Device::Multicast(group) if service.flow.is_some() => Some((None, Some(group.address))),
        _ => None,
    }
}

/// Returns a key that is lower for a row's `service` that selects more, or has more peers.
fn rank_selection(service: &Service) -> (usize, Reverse<usize>) {
    let condition_count = match &service.device {
        Device::Goose { filter, .. } => {
            filter.app_id.iter().len() + filter.control_block.iter().len()
        }
        Device::Multicast(group) => group.publisher.iter().len(),
        _ => 0,
    };
    (condition_count, Reverse(service.peers.len()))
}

/// A row without `protection` takes whatever its circuit has.
fn convert_contract(contract: ServiceContract, peers: &[String]) -> FlowOptions {
    FlowOptions {
        destinations: peers.to_vec(),
        class: contract.class,
        deadline: Duration::from_millis(contract.deadline_ms.into()),
        max_message_bytes: contract.max_message_bytes,
        burst_messages: contract.burst_messages,
        peak_messages_per_second: contract.peak_messages_per_second.into(),
        protection: contract.protection.unwrap_or(Protection::None),
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{GooseSelection, Profile, Protocol, TokenBucket};

    use super::*;
    use crate::booking::Booking;
    use crate::flow::compute_interval_ns;
    use crate::message::{HEADER_BYTES, Message};

    const GROUP: [u8; 6] = [1, 0x0c, 0xcd, 1, 0, 1];

    fn read_config(endpoint: &str, tables: &str) -> GatewayConfig {
        let file = tempfile::NamedTempFile::new().unwrap();
        let header = format!(
            "format_version = 1\nendpoint = '{endpoint}'\nrelays = ['a']\ninterface = 'lan0'"
        );
        std::fs::write(&file, format!("{header}\n{tables}")).unwrap();
        GatewayConfig::read(file.path()).unwrap()
    }

    fn build_row(name: &str, transport: Transport) -> Row {
        Row {
            name: name.into(),
            source: "west".into(),
            destinations: vec!["east".into()],
            flow: "flow".into(),
            profile: Profile::Goose,
            contract: Profile::Goose.to_contract(Protocol::Goose),
            transport,
        }
    }

    fn build_goose_row(name: &str, app_id: Option<u16>, interface: Option<&str>) -> Row {
        let selection = GooseSelection {
            group: GROUP,
            app_id,
            control_block: None,
            max_time_ms: None,
            source_interface: interface.map(Into::into),
            destination_interface: interface.map(Into::into),
        };
        build_row(name, Transport::Goose(selection))
    }

    fn create_group(endpoint: &str, rows: &[Row]) -> ServiceGroup {
        read_config(endpoint, "").list_groups_with(rows, |_, cause| panic!("{cause}")).remove(0)
    }

    #[test]
    fn frame_reaches_the_lan_of_its_row_or_none() {
        let rows = [("a", "lan0"), ("b", "lan1")]
            .map(|(name, lan)| build_goose_row(name, None, Some(lan)));
        let (source, destination) = (create_group("west", &rows), create_group("east", &rows));
        let frame =
            flatwire_client::Bytes::from([&GROUP[..], &[2; 6], &[0x88, 0xb8, 0, 1]].concat());
        for service in &source.services {
            let message = Message::RowFrame(service.row_id.unwrap(), frame.slice(HEADER_BYTES..));
            assert_eq!(message.clone().encode().len(), frame.len());
            assert_eq!(source.restore_frame(&message.clone().encode()).as_ref(), Some(&frame));
            assert_eq!(destination.select_service(message).unwrap(), (service.id, frame.clone()));
        }
        assert!(destination.select_service(Message::Frame(frame.clone())).is_err());
        let result = create_group("east", &rows[1..]).select_service(Message::Frame(frame));
        assert_eq!(result.unwrap().0, hash_text("b"));
    }

    #[test]
    fn rows_that_do_not_fit_take_no_token_of_those_that_do() {
        let rows = [1, 2, 3].map(|id| build_goose_row(&format!("row-{id}"), Some(id), None));
        let (group, mut booking) = (create_group("west", &rows), Booking::default());
        let circuit = create_group("west", &rows[..2]).flow.unwrap();
        let contract = (circuit.burst_messages, compute_interval_ns(&circuit));
        let own = group.services[0].flow.as_ref().unwrap();
        let mut policers = [TokenBucket::new(own.burst_messages, compute_interval_ns(own), 0); 2];
        let (mut flow, mut counts) = (TokenBucket::new(contract.0, contract.1, 0), [0; 3]);
        // The third row floods. The others send their whole contracts in every second half of a second.
        for time_ns in (0..10_000_000_000).step_by(100_000) {
            for index in [2].into_iter().chain([0, 1].repeat(own.burst_messages as usize)) {
                let is_busy = time_ns % 1_000_000_000 >= 500_000_000;
                if index < 2 && !(is_busy && policers[index].try_take_token(time_ns)) {
                    continue;
                }
                let is_sent =
                    booking.has_token(time_ns, &group, contract, group.services[index].id)
                        && flow.try_take_token(time_ns);
                assert!(is_sent || index == 2, "row {index} has no token at {time_ns} ns");
                if is_sent {
                    booking.record_message(time_ns);
                    counts[index] += 1;
                }
            }
        }
        assert!(counts[2] > counts[0] && counts[0] > 800, "{counts:?}");
    }

    #[test]
    fn message_of_a_renamed_row_reaches_no_other_device() {
        let build_rows = |names: [&str; 2]| {
            [0, 1].map(|index| {
                let address = ([192, 0, 2, 1], 1 + index as u16).into();
                build_row(names[index], Transport::Tcp { listen: address, connect: address })
            })
        };
        let source = create_group("west", &build_rows(["a", "b"]));
        let select_service = |names, id| {
            let destination = create_group("east", &build_rows(names));
            let (id, _) = destination.select_service(Message::Segment(id, "".into())).unwrap();
            destination.services.iter().position(|service| service.id == id)
        };
        let Service { id, row_id, .. } = *source.services[0];
        assert_eq!(select_service(["a", "b"], row_id.unwrap()), Some(0));
        assert_eq!(select_service(["a", "b"], id), Some(0));
        assert_eq!(select_service(["b", "a"], row_id.unwrap()), None);
    }

    #[test]
    fn row_whose_frames_another_service_carries_does_not_run() {
        let table = "[[goose]]\nname = 'file'\npeers = ['east']\ninterface = 'lan1'\ngroups = ['01:0c:cd:01:00:01']";
        let rows = [
            build_goose_row("narrow", Some(1), Some("lan0")),
            build_goose_row("wide", None, None),
            build_goose_row("copy-of-file", Some(1), Some("lan1")),
            build_goose_row("other-lan", None, Some("lan2")),
        ];
        let reported = std::cell::RefCell::new(Vec::new());
        let groups = read_config("west", table)
            .list_groups_with(&rows, |row, _| reported.borrow_mut().push(row.name.clone()));
        let services = groups.iter().flat_map(|group| &group.services);
        let names = Vec::from_iter(services.map(|service| &service.name));
        assert_eq!(names, ["file", "wide", "other-lan"]);
        assert_eq!(reported.into_inner(), ["narrow", "copy-of-file"]);
    }
}
