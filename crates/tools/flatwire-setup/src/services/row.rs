//! One row of `services.csv`.

use std::net::SocketAddr;
use std::str::FromStr;

use flatwire_gateway::hash_text;
use flatwire_inventory::FileError;
use flatwire_inventory::table::{Row, normalize_keyword};
use flatwire_model::ip_service::MulticastSelection;
use flatwire_model::{
    GooseSelection, MAX_NAME_BYTES, Network, Profile, Protocol, Service, ServiceContract, Transport,
};
use macaddr::MacAddr6;

/// The columns that only some protocols use.
const PROTOCOL_COLUMNS: [(&[&str], &[Protocol]); 4] = [
    (&["listen", "connect"], &[Protocol::Udp, Protocol::Tcp]),
    (
        &["group", "max_time_ms", "source_interface", "destination_interface"],
        &[Protocol::Goose, Protocol::Multicast],
    ),
    (&["app_id", "control_block"], &[Protocol::Goose]),
    (&["source_prefixes", "destination_prefixes"], &[Protocol::Ip]),
];
const PROFILE_NAMES: &str =
    "goose, goose_compact, iec104, dnp3, modbus, mms, c37118, management or ip";

pub(super) fn parse_service(row: &Row<'_>, network: &Network) -> Result<Service, FileError> {
    let resolve_endpoint = |name: &str| {
        row.resolve_name("endpoint", name, |name| network.find_endpoint(name))?;
        Ok(name.to_owned())
    };
    let (name, source) =
        (row.get_text("name")?.to_owned(), resolve_endpoint(row.get_text("source")?)?);
    let destinations = row.iter_items("destinations").map(resolve_endpoint);
    let mut destinations = destinations.collect::<Result<Vec<_>, FileError>>()?;
    destinations.sort();
    let profile = parse_keyword::<Profile>(row, "profile", PROFILE_NAMES)?;
    let profile = profile.ok_or_else(|| row.create_error("profile is empty"))?;
    let protocol = parse_keyword(row, "protocol", "goose, udp, tcp, multicast or ip")?;
    let has_ip_group =
        row.get_optional_text("group").is_some_and(|text| text.parse::<SocketAddr>().is_ok());
    let protocol = protocol.unwrap_or(match profile {
        Profile::Ip => Protocol::Ip,
        _ if has_ip_group => Protocol::Multicast,
        Profile::Goose | Profile::GooseCompact => Protocol::Goose,
        _ => Protocol::Tcp,
    });
    let contract = parse_contract(row, profile.to_contract(protocol), protocol)?;
    let flow = match row.get_optional_text("flow") {
        Some(flow) => flow.to_owned(),
        None => derive_flow_name(protocol, &contract, &source, &destinations),
    };
    let transport = parse_transport(row, protocol)?;
    Ok(Service { name, source, destinations, flow, profile, contract, transport })
}

/// UDP, TCP and IP services have a flow in each direction, so either gateway may be their source.
pub(super) fn derive_flow_name(
    protocol: Protocol,
    contract: &ServiceContract,
    source: &str,
    destinations: &[String],
) -> String {
    let mut endpoints =
        Vec::from_iter([source].into_iter().chain(destinations.iter().map(|name| &**name)));
    if !protocol.is_one_way() {
        endpoints.sort_unstable();
    }
    let prefix = format_flow_prefix(protocol, contract);
    match format!("{prefix}-{}", endpoints.join("+")) {
        name if name.len() <= MAX_NAME_BYTES => name,
        name => format!("{prefix}-{:08x}", hash_text(&name)),
    }
}

/// Returns the part of a derived flow name that precedes the endpoints.
pub(super) fn format_flow_prefix(protocol: Protocol, contract: &ServiceContract) -> String {
    let protection = contract.protection.map(|protection| format!("-{protection}"));
    format!("{}-{protocol}{}", contract.class, protection.unwrap_or_default())
}

/// Parses the field of `column`, in any letter case and spacing, as one of `expected`.
fn parse_keyword<T: FromStr>(
    row: &Row<'_>,
    column: &str,
    expected: &str,
) -> Result<Option<T>, FileError> {
    let parse_text = |text: &str| {
        let keyword = normalize_keyword(text);
        (keyword.parse().or_else(|_| keyword.replace('_', "").parse()))
            .map_err(|_| row.create_error(format!("{column} {text:?} is not {expected}")))
    };
    row.get_optional_text(column).map(parse_text).transpose()
}

fn parse_count(row: &Row<'_>, column: &str) -> Result<Option<u32>, FileError> {
    let count = row.get_optional_text(column).map(|_| row.get_integer(column, 1..=1_000_000));
    Ok(count.transpose()?.map(|count| count as u32))
}

