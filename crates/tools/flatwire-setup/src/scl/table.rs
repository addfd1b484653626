//! Merges imported services into `services.csv`. Other rows and columns keep their values.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use flatwire_inventory::FileError;
use flatwire_inventory::table::{read_table, write_table};
use flatwire_model::compute_goose_traffic;

use super::subscriptions::ImportedService;
use crate::services::REQUIRED_COLUMNS;

/// Is `true` in the rows that an import has written, and may change or remove.
const IMPORTED_COLUMN: &str = "imported";

/// The fields that are not empty, by column.
type Fields = HashMap<String, String>;

/// Returns the names of the rows that were removed. With `is_complete`, those are the imported rows
/// that `services` lack; otherwise no row loses a destination either.
pub(super) fn update_table(
    path: &Path,
    services: &[ImportedService],
    is_complete: bool,
) -> Result<Vec<String>, FileError> {
    let mut new_services =
        BTreeMap::from_iter(services.iter().map(|service| (&*service.name, service)));
    let (mut columns, mut rows, mut removed_names) = (Vec::new(), Vec::new(), Vec::new());
    if path.exists() {
        read_table(path, &REQUIRED_COLUMNS, |row| {
            let name = row.get_text("name")?;
            if row.get_optional_text("destinations").is_none() {
                return Err(row.create_error("destinations is empty"));
            }
            columns =
                row.get_columns().iter().filter(|column| !column.is_empty()).cloned().collect();
            let get_field =
                |column: &String| Some((column.clone(), row.get_optional_text(column)?.to_owned()));
            let mut fields = Fields::from_iter(columns.iter().filter_map(get_field));
            match (
                new_services.remove(name),
                row.get_optional_boolean(IMPORTED_COLUMN)? == Some(true),
            ) {
                (Some(service), true) => {
                    let kept = row.iter_items("destinations").filter(|_| !is_complete);
                    set_fields(&mut fields, service, kept);
                }
                (None, true) if is_complete => {
                    removed_names.push(name.to_owned());
                    return Ok(());
                }
                _ => {}
            }
            rows.push(fields);
            Ok(())
        })?;
    }
    for service in new_services.into_values() {
        let mut fields = Fields::from([("profile".into(), "goose".into())]);
        set_fields(&mut fields, service, std::iter::empty());
        rows.push(fields);
    }
    for column in REQUIRED_COLUMNS.into_iter().chain(IMPORTED_COLUMNS) {
        if !columns.iter().any(|other| other == column) {
            columns.push(column.to_owned());
        }
    }
    let header = Vec::from_iter(columns.iter().map(String::as_str));
    let records =
        rows.iter().map(|fields| Vec::from_iter(columns.iter().map(|column| fields.get(column))));
    let temporary_path = path.with_extension("csv.new");
    write_table(&temporary_path, &header, records)?;
    std::fs::rename(temporary_path, path).map_err(|error| FileError::new(path, error))?;
    Ok(removed_names)
}

/// The columns that an import sets, in the order of `set_fields`.
const IMPORTED_COLUMNS: [&str; 10] = [
    "name",
    "source",
    "destinations",
    "group",
    "app_id",
    "control_block",
    "max_time_ms",
    "burst_messages",
    "peak_messages_per_second",
    IMPORTED_COLUMN,
];

/// A value that the files do not state stays as it is.
fn set_fields<'a>(
    fields: &mut Fields,
    service: &'a ImportedService,
    kept_destinations: impl Iterator<Item = &'a str>,
) {
    let mut destinations = service.destinations.clone();
    destinations
        .extend(kept_destinations.filter(|name| *name != service.source).map(str::to_owned));
    let (burst, rate) = service.min_time_ms.map(compute_goose_traffic).unzip();
    let heartbeat_rate = service.max_time_ms.map_or(0, |time_ms| (1e3 / time_ms).ceil() as u32);
    let values = [
        Some(service.name.clone()),
        Some(service.source.clone()),
        Some(Vec::from_iter(destinations).join(";")),
        Some(service.group.to_string().to_lowercase()),
        Some(format!("{:#06x}", service.app_id)),
        Some(service.reference.clone()),
        service.max_time_ms.map(|time_ms| time_ms.ceil().to_string()),
        burst.map(|burst| burst.to_string()),
        rate.map(|rate| rate.max(heartbeat_rate).to_string()),
        Some("true".into()),
    ];
    let values = std::iter::zip(IMPORTED_COLUMNS, values);
    fields.extend(values.filter_map(|(column, value)| Some((column.to_owned(), value?))));
}
