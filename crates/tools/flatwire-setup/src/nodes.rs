//! The keys and API addresses in `relays.csv`, and `planners.csv`.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::Path;

use flatwire_inventory::FileError;
use flatwire_inventory::table::{Row, read_table};
use flatwire_model::{AdminState, Network, Planner, PublicKey, RelayId, validate_name};

use crate::inventory::parse_optional_field;

/// The content of a row of `relays.csv` beyond the network description.
pub(crate) struct RelaySettings {
    pub tls_address: Option<SocketAddr>,
    pub has_explicit_state: bool,
}

/// Reads each relay's key into `network`. The result is indexed by `RelayId`.
pub(crate) fn read_relay_settings(
    path: &Path,
    network: &mut Network,
) -> Result<Vec<RelaySettings>, FileError> {
    let mut used_keys = HashSet::new();
    read_table(path, &["name", "site", "public_key"], |row| {
        let relay = resolve_relay(row, "name", network)?;
        network.relays[relay.to_index()].public_key = read_unique_key(row, &mut used_keys)?;
        let address: Option<SocketAddr> = parse_optional_field(row, "tls_address")?;
        if address.is_some_and(|address| address.ip().is_unspecified()) {
            return Err(row.create_error(
                "tls_address must be on the site LAN; a wildcard also listens on the links",
            ));
        }
        Ok(RelaySettings {
            tls_address: address,
            has_explicit_state: row.get_optional_text("state").is_some(),
        })
    })
}

/// Reads the planners, of which each relay's host runs at most one.
pub(crate) fn read_planners(path: &Path, network: &Network) -> Result<Vec<Planner>, FileError> {
    let mut used_keys = network.relays.iter().map(|relay| relay.public_key).collect();
    let (mut names, mut relays) = (HashSet::new(), HashSet::new());
    let planners = read_table(path, &["name", "relay", "public_key"], |row| {
        let (name, relay) =
            (row.get_text("name")?.to_owned(), resolve_relay(row, "relay", network)?);
        validate_name("planner", &name).map_err(|error| row.create_error(error))?;
        if !names.insert(name.clone()) || !relays.insert(relay) {
            return Err(row.create_error("an earlier planner has the same name or relay"));
        }
        Ok(Planner {
            name,
            relay,
            public_key: read_unique_key(row, &mut used_keys)?,
            state: AdminState::Active,
        })
    })?;
    if planners.is_empty() {
        return Err(FileError::new(path, "at least one planner is required"));
    }
    Ok(planners)
}

/// Looks up the relay that `column` names.
pub(crate) fn resolve_relay(
    row: &Row<'_>,
    column: &str,
    network: &Network,
) -> Result<RelayId, FileError> {
    row.resolve_name("relay", row.get_text(column)?, |name| network.find_relay(name))
}

fn read_unique_key(
    row: &Row<'_>,
    used_keys: &mut HashSet<PublicKey>,
) -> Result<PublicKey, FileError> {
    let key = row.get_text("public_key")?.parse().ok().filter(|key| *key != PublicKey::default());
    let key = key.ok_or_else(|| {
        row.create_error(
            "public_key must be the 64 hexadecimal digits that `flatwire key generate` prints",
        )
    })?;
    if !used_keys.insert(key) {
        return Err(row.create_error("another relay or planner has the same public_key"));
    }
    Ok(key)
}
