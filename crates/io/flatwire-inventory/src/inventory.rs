//! `sites.csv`, `relays.csv`, `links.csv` and `endpoints.csv`.

use std::ops::RangeInclusive;
use std::path::Path;

use flatwire_model::{
    AdminState, HostLimits, Link, LinkEnd, MAX_CLIENT_LATENCY_NS, MAX_DSCP, MAX_SPEED_PERCENT,
    MIN_MTU, Network, RelayId, Site, SiteId,
};

use crate::shared_risk::GroupNames;
use crate::table::{Row, normalize_keyword, read_table, write_table};
use crate::time::convert_to_ns;
use crate::{FileError, LinkAddress};

/// Largest one-way latency of a link.
pub const MAX_LATENCY_MS: f64 = 10_000.0;
const MAX_HOST_LIMIT: u64 = 1_000_000_000_000;
const MAX_COORDINATE_KM: f64 = 1e6;
const CONTROL_CENTER_KIND: &str = "control_center";

/// The equipment of a grid.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Inventory {
    /// Has default schedules, no addresses and no keys. Identifiers follow the row order. Each
    /// control center has a planner with the site's name, attached to the site's first relay.
    pub network: Network,
    /// The cell loss probability of each link, indexed by `LinkId`.
    pub loss_rates: Vec<f64>,
}

impl Inventory {
    /// Reads the four inventory tables in `directory`.
    pub fn read(directory: &Path) -> Result<Self, FileError> {
        let mut network = Network::default();
        read_table(&directory.join("sites.csv"), &["name", "kind"], |row| {
            add_site(&mut network, row)
        })?;
        let relays_path = directory.join("relays.csv");
        read_table(&relays_path, &["name", "site"], |row| add_relay(&mut network, row))?;
        add_planners(&mut network).map_err(|cause| FileError::new(&relays_path, cause))?;
        let link_columns = ["a", "b", "latency_ms", "capacity_bps"];
        let mut groups = GroupNames::default();
        let rows = read_table(&directory.join("links.csv"), &link_columns, |row| {
            add_link(&mut network, &mut groups, row)?;
            let loss_rate = row.get_optional_number("loss_rate", 0.0..=1.0)?.unwrap_or(0.0);
            Ok((loss_rate, ["a", "b"].map(|side| read_link_end(row, side))))
        })?;
        let (loss_rates, ends): (_, Vec<_>) = rows.into_iter().unzip();
        network.add_port_groups(ends.as_flattened());
        read_table(&directory.join("endpoints.csv"), &["name", "home_relays"], |row| {
            let home_relays =
                row.iter_items("home_relays").map(|name| resolve_relay(&network, row, name));
            let home_relays = home_relays.collect::<Result<Vec<_>, _>>()?;
            network
                .add_endpoint(row.get_text("name")?, &home_relays)
                .map_err(|error| row.create_error(error))
        })?;
        Ok(Self { network, loss_rates })
    }
}

/// Returns the relay that `column` of `row` names.
pub fn resolve_relay(network: &Network, row: &Row<'_>, name: &str) -> Result<RelayId, FileError> {
    row.resolve_name("relay", name, |name| network.find_relay(name))
}

fn add_site(network: &mut Network, row: &Row<'_>) -> Result<SiteId, FileError> {
    // Any two fields would read as a site. A relay at a skipped site is an error in `relays.csv`.
    if row.is_above_header() {
        return Err(row.create_error("the row is a title"));
    }
    let get_coordinate =
        |column| row.get_optional_number(column, -MAX_COORDINATE_KM..=MAX_COORDINATE_KM);
    let site = Site {
        name: row.get_text("name")?.to_owned(),
        is_control_center: [CONTROL_CENTER_KIND, "control_centre"]
            .contains(&&*normalize_keyword(row.get_text("kind")?)),
        x_km: get_coordinate("x_km")?.unwrap_or(0.0),
        y_km: get_coordinate("y_km")?.unwrap_or(0.0),
    };
    network.add_site(site).map_err(|error| row.create_error(error))
}

