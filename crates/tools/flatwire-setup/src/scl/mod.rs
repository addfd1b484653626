//! `flatwire import scl`: the services for the GOOSE subscriptions that cross sites.

mod document;
mod subscriptions;
mod table;

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use flatwire_inventory::FileError;
use flatwire_inventory::table::read_table;

use self::document::Substations;
#[cfg(any(test, fuzzing))]
pub use self::document::fuzz_scl_document;

/// Largest SCL file. Those of whole substations have 1 to 100 MB.
const MAX_FILE_BYTES: u64 = 512 << 20;

/// The result of [`import_scl`].
#[derive(Debug)]
pub struct ImportReport {
    /// The table that was written.
    pub services_file: PathBuf,
    /// The control blocks that have a subscriber at another site.
    pub service_count: usize,
    /// The rows of an earlier import that no file has any longer.
    pub removed_names: Vec<String>,
    /// The service and the gateway of each destination that has no subscriber any longer.
    pub removed_destinations: Vec<[String; 2]>,
    /// The subscriptions that may cross sites and have no service, each with its file, line and cause.
    pub unresolved: Vec<String>,
}

/// Updates `services.csv` in `inventory_directory` from the SCL `files` and from its `ieds.csv`.
pub fn import_scl(
    inventory_directory: &Path,
    files: &[PathBuf],
) -> Result<ImportReport, FileError> {
    let gateways = read_gateways(&inventory_directory.join("ieds.csv"))?;
    let mut substations = Substations::default();
    for path in files {
        substations.add_document(path, &flatwire_text::read_text(path, MAX_FILE_BYTES)?)?;
    }
    let (services, unresolved) = subscriptions::resolve_subscriptions(&substations, &gateways);
    let mut undescribed_ieds =
        Vec::from_iter(gateways.iter().filter(|(ied, _)| !substations.ieds.contains(*ied)));
    undescribed_ieds.sort();
    let undescribed_ieds = BTreeMap::from_iter(
        undescribed_ieds.into_iter().map(|(ied, gateway)| (&**gateway, &**ied)),
    );
    table::update_table(
        &inventory_directory.join("services.csv"),
        &services,
        unresolved,
        &undescribed_ieds,
    )
}

/// Returns the endpoint of the gateway at each IED's site.
fn read_gateways(path: &Path) -> Result<HashMap<String, String>, FileError> {
    let mut gateways = HashMap::new();
    read_table(path, &["ied", "gateway"], |row| {
        let (ied, gateway) = (row.get_text("ied")?, row.get_text("gateway")?);
        match gateways.insert(ied.to_owned(), gateway.to_owned()) {
            Some(other) if other != gateway => {
                Err(row.create_error(format!("IED {ied:?} already has gateway {other:?}")))
            }
            _ => Ok(()),
        }
    })?;
    Ok(gateways)
}
