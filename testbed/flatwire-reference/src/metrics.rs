//! The table of a Prometheus exposition.

use std::fmt::Write;

/// Formats a row for each family of `exposition`, with the labels of its first sample.
///
/// # Panics
///
/// If a `# HELP` line has no text, or a name lacks `prefix`.
pub fn format_metric_table(exposition: &str, prefix: &str) -> String {
    let mut table = String::from("| Name | Meaning |\n|---|---|\n");
    for family in exposition.split("# HELP ").skip(1) {
        let mut lines = family.lines();
        let (name, help) = lines.next().and_then(|line| line.split_once(' ')).unwrap();
        let name = name.strip_prefix(prefix).unwrap();
        let suffix = if lines.next().unwrap().ends_with(" counter") { "_total" } else { "" };
        let labels = lines.find_map(|line| line.split_once('{')).map(|(_, labels)| {
            let keys = labels.split("\",").filter_map(|label| Some(label.split_once('=')?.0));
            format!("{{{}}}", Vec::from_iter(keys).join(","))
        });
        writeln!(table, "| `{name}{suffix}{}` | {help} |", labels.unwrap_or_default()).unwrap();
    }
    table
}