fn add_relay(network: &mut Network, row: &Row<'_>) -> Result<(), FileError> {
    let site = row.resolve_name("site", row.get_text("site")?, |name| network.find_site(name))?;
    let relay =
        network.add_relay(row.get_text("name")?, site).map_err(|error| row.create_error(error))?;
    let relay = &mut network.relays[relay.to_index()];
    relay.state = read_state(row)?;
    relay.transit = row.get_optional_boolean("transit")?.unwrap_or(true);
    if row.get_optional_text("speed_percent").is_some() {
        relay.speed_percent =
            row.get_integer("speed_percent", 1..=MAX_SPEED_PERCENT.into())? as u16;
    }
    relay.limits = read_host_limits(row)?;
    let latency_range_ms = 0.0..=MAX_CLIENT_LATENCY_NS as f64 / 1e6;
    let latency_ms = row.get_optional_number("min_client_latency_ms", latency_range_ms)?;
    relay.min_client_latency_ns = convert_to_ns(latency_ms.unwrap_or(0.0) / 1e3);
    Ok(())
}

/// Reads the optional `state` column. An element is removed by deleting its row.
fn read_state(row: &Row<'_>) -> Result<AdminState, FileError> {
    match row.get_optional_text("state").map(str::to_lowercase).as_deref() {
        None | Some("active") => Ok(AdminState::Active),
        Some("draining") => Ok(AdminState::Draining),
        Some(state) => {
            Err(row.create_error(format!("state {state:?} is neither active nor draining")))
        }
    }
}

/// Attaches a planner to the first relay of each control center.
pub fn add_planners(network: &mut Network) -> Result<(), String> {
    for (site_index, site) in
        network.sites.clone().iter().enumerate().filter(|(_, site)| site.is_control_center)
    {
        let relay_index = network
            .relays
            .iter()
            .position(|relay| relay.site.to_index() == site_index)
            .ok_or_else(|| format!("control center {:?} has no relay", site.name))?;
        network
            .add_planner(&site.name, RelayId::from_index(relay_index))
            .map_err(|error| error.to_string())?;
    }
    Ok(())
}

fn add_link(
    network: &mut Network,
    groups: &mut GroupNames,
    row: &Row<'_>,
) -> Result<(), FileError> {
    let get_relay = |column| resolve_relay(network, row, row.get_text(column)?);
    let latency_ms = row.get_number("latency_ms", 0.0..=MAX_LATENCY_MS)?;
    let mut link = Link::new(
        [get_relay("a")?, get_relay("b")?],
        convert_to_ns(latency_ms / 1e3),
        row.get_integer("capacity_bps", 64_000..=1_000_000_000_000)?,
    );
    let min_latency_ms = row.get_optional_number("min_latency_ms", 0.0..=latency_ms)?;
    let min_latency_ms = min_latency_ms.unwrap_or(latency_ms);
    link.min_latency_ns = convert_to_ns(min_latency_ms / 1e3);
    link.floor_latency_ns = row
        .get_optional_number("floor_latency_ms", min_latency_ms..=latency_ms)?
        .map(|floor_latency_ms| convert_to_ns(floor_latency_ms / 1e3));
    link.mtu =
        read_limit(row, "mtu", "mtu", MIN_MTU.into()..=u16::MAX.into())?.map(|mtu| mtu as u16);
    link.dscp = read_limit(row, "dscp", "dscp", 0..=MAX_DSCP.into())?.unwrap_or(0) as u8;
    link.pre_shared_key = read_pre_shared_key(row)?;
    link.state = read_state(row)?;
    link.shared_risk_groups = groups.read_field(row)?;
    network.add_link(link).map(drop).map_err(|error| row.create_error(error))
}

/// Other columns are ignored, so the header must not have one with a keyword in place of `column`: a
/// misnamed limit or key would be none.
fn check_column_name(row: &Row<'_>, column: &str, keywords: &[&str]) -> Result<(), FileError> {
    let header = row.to_header();
    let columns = header.get_columns();
    if !columns.iter().any(|name| name == column)
        && let Some(similar) =
            columns.iter().find(|name| keywords.iter().any(|keyword| name.contains(keyword)))
    {
        return Err(header.create_similar_column_error(column, similar));
    }
    Ok(())
}

