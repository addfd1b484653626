//! `flatwire configure`: signs the next network version and writes the files of each host.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use flatwire_admission::{PlanOptions, list_host_excesses};
use flatwire_config::{SecretKey, SignedNetwork, Signer};
use flatwire_model::{Network, PublicKey, RelayId, Service};

use crate::DeploymentInventory;
use crate::columns::{check_optional_columns, check_optional_tables};
use crate::host_files::{NETWORK_FILE_NAME, escape_file_name, write_host_files};
use crate::merge::merge_network;
use crate::planning::{list_admitted_flows, list_refused_trips, plan_version};
use crate::reachability::check_planner_paths;
use crate::refusal::{clear_refusal, read_accepted_version};
use crate::schedules::keep_schedules;
use crate::services::list_stranded_rows;

/// The parameters of [`configure_network`].
pub struct ConfigureOptions<K = SecretKey> {
    /// Signs this version.
    pub authority_key: K,
    /// Keys that may sign later versions, besides those that already may.
    pub added_authorities: Vec<PublicKey>,
    /// Keys that may not sign later versions.
    pub removed_authorities: Vec<PublicKey>,
    /// The constraints on the schedules.
    pub plan: PlanOptions,
}

/// The result of [`configure_network`].
pub struct Configuration {
    /// The version that the inventory describes.
    pub network: SignedNetwork,
    /// The file that holds it.
    pub network_file: PathBuf,
    /// Whether the network differs from the previous version.
    pub is_changed: bool,
    /// What is allowed but probably not intended.
    pub warnings: Vec<String>,
    /// The standing trips that do not get the circuit that their row states.
    pub refused_trips: Vec<String>,
}

/// Writes `network.toml` and `hosts/RELAY/` into `output_directory`. A `network.toml` that is
/// already there is the previous version, unless `publish` has found it refused.
pub fn configure_network(
    inventory_directory: &Path,
    output_directory: &Path,
    options: &ConfigureOptions<impl Signer>,
) -> anyhow::Result<Configuration> {
    let mut inventory = DeploymentInventory::read(inventory_directory)?;
    let network_file = output_directory.join(NETWORK_FILE_NAME);
    let accepted =
        network_file.exists().then(|| read_accepted_version(&network_file)).transpose()?;
    let previous = derive_previous_version(accepted.as_ref(), &options.authority_key);
    check_optional_tables(inventory_directory, &previous)?;
    let (mut kept_rows, mut warnings, mut refused_trips) = (Vec::new(), Vec::new(), Vec::new());
    let mut network = loop {
        inventory.keep_running_services(&previous, &kept_rows)?;
        let (network, plan_warnings) =
            plan_inventory(&mut inventory, inventory_directory, &previous, &options.plan)?;
        append_new_items(&mut warnings, plan_warnings);
        append_new_items(&mut refused_trips, list_refused_trips(&network, &inventory));
        let admitted_flows = list_admitted_flows(&network, &inventory);
        let mut stranded_rows = list_stranded_rows(&network, &previous, &admitted_flows);
        stranded_rows.retain(|row| !kept_rows.contains(row));
        if stranded_rows.is_empty() {
            break network;
        }
        warnings.extend(stranded_rows.iter().map(|Service { name, .. }| {
            format!("services.csv: service {name:?} keeps its previous row and circuit, since its new flow gets no circuit that carries it")
        }));
        kept_rows.extend(stranded_rows);
        inventory = DeploymentInventory::read(inventory_directory)?;
    };
    // This is no error here, because revoking one relay may have to cut off another.
    warnings.extend(check_planner_paths(&network).err().map(|error| error.to_string()));
    let excesses = list_host_excesses(&previous, &network);
    // No `publish` checks the first version.
    ensure!(accepted.is_some() || excesses.is_empty(), "{}", excesses.join("; "));
    warnings.extend(excesses);
    update_authorities(&mut network.authority_keys, options)?;
    let is_changed = network != previous;
    network.version += u64::from(is_changed);
    let network = match accepted {
        Some(accepted) => accepted.sign_successor(&network, &options.authority_key)?,
        None => SignedNetwork::sign(&network, &options.authority_key)?,
    };
    network
        .check_signer(&previous.authority_keys)
        .with_context(|| network_file.display().to_string())?;
    network.write(&network_file)?;
    clear_refusal(&network_file)?;

    for (index, relay) in inventory.network.relays.iter().enumerate() {
        let directory = output_directory.join("hosts").join(escape_file_name(&relay.name));
        link_network_file(&network_file, &directory)
            .with_context(|| directory.display().to_string())?;
        write_host_files(
            &directory,
            &inventory,
            RelayId::from_index(index),
            &[options.authority_key.get_public_key()],
        )?;
    }
    Ok(Configuration { network, network_file, is_changed, warnings, refused_trips })
}

/// Returns `previous` merged with `inventory` and planned, and the warnings about it.
fn plan_inventory(
    inventory: &mut DeploymentInventory,
    inventory_directory: &Path,
    previous: &Network,
    options: &PlanOptions,
) -> anyhow::Result<(Network, Vec<String>)> {
    let mut warnings = inventory.add_service_flows(previous)?;
    warnings.extend(inventory.list_warnings());
    keep_schedules(inventory, previous)?;
    inventory.keep_drains(previous);
    inventory.keep_group_spellings(previous);
    let mut network = merge_network(previous, &inventory.network, &inventory.planners)?;
    check_optional_columns(inventory_directory, previous, &network)?;
    warnings.extend(plan_version(&mut network, previous, inventory, options)?);
    Ok((network, warnings))
}

/// Appends those of `items` that `list` does not have yet.
fn append_new_items(list: &mut Vec<String>, mut items: Vec<String>) {
    let known = HashSet::<_>::from_iter(&*list);
    items.retain(|item| !known.contains(item));
    list.extend(items);
}

/// Uses a hard link, since a copy for each host grows with the square of the grid's size.
fn link_network_file(network_file: &Path, host_directory: &Path) -> std::io::Result<()> {
    let link = host_directory.join(NETWORK_FILE_NAME);
    fs::create_dir_all(host_directory)?;
    if link.exists() {
        fs::remove_file(&link)?;
    }
    fs::hard_link(network_file, link)
}

/// The first version follows an empty version 0 that trusts `authority_key`.
fn derive_previous_version(
    accepted: Option<&SignedNetwork>,
    authority_key: &dyn Signer,
) -> Network {
    if let Some(accepted) = accepted {
        return Network::clone(accepted.get_network());
    }
    let mut network = Network::default();
    network.authority_keys.push(authority_key.get_public_key());
    network
}

fn update_authorities(
    keys: &mut Vec<PublicKey>,
    options: &ConfigureOptions<impl Signer>,
) -> anyhow::Result<()> {
    for key in &options.added_authorities {
        if !keys.contains(key) {
            keys.push(*key);
        }
    }
    for key in &options.removed_authorities {
        let index = keys.iter().position(|trusted| trusted == key);
        keys.remove(
            index.with_context(|| format!("{key} is not an authority key of this network"))?,
        );
    }
    ensure!(!keys.is_empty(), "without an authority key, nobody could sign a later version");
    Ok(())
}
