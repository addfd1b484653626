//! Refuses an inventory that lacks a table or column from which the previous version has its values.
//!
//! Only an edit of a row changes a value. Each type is destructured in full, so a new field does not
//! compile until it has its column here, or is exempt for a stated reason.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::Context;
use flatwire_inventory::table::check_columns;
use flatwire_model::ip_service::MulticastSelection;
use flatwire_model::{
    AdminState, GooseSelection, HostLimits, Link, Network, Principal, Relay, Service,
    ServiceContract, Transport,
};

use crate::services::{count_service_circuits, has_derived_flow};

/// An optional column, and whether an element has a value from it that the next version lacks.
type ColumnChange = (&'static str, bool);

/// Fails if an optional table or column is absent although `previous` has elements from it.
pub(crate) fn check_optional_tables(directory: &Path, previous: &Network) -> anyhow::Result<()> {
    let circuit_count = previous.circuits.get_entries().len() - count_service_circuits(previous);
    let account_count = previous.unix_accounts.as_ref().map_or(0, Vec::len);
    let uses = [
        ("flows.csv", "standing", "circuits", circuit_count),
        ("services.csv", "source", "services", previous.services.len()),
        ("users.csv", "certificate_file", "certificates", previous.policy.credentials.len()),
        ("users.csv", "relays", "Unix accounts", account_count),
    ];
    for (file, column, kind, count) in uses.into_iter().filter(|(.., count)| *count > 0) {
        check_columns(&directory.join(file), &["name", column]).with_context(|| {
            format!("the previous version has {count} {kind}, which require {file} with column {column}; to remove them, delete only their rows")
        })?;
    }
    Ok(())
}

/// Fails if an element of `previous` has another value in `next` only because its column is absent.
pub(crate) fn check_optional_columns(
    directory: &Path,
    previous: &Network,
    next: &Network,
) -> anyhow::Result<()> {
    let mut first_rows = BTreeMap::new();
    let mut add_row = |file, name: &str, changes: Vec<ColumnChange>| {
        for (column, _) in changes.into_iter().filter(|(_, is_changed)| *is_changed) {
            first_rows.entry((file, column)).or_insert_with(|| name.to_owned());
        }
    };
    let is_kept = |states: [AdminState; 2]| !states.contains(&AdminState::Removed);
    for (old, new) in previous.relays.iter().zip(&next.relays) {
        if is_kept([old.state, new.state]) {
            add_row("relays.csv", &old.name, compare_relays(old, new));
        }
    }
    for (old, new) in previous.links.iter().zip(&next.links) {
        if is_kept([old.state, new.state]) {
            let names = old.relays.map(|relay| &*previous.get_relay(relay).name);
            add_row("links.csv", &names.join(">"), compare_links(old, new, names));
        }
    }
    let services = HashMap::<_, _>::from_iter(next.services.iter().map(|new| (&new.name, new)));
    for old in &previous.services {
        if let Some(new) = services.get(&old.name) {
            add_row("services.csv", &old.name, compare_services(old, new));
        }
    }
    let roles = HashMap::<_, _>::from_iter(iter_principals(next).map(|new| (&new.name, new.role)));
    for Principal { name, endpoints: _, role } in iter_principals(previous) {
        add_row("users.csv", name, vec![("role", roles.get(name).is_some_and(|new| new != role))]);
    }
    for ((file, column), name) in first_rows {
        let key_column = if file == "links.csv" { "a" } else { "name" };
        check_columns(&directory.join(file), &[key_column, column]).with_context(|| {
            format!("{name:?} has a {column} in the previous version, which requires that column in {file}; to remove the value, empty only its field")
        })?;
    }
    Ok(())
}

fn iter_principals(network: &Network) -> impl Iterator<Item = &Principal> {
    let accounts = network.unix_accounts.iter().flatten().map(|account| &account.principal);
    network.policy.credentials.iter().map(|credential| &credential.principal).chain(accounts)
}

/// Compares each field of `$old` that has a column of the same name, and no default that depends on others.
macro_rules! compare_fields {
    ($new:expr, $($field:ident),*) => {
        vec![$((stringify!($field), *$field != $new.$field)),*]
    };
}

fn compare_relays(old: &Relay, new: &Relay) -> Vec<ColumnChange> {
    let Relay {
        transit,
        speed_percent,
        limits,
        min_client_latency_ns,
        // These have required columns.
        name: _,
        site: _,
        public_key: _,
        // These do not come from the row: `flatwire drain` sets a state, and the next version keeps it.
        state: _,
        ports: _,
    } = old;
    let HostLimits {
        slots_in_per_second,
        slots_out_per_second,
        bytes_in_per_second,
        bytes_out_per_second,
    } = limits;
    [
        compare_fields!(new, transit, speed_percent),
        compare_fields!(
            new.limits,
            slots_in_per_second,
            slots_out_per_second,
            bytes_in_per_second,
            bytes_out_per_second
        ),
        vec![("min_client_latency_ms", *min_client_latency_ns != new.min_client_latency_ns)],
    ]
    .concat()
}

fn compare_links(old: &Link, new: &Link, relay_names: [&str; 2]) -> Vec<ColumnChange> {
    let Link {
        floor_latency_ns,
        mtu,
        dscp,
        shared_risk_groups,
        state,
        pre_shared_key,
        // These have required columns.
        relays: _,
        addresses: _,
        latency_ns: _,
        min_latency_ns: _,
        capacity_bps: _,
        // Without `schedule.csv`, the next version keeps these.
        schedules: _,
    } = old;
    // The group of a port is derived from the addresses and interfaces.
    let is_port_group = |group: &str| {
        relay_names
            .iter()
            .any(|name| group.strip_prefix(name).is_some_and(|rest| rest.starts_with(':')))
    };
    let mut lost_groups =
        shared_risk_groups.iter().filter(|group| !new.shared_risk_groups.contains(group));
    let mut changes = compare_fields!(new, mtu, dscp, state, pre_shared_key);
    changes.push(("floor_latency_ms", *floor_latency_ns != new.floor_latency_ns));
    changes.push(("shared_risk_group", lost_groups.any(|group| !is_port_group(group))));
    changes
}

fn compare_services(old: &Service, new: &Service) -> Vec<ColumnChange> {
    // The name, the endpoints and the profile have required columns.
    let Service { flow, contract, transport, name: _, source: _, destinations: _, profile } = old;
    let ServiceContract {
        class,
        deadline_ms,
        max_message_bytes,
        burst_messages,
        peak_messages_per_second,
        reserved_messages_per_second,
        protection,
    } = contract;
    let protocol = transport.get_protocol();
    let mut default = profile.to_contract(protocol);
    default.reserved_messages_per_second = match protocol {
        flatwire_model::Protocol::Tcp => {
            default.reserved_messages_per_second.min(*peak_messages_per_second)
        }
        _ => *peak_messages_per_second,
    };
    // A value that was the profile's may follow another profile.
    let [changes, explicit_values] = [&new.contract, &default].map(|other| {
        compare_fields!(
            other,
            class,
            deadline_ms,
            max_message_bytes,
            burst_messages,
            peak_messages_per_second,
            reserved_messages_per_second,
            protection
        )
    });
    let changes = changes.into_iter().zip(explicit_values);
    let mut changes = Vec::from_iter(
        changes.map(|((column, is_changed), (_, is_explicit))| (column, is_changed && is_explicit)),
    );
    changes.push(("flow", *flow != new.flow && !has_derived_flow(old)));
    changes.extend(compare_transports(transport, &new.transport));
    changes
}

fn compare_transports(old: &Transport, new: &Transport) -> Vec<ColumnChange> {
    match (old, new) {
        (Transport::Goose(old), Transport::Goose(new)) => {
            let GooseSelection {
                group: _,
                app_id,
                control_block,
                max_time_ms,
                source_interface,
                destination_interface,
            } = old;
            compare_fields!(
                new,
                app_id,
                control_block,
                max_time_ms,
                source_interface,
                destination_interface
            )
        }
        (Transport::Multicast(old), Transport::Multicast(new)) => {
            let MulticastSelection {
                group: _,
                publisher,
                max_time_ms,
                source_interface,
                destination_interface,
            } = old;
            compare_fields!(new, publisher, max_time_ms, source_interface, destination_interface)
        }
        // The same addresses mean TCP without the column.
        (Transport::Udp { .. }, Transport::Tcp { .. }) => vec![("protocol", true)],
        // Any other protocol requires all of its columns.
        _ => Vec::new(),
    }
}
