//! Merges imported services into `services.csv`. Other rows and columns keep their values.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use flatwire_inventory::FileError;
use flatwire_inventory::table::Row;
use flatwire_inventory::table_editor::{Fields, RowEdit, TableEditor};
use flatwire_model::compute_goose_traffic;

use super::ImportReport;
use super::subscriptions::{BlockSelection, ImportedService};
use crate::services::REQUIRED_COLUMNS;

/// Is `true` in the rows that an import has written, and may change or remove.
const IMPORTED_COLUMN: &str = "imported";
/// The optional columns that an import sets.
const ADDED_COLUMNS: [&str; 7] = [
    "group",
    "app_id",
    "control_block",
    "max_time_ms",
    "burst_messages",
    "peak_messages_per_second",
    IMPORTED_COLUMN,
];

/// Writes `services` into the table at `path`. `unresolved` has the causes that the files show, and
/// `undescribed_ieds` an IED that no file describes, for each gateway that has one. A row is removed, or
/// loses a destination, only if all is resolved.
pub(super) fn update_table(
    path: &Path,
    services: &[ImportedService],
    unresolved: Vec<String>,
    undescribed_ieds: &BTreeMap<&str, &str>,
) -> Result<ImportReport, FileError> {
    let edit_table = |may_remove: bool| {
        let mut new_services =
            BTreeMap::from_iter(services.iter().map(|service| (&*service.name, service)));
        let mut report = ImportReport {
            services_file: path.to_owned(),
            service_count: services.iter().filter(|service| service.selection.is_ok()).count(),
            removed_names: Vec::new(),
            removed_destinations: Vec::new(),
            unresolved: unresolved.clone(),
        };
        let mut editor = TableEditor::read(path, &REQUIRED_COLUMNS, &ADDED_COLUMNS, |row| {
            let (name, _) = (row.get_text("name")?, row.get_text("destinations")?);
            let is_imported = row.get_optional_boolean(IMPORTED_COLUMN)? == Some(true);
            let mut fields = Fields::new();
            match (new_services.remove(name), is_imported) {
                (Some(service), false) => report.unresolved.extend(find_mismatch(row, service)),
                (Some(ImportedService { selection: Err(cause), .. }), true) => {
                    report.unresolved.push(cause.clone())
                }
                (Some(service @ ImportedService { selection: Ok(selection), .. }), true) => {
                    let mut destinations = service.destinations.clone();
                    for gateway in row.iter_items("destinations") {
                        if gateway == service.source || service.destinations.contains(gateway) {
                            continue;
                        } else if let Some(ied) = undescribed_ieds.get(gateway) {
                            let cause = format!(
                                "no file describes IED {ied:?}, which may subscribe at {gateway:?}; give its file, or delete that destination"
                            );
                            report.unresolved.push(row.create_error(cause).to_string());
                        }
                        match may_remove {
                            true => report.removed_destinations.push([name.into(), gateway.into()]),
                            false => _ = destinations.insert(gateway.to_owned()),
                        }
                    }
                    fields = create_fields(service, selection, destinations, Some(row))?;
                }
                (None, true) if may_remove => {
                    report.removed_names.push(name.to_owned());
                    return Ok(RowEdit::Remove);
                }
                (None, _) => {}
            }
            Ok(RowEdit::Set(fields))
        })?;
        for service in new_services.into_values() {
            match &service.selection {
                Ok(selection) => {
                    let mut fields =
                        create_fields(service, selection, service.destinations.clone(), None)?;
                    fields.push(("profile", "goose".into()));
                    editor.append_row(fields);
                }
                Err(cause) => report.unresolved.push(cause.clone()),
            }
        }
        Ok((editor, report))
    };
    let (mut editor, mut report) = edit_table(false)?;
    if report.unresolved.is_empty() {
        (editor, report) = edit_table(true)?;
    }
    editor.write(path)?;
    Ok(report)
}

/// Returns why `row`, which the import may not change, does not serve every subscriber of `service`.
fn find_mismatch(row: &Row<'_>, service: &ImportedService) -> Option<String> {
    let destinations = BTreeSet::from_iter(row.iter_items("destinations").map(str::to_owned));
    let mut expected = Vec::new();
    if row.get_optional_text("source") != Some(&service.source) {
        expected.push(format!("source {}", service.source));
    }
    expected.extend(
        service.destinations.difference(&destinations).map(|name| format!("destination {name}")),
    );
    if let Ok(BlockSelection { group, app_id, reference, .. }) = &service.selection {
        if row.get_optional_text("group").and_then(|text| text.parse().ok()) != Some(*group) {
            expected.push(format!("group {group}"));
        }
        let parse_app_id =
            |text: &str| u16::from_str_radix(text.to_lowercase().strip_prefix("0x")?, 16).ok();
        if row.get_optional_text("app_id").is_some_and(|text| parse_app_id(text) != Some(*app_id)) {
            expected.push(format!("app_id {app_id:#06x}"));
        }
        if row.get_optional_text("control_block").is_some_and(|text| text != reference) {
            expected.push(format!("control_block {reference}"));
        }
    }
    (!expected.is_empty()).then(|| {
        let cause = format!(
            "service {} lacks the {} that the files state; edit the row, or set {IMPORTED_COLUMN}",
            service.name,
            expected.join(", ")
        );
        row.create_error(cause).to_string()
    })
}

/// A value that the files do not state stays as it is in `row`, and so does a larger burst or rate.
fn create_fields(
    service: &ImportedService,
    selection: &BlockSelection,
    destinations: BTreeSet<String>,
    row: Option<&Row<'_>>,
) -> Result<Fields, FileError> {
    let mut fields = vec![
        ("name", service.name.clone()),
        ("source", service.source.clone()),
        ("destinations", Vec::from_iter(destinations).join(";")),
        ("group", selection.group.to_string().to_lowercase()),
        ("app_id", format!("{:#06x}", selection.app_id)),
        ("control_block", selection.reference.clone()),
        (IMPORTED_COLUMN, "true".into()),
    ];
    fields.extend(selection.max_time_ms.map(|time_ms| ("max_time_ms", time_ms.ceil().to_string())));
    if let Some((burst, rate)) = selection.min_time_ms.map(compute_goose_traffic) {
        let heartbeat_rate =
            selection.max_time_ms.map_or(0, |time_ms| (1e3 / time_ms).ceil() as u32);
        for (column, value) in
            [("burst_messages", burst), ("peak_messages_per_second", rate.max(heartbeat_rate))]
        {
            let stated =
                row.map(|row| row.get_optional_number(column, 0.0..=f64::MAX)).transpose()?;
            if stated.flatten() < Some(value.into()) {
                fields.push((column, value.to_string()));
            }
        }
    }
    Ok(fields)
}
