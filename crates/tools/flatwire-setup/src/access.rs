//! `policy.csv` and `users.csv`.

use std::path::Path;

use flatwire_config::file::get_parent_directory;
use flatwire_inventory::FileError;
use flatwire_inventory::table::{Row, read_table};
use flatwire_model::{
    Credential, FlowClass, FlowRule, NamePattern, Network, Principal, UnixAccount, validate_name,
};

use crate::certificate::read_fingerprint;

/// The quota columns are required, because a misspelled one would otherwise mean "unlimited".
const RULE_COLUMNS: [&str; 7] = [
    "sources",
    "destinations",
    "classes",
    "max_flows",
    "max_message_bytes",
    "max_burst_messages",
    "max_messages_per_second",
];

/// Reads the flow rules.
pub(crate) fn read_rules(path: &Path, network: &Network) -> Result<Vec<FlowRule>, FileError> {
    read_table(path, &RULE_COLUMNS, |row| {
        let read_endpoints = |column| {
            row.get_text(column).and_then(|_| read_endpoint_patterns(row, column, network))
        };
        let read_quota = |column| {
            let quota =
                row.get_optional_text(column).map(|_| row.get_integer(column, 0..=u32::MAX.into()));
            Ok(quota.transpose()?.map(|quota| quota as u32))
        };
        Ok(FlowRule {
            sources: read_endpoints("sources")?,
            destinations: read_endpoints("destinations")?,
            classes: read_classes(row)?,
            max_flows: read_quota("max_flows")?,
            max_message_bytes: read_quota("max_message_bytes")?,
            max_burst_messages: read_quota("max_burst_messages")?,
            max_messages_per_second: read_quota("max_messages_per_second")?,
        })
    })
}

/// Stores the users in `network`. Without the file, it has no list of Unix accounts.
pub(crate) fn read_users(path: &Path, network: &mut Network) -> Result<(), FileError> {
    if !path.exists() {
        return Ok(());
    }
    let mut accounts = Vec::new();
    read_table(path, &["name", "endpoints"], |row| {
        let role = row.get_optional_text("role").unwrap_or("endpoint");
        let principal = Principal {
            name: row.get_text("name")?.to_owned(),
            endpoints: read_endpoint_patterns(row, "endpoints", network)?,
            role: role.parse().map_err(|_| {
                row.create_error(format!("role {role:?} is not endpoint, observer or operator"))
            })?,
        };
        validate_name("user", &principal.name).map_err(|error| row.create_error(error))?;
        match (row.get_optional_text("certificate_file"), row.get_optional_text("relays")) {
            (Some(file), None) => {
                add_credential(row, network, &get_parent_directory(path).join(file), principal)
            }
            (None, Some(_)) => add_unix_account(row, network, &mut accounts, principal),
            _ => Err(row.create_error(
                "give either certificate_file (TLS) or relays (a Unix account on those hosts)",
            )),
        }
    })?;
    network.unix_accounts = Some(accounts);
    Ok(())
}

fn add_credential(
    row: &Row<'_>,
    network: &mut Network,
    certificate_file: &Path,
    principal: Principal,
) -> Result<(), FileError> {
    let fingerprint =
        read_fingerprint(certificate_file).map_err(|error| row.create_error(error))?;
    let credentials = &mut network.policy.credentials;
    if credentials.iter().any(|credential| credential.fingerprint == fingerprint) {
        return Err(row.create_error("an earlier row has the same certificate"));
    }
    credentials.push(Credential { fingerprint, principal });
    Ok(())
}

fn add_unix_account(
    row: &Row<'_>,
    network: &Network,
    accounts: &mut Vec<UnixAccount>,
    principal: Principal,
) -> Result<(), FileError> {
    let mut names = network.relays.iter().map(|relay| &relay.name);
    let account = UnixAccount { relays: read_patterns(row, "relays", names.clone())?, principal };
    let earlier = Vec::from_iter(
        accounts.iter().filter(|other| other.principal.name == account.principal.name),
    );
    let is_repeated = |name: &&String| {
        account.is_on_relay(name) && earlier.iter().any(|other| other.is_on_relay(name))
    };
    if let Some(name) = names.find(is_repeated) {
        return Err(row.create_error(format!("an earlier row has this account on relay {name:?}")));
    }
    accounts.push(account);
    Ok(())
}

fn read_endpoint_patterns(
    row: &Row<'_>,
    column: &str,
    network: &Network,
) -> Result<Vec<NamePattern>, FileError> {
    read_patterns(row, column, network.endpoints.iter().map(|endpoint| &endpoint.name))
}

/// A pattern that matches nothing is an error, since it is most likely misspelled.
fn read_patterns<'a>(
    row: &Row<'_>,
    column: &str,
    names: impl Iterator<Item = &'a String> + Clone,
) -> Result<Vec<NamePattern>, FileError> {
    let read_pattern = |text| match NamePattern::new(text) {
        pattern if names.clone().any(|name| pattern.matches(name)) => Ok(pattern),
        _ => Err(row
            .create_error(format!("{column} {text:?} matches no name (names are case-sensitive)"))),
    };
    row.iter_items(column).map(read_pattern).collect()
}

fn read_classes(row: &Row<'_>) -> Result<Vec<FlowClass>, FileError> {
    if row.get_text("classes")? == "*" {
        return Ok(FlowRule::allow_all().classes);
    }
    let read_class = |text: &str| {
        text.parse().map_err(|_| {
            row.create_error(format!(
                "class {text:?} is not trip, alarm, control, telemetry or other"
            ))
        })
    };
    row.iter_items("classes").map(read_class).collect()
}
