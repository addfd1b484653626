//! `services.csv`, and the circuits and policy rules that follow from it.

mod changed_rows;
mod conflicts;
mod flows;
mod previous_version;
mod row;

use std::path::Path;

use flatwire_inventory::FileError;
use flatwire_inventory::table::read_table;
use flatwire_model::{MAX_SERVICE_COUNT, Network, Service};

pub(crate) use self::changed_rows::{has_derived_flow, list_stranded_rows};
use self::conflicts::ServiceIndex;
pub(crate) use self::flows::{count_service_circuits, get_table_name, sort_rows};

pub(crate) const REQUIRED_COLUMNS: [&str; 4] = ["name", "profile", "source", "destinations"];

/// Reads the services, if `path` exists.
pub(crate) fn read_services(path: &Path, network: &Network) -> Result<Vec<Service>, FileError> {
    let mut index = ServiceIndex::default();
    if path.exists() {
        read_table(path, &REQUIRED_COLUMNS, |row| {
            if index.services.len() == MAX_SERVICE_COUNT {
                return Err(row.create_error(format!(
                    "the table exceeds the limit of {MAX_SERVICE_COUNT} services"
                )));
            }
            let service = row::parse_service(row, network)?;
            let result = service.validate().and_then(|()| index.insert_service(service));
            result.map_err(|cause| row.create_error(cause))
        })?;
    }
    Ok(index.services)
}
