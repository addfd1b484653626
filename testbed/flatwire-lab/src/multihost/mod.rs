//! A run on several hosts: [`write_bundle`] divides a scenario among them, [`run_host`] runs one
//! host's share from an agreed start time, and [`merge_results`] joins what the hosts recorded.

mod activity;
mod bundle;
mod echo;
mod floor;
mod host;
mod hosts;
mod incarnation;
mod journal;
mod line_rates;
mod lost_hosts;
mod merge;
mod observer;
mod outages;
mod placement;
mod round_trips;
mod timebase;

pub use bundle::{BundleArguments, write_bundle};
pub use floor::{FloorArguments, record_floor};
pub use host::{HostArguments, run_host};
pub use merge::{MergeArguments, merge_results};