/// Reads an optional integer. See [`check_column_name`] for `keyword`.
fn read_limit(
    row: &Row<'_>,
    column: &str,
    keyword: &str,
    range: RangeInclusive<u64>,
) -> Result<Option<u64>, FileError> {
    check_column_name(row, column, &[keyword])?;
    row.get_optional_text(column).map(|_| row.get_integer(column, range)).transpose()
}

fn read_pre_shared_key(row: &Row<'_>) -> Result<Option<flatwire_model::PreSharedKeyId>, FileError> {
    let column = "pre_shared_key";
    check_column_name(row, column, &["psk", "shared_key"])?;
    let id = row.get_optional_text(column).map(str::parse).transpose();
    id.map_err(|cause| row.create_error(format!("{column}: {cause}")))
}

fn read_host_limits(row: &Row<'_>) -> Result<HostLimits, FileError> {
    let [slots_in, slots_out, bytes_in, bytes_out] = HostLimits::NAMES.map(|column| {
        read_limit(row, column, column.trim_end_matches("_per_second"), 1..=MAX_HOST_LIMIT)
    });
    Ok(HostLimits {
        slots_in_per_second: slots_in?,
        slots_out_per_second: slots_out?,
        bytes_in_per_second: bytes_in?,
        bytes_out_per_second: bytes_out?,
    })
}

/// Only a deployment requires these columns, and validates them.
fn read_link_end(row: &Row<'_>, side: &str) -> LinkEnd {
    let address =
        row.get_optional_text(&format!("{side}_address")).and_then(|text| text.parse().ok());
    LinkEnd {
        interface: row.get_optional_text(&format!("{side}_interface")).map(str::to_owned),
        address: address.map(|LinkAddress(address)| address.ip()),
    }
}

/// Writes the tables that [`Inventory::read`] reads.
pub fn write_inventory(
    directory: &Path,
    network: &Network,
    loss_rates: &[f64],
) -> Result<(), FileError> {
    let get_name = |relay: &RelayId| network.get_relay(*relay).name.as_str();
    let sites = network.sites.iter().map(|site| {
        let kind = if site.is_control_center { CONTROL_CENTER_KIND } else { "substation" };
        (&site.name, kind, site.x_km, site.y_km)
    });
    write_table(&directory.join("sites.csv"), &["name", "kind", "x_km", "y_km"], sites)?;
    let relays = network.relays.iter().map(|relay| {
        (
            &relay.name,
            &network.sites[relay.site.to_index()].name,
            relay.transit,
            relay.speed_percent,
            relay.min_client_latency_ns as f64 / 1e6,
            relay.limits.to_array(),
        )
    });
    let relay_columns = ["name", "site", "transit", "speed_percent", "min_client_latency_ms"];
    let relay_columns = [&relay_columns[..], &HostLimits::NAMES].concat();
    write_table(&directory.join("relays.csv"), &relay_columns, relays)?;
    let links = network.links.iter().enumerate().map(|(index, link)| {
        let [a, b] = link.relays.each_ref().map(get_name);
        let loss_rate = loss_rates.get(index).unwrap_or(&0.0);
        (
            a,
            b,
            link.latency_ns as f64 / 1e6,
            link.capacity_bps,
            link.shared_risk_groups.join(";"),
            loss_rate,
            link.min_latency_ns as f64 / 1e6,
            link.floor_latency_ns.map(|floor_latency_ns| floor_latency_ns as f64 / 1e6),
            link.mtu,
            link.dscp,
        )
    });
    let link_columns = [
        "a",
        "b",
        "latency_ms",
        "capacity_bps",
        "shared_risk_group",
        "loss_rate",
        "min_latency_ms",
        "floor_latency_ms",
        "mtu",
        "dscp",
    ];
    write_table(&directory.join("links.csv"), &link_columns, links)?;
    let endpoints = network.endpoints.iter().map(|endpoint| {
        (&endpoint.name, endpoint.home_relays.iter().map(get_name).collect::<Vec<_>>().join(";"))
    });
    write_table(&directory.join("endpoints.csv"), &["name", "home_relays"], endpoints)
}
