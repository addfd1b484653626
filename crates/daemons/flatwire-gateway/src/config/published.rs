//! The gateway's end of the rows of `services.csv`.

use std::collections::BTreeMap;
use std::time::Duration;

use flatwire_client::{FlowOptions, Protection};
use flatwire_model::{Service as Row, ServiceContract, Transport, combine_contracts};

use super::{Device, GatewayConfig, Service, ServiceGroup};
use crate::goose::FrameFilter;
use crate::ip::Subnets;
use crate::udp::MulticastGroup;

impl GatewayConfig {
    /// Returns the groups of the file and of `rows`. `report_row` gets each row that cannot run, and the cause.
    pub(crate) fn list_groups_with(
        &self,
        rows: &[Row],
        report_row: impl Fn(&Row, String),
    ) -> Vec<ServiceGroup> {
        let mut flows = BTreeMap::<&str, Vec<(&Row, Service)>>::new();
        let mut groups = self.list_groups();
        let file_names = std::collections::HashSet::<_>::from_iter(
            self.services.iter().map(|service| &service.name),
        );
        for row in rows {
            match self.convert_row(row) {
                Ok(_) if file_names.contains(&row.name) || file_names.contains(&row.flow) => {
                    report_row(
                        row,
                        "a service of the gateway's file has its name, or that of its flow".into(),
                    )
                }
                Ok(service) => flows.entry(&row.flow).or_default().push((row, service)),
                Err(cause) => report_row(row, cause),
            }
        }
        groups.extend(flows.into_iter().map(|(name, members)| {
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
