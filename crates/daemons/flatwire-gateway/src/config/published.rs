//! The gateway's end of the rows of `services.csv`.

use std::collections::BTreeMap;
use std::time::Duration;

use flatwire_client::{FlowOptions, Protection};
use flatwire_model::{Service as Row, ServiceContract, Transport, combine_contracts};

use super::{Device, GatewayConfig, Service, ServiceGroup};
use crate::goose::FrameFilter;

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
                let interface = if is_source {
                    &selection.source_interface
                } else {
                    &selection.destination_interface
                };
                let interface = interface.as_ref().or(self.interface.as_ref());
                let interface = interface
                    .ok_or("neither its row nor the gateway's file states an interface")?;
                Device::Goose { interface: interface.clone(), filter }
            }
        };
        let flow = convert_contract(row.contract, &peers);
        let service =
            Service::new(row.name.clone(), peers, flow, incoming.is_some(), row.profile, device)?;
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
