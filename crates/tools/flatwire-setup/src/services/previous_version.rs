//! The rows that a network below cluster version 4 cannot carry safely. There a frame names no row, and any other
//! message has only its row's name.

use std::collections::{BTreeMap, HashMap};

use flatwire_model::{GooseSelection, Service, Transport};

use super::conflicts::may_share_control_block;

/// Fails if a message of `services`, or of their `previous` version, could reach the wrong LAN or device.
pub(super) fn check_rows(services: &[Service], previous: &[Service]) -> Result<(), String> {
    check_unnamed_frames(services)?;
    let previous =
        HashMap::<_, _>::from_iter(previous.iter().map(|row| ((&row.name, &row.flow), row)));
    let is_reused = |row: &&Service| {
        previous
            .get(&(&row.name, &row.flow))
            .is_some_and(|old| changes_both_ends(&old.transport, &row.transport))
    };
    services.iter().find(is_reused).map_or(Ok(()), |row| {
        Err(format!(
            "service {:?} changes at both gateways, which needs cluster version 4; give it a new name",
            row.name
        ))
    })
}

/// The gateways apply a version at different times, so they then join an end of `old` to one of `new`.
fn changes_both_ends(old: &Transport, new: &Transport) -> bool {
    match (old, new) {
        (
            Transport::Tcp { listen, connect },
            Transport::Tcp { listen: source, connect: target },
        )
        | (
            Transport::Udp { listen, connect },
            Transport::Udp { listen: source, connect: target },
        ) => listen != source && connect != target,
        (Transport::Multicast(old), Transport::Multicast(new)) => {
            old.group != new.group
                || (old.publisher, &old.source_interface) != (new.publisher, &new.source_interface)
                    && old.destination_interface != new.destination_interface
        }
        _ => false,
    }
}

/// Fails if a frame of one flow can be for either of two LANs.
fn check_unnamed_frames(services: &[Service]) -> Result<(), String> {
    let mut groups = HashMap::<_, BTreeMap<_, Vec<(&Service, &GooseSelection)>>>::new();
    for service in services {
        let Transport::Goose(selection) = &service.transport else { continue };
        let lans = groups.entry((&service.flow, selection.group)).or_default();
        let other_lans = lans.iter().filter(|(lan, _)| **lan != &selection.destination_interface);
        if let Some((other, _)) = other_lans.flat_map(|(_, rows)| rows).find(|(_, other)| {
            other.app_id.zip(selection.app_id).is_none_or(|(first, second)| first == second)
                && may_share_control_block(selection, other)
        }) {
            return Err(format!(
                "services {:?} and {:?} carry equal frames to different LANs, which needs cluster version 4; give one a flow of its own in column flow",
                other.name, service.name
            ));
        }
        lans.entry(&selection.destination_interface).or_default().push((service, selection));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use flatwire_model::Profile;

    use super::*;

    fn build_row(name: &str, flow: &str, transport: Transport) -> Service {
        Service {
            name: name.into(),
            source: "west".into(),
            destinations: vec!["east".into()],
            flow: flow.into(),
            profile: Profile::Goose,
            contract: Profile::Goose.to_contract(transport.get_protocol()),
            transport,
        }
    }

    #[test]
    fn equal_frames_for_two_lans_need_two_flows() {
        let build_goose_row = |lan: &str, flow, app_id| {
            let selection = GooseSelection {
                group: [1; 6],
                app_id,
                control_block: None,
                max_time_ms: None,
                source_interface: Some(lan.into()),
                destination_interface: Some(lan.into()),
            };
            build_row(lan, flow, Transport::Goose(selection))
        };
        for (flow, app_id, is_valid) in
            [("a", None, false), ("b", None, true), ("a", Some(2), true)]
        {
            let rows =
                [build_goose_row("lan0", "a", Some(1)), build_goose_row("lan1", flow, app_id)];
            assert_eq!(check_rows(&rows, &[]).is_ok(), is_valid, "{flow} {app_id:?}");
        }
    }

    #[test]
    fn name_cannot_move_to_another_pair_of_addresses() {
        let build_rows = |name, ports: [u16; 2]| {
            let [listen, connect] = ports.map(|port| ([192, 0, 2, 1], port).into());
            [build_row(name, "flow", Transport::Tcp { listen, connect })]
        };
        for (name, ports, is_valid) in
            [("a", [2, 2], false), ("a", [1, 2], true), ("b", [2, 2], true)]
        {
            let result = check_rows(&build_rows(name, ports), &build_rows("a", [1, 1]));
            assert_eq!(result.is_ok(), is_valid, "{name} {ports:?}");
        }
    }
}
