//! Generates the tables of the manual's references, and checks that the manual has them.
//!
//! `UPDATE_REFERENCES=1 cargo test --workspace --lib reference_is_current` rewrites the tables.

#[cfg(test)]
mod configuration;
mod metrics;

use std::path::{Path, PathBuf};
use std::{env, fs};

pub use metrics::format_metric_table;

fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// Checks that the manual's `page` has `table` after the marker of `section_name`.
///
/// # Panics
///
/// If the page has another table there, unless `UPDATE_REFERENCES` is set.
pub fn check_section(page: &str, section_name: &str, table: &str) {
    let path = get_repository_path("docs").join(page);
    let text = fs::read_to_string(&path).unwrap();
    let marker = format!("<!-- generated: {section_name} -->\n");
    let (before, rest) = text.split_once(&marker).expect("the page has the section's marker");
    let (current, after) = rest.split_at(rest.find("<!-- end -->").expect("the section ends"));
    let expected = format!("\n{table}\n");
    if env::var_os("UPDATE_REFERENCES").is_some() {
        fs::write(&path, format!("{before}{marker}{expected}{after}")).unwrap();
    } else {
        assert!(
            current == expected,
            "section {section_name} of docs/{page} is outdated; rerun with UPDATE_REFERENCES=1"
        );
    }
}
