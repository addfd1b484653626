//! From inventory spreadsheets to the signed network file and the files of each host.

mod access;
mod certificate;
mod check;
mod columns;
mod configure;
mod firewall;
mod forecast;
mod host_files;
mod inventory;
mod links;
mod merge;
mod nodes;
mod planning;
mod quota;
mod reachability;
mod refusal;
mod schedules;
mod scl;
mod services;

pub use certificate::{create_certificate, read_fingerprint};
pub use check::{CheckReport, check_path};
pub use configure::{Configuration, ConfigureOptions, configure_network};
pub use forecast::read_forecast;
pub use inventory::DeploymentInventory;
pub use refusal::{clear_refusal, read_accepted_version, record_refusal};
#[cfg(any(test, fuzzing))]
pub use scl::fuzz_scl_document;
pub use scl::{ImportReport, import_scl};