fn parse_contract(
    row: &Row<'_>,
    default: ServiceContract,
    protocol: Protocol,
) -> Result<ServiceContract, FileError> {
    let peak_rate = parse_count(row, "peak_messages_per_second")?;
    let peak_rate = peak_rate.unwrap_or(default.peak_messages_per_second);
    let reserved_rate = match (parse_count(row, "reserved_messages_per_second")?, protocol) {
        (Some(rate), Protocol::Tcp) => rate,
        (None, Protocol::Tcp) => default.reserved_messages_per_second.min(peak_rate),
        (None, _) => peak_rate,
        (Some(_), _) => {
            return Err(row.create_error(format!(
                "reserved_messages_per_second must be empty, since protocol {protocol} reserves its peak rate"
            )));
        }
    };
    let class = parse_keyword(row, "class", "trip, alarm, control, telemetry or other")?;
    Ok(ServiceContract {
        class: class.unwrap_or(default.class),
        deadline_ms: parse_count(row, "deadline_ms")?.unwrap_or(default.deadline_ms),
        max_message_bytes: parse_count(row, "max_message_bytes")?
            .unwrap_or(default.max_message_bytes),
        burst_messages: parse_count(row, "burst_messages")?.unwrap_or(default.burst_messages),
        peak_messages_per_second: peak_rate,
        reserved_messages_per_second: reserved_rate,
        protection: parse_keyword(row, "protection", "full, relay or none")?,
    })
}

fn parse_transport(row: &Row<'_>, protocol: Protocol) -> Result<Transport, FileError> {
    let unused_columns =
        PROTOCOL_COLUMNS.iter().filter(|(_, protocols)| !protocols.contains(&protocol));
    let mut unused_columns = unused_columns.flat_map(|(columns, _)| *columns);
    if let Some(column) = unused_columns.find(|column| row.get_optional_text(column).is_some()) {
        return Err(row.create_error(format!("{column} must be empty for protocol {protocol}")));
    }
    // Only a multicast row is filtered by its publisher. Any other may name its device there.
    let is_address =
        |text: &str| text.parse::<std::net::IpAddr>().is_ok() || text.parse::<MacAddr6>().is_ok();
    if protocol != Protocol::Multicast
        && row.get_columns().iter().any(|column| column == "publisher")
        && row.get_optional_text("publisher").is_some_and(is_address)
    {
        return Err(row.create_error(format!(
            "publisher must be empty for protocol {protocol}, which no address filters"
        )));
    }
    let parse_address = |column| {
        parse_value(
            row,
            column,
            row.get_text(column)?,
            "an IP address and a port, such as 192.0.2.1:2404",
        )
    };
    let parse_prefixes = |column| {
        let items = row.iter_items(column).flat_map(|item| item.split([',', ' ']));
        let items = items.filter(|item| !item.is_empty());
        items
            .map(|text| parse_value(row, column, text, "a prefix such as 192.0.2.0/24"))
            .collect::<Result<_, _>>()
    };
    Ok(match protocol {
        Protocol::Goose => Transport::Goose(parse_selection(row)?),
        Protocol::Udp => {
            Transport::Udp { listen: parse_address("listen")?, connect: parse_address("connect")? }
        }
        Protocol::Tcp => {
            Transport::Tcp { listen: parse_address("listen")?, connect: parse_address("connect")? }
        }
        Protocol::Multicast => Transport::Multicast(parse_multicast(row)?),
        Protocol::Ip => Transport::Ip {
            source_prefixes: parse_prefixes("source_prefixes")?,
            destination_prefixes: parse_prefixes("destination_prefixes")?,
        },
    })
}

fn parse_value<T: FromStr>(
    row: &Row<'_>,
    column: &str,
    text: &str,
    expected: &str,
) -> Result<T, FileError> {
    text.parse().map_err(|_| row.create_error(format!("{column} {text:?} is not {expected}")))
}

fn parse_multicast(row: &Row<'_>) -> Result<MulticastSelection, FileError> {
    let get_text = |column| row.get_optional_text(column).map(str::to_owned);
    let parse_publisher = |text| parse_value(row, "publisher", text, "an IP address");
    let expected = "a multicast address and a port, such as 239.1.1.1:102";
    Ok(MulticastSelection {
        group: parse_value(row, "group", row.get_text("group")?, expected)?,
        publisher: row.get_optional_text("publisher").map(parse_publisher).transpose()?,
        max_time_ms: parse_count(row, "max_time_ms")?,
        source_interface: get_text("source_interface"),
        destination_interface: get_text("destination_interface"),
    })
}

fn parse_selection(row: &Row<'_>) -> Result<GooseSelection, FileError> {
    let text = row.get_text("group")?;
    let group = text.parse::<MacAddr6>().map_err(|_| {
        row.create_error(format!("group {text:?} is not a MAC address such as 01:0c:cd:01:00:01"))
    })?;
    // SCL files state an APPID in hexadecimal without a prefix, and other tools in decimal.
    let parse_app_id = |text: &str| {
        let lowercase_text = text.to_lowercase();
        let app_id = lowercase_text
            .strip_prefix("0x")
            .and_then(|digits| u16::from_str_radix(digits, 16).ok());
        app_id.ok_or_else(|| {
            row.create_error(format!(
                "app_id {text:?} is not 0x0000 to 0xffff; the prefix 0x is required"
            ))
        })
    };
    let get_text = |column| row.get_optional_text(column).map(str::to_owned);
    Ok(GooseSelection {
        group: group.into_array(),
        app_id: row.get_optional_text("app_id").map(parse_app_id).transpose()?,
        control_block: get_text("control_block"),
        max_time_ms: parse_count(row, "max_time_ms")?,
        source_interface: get_text("source_interface"),
        destination_interface: get_text("destination_interface"),
    })
}
