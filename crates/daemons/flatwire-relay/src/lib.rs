//! The relay daemon, and the proxy that stands in for it on a client's host.
//!
//! The pacer has its own thread. Everything else runs on one single-threaded tokio runtime, whose
//! tasks feed a shared [`RelayCore`](flatwire_node::RelayCore).

#[cfg(doc)]
#[doc = include_str!("event_log_rules.md")]
pub mod event_log_rules {}

#[cfg(doc)]
#[doc = include_str!("line_protection.md")]
pub mod line_protection {}

#[cfg(doc)]
#[doc = include_str!("tick.md")]
pub mod tick {}

mod api;
mod daemon;

mod driver;
pub mod event_log;
mod failed_logins;
mod faults;
mod host_speed;
pub mod interfaces;
mod link_sockets;
mod listener;
mod logging;
mod management;
mod operations;
mod pacer;
mod placement;
mod planner_socket;
mod proxy;
mod recent_log;
mod rejected_links;
mod scheduling;
mod state_directory;

pub use api::access::compute_fingerprint;
pub use daemon::{check_config, run_relay};
pub use flatwire_management::{
    FlowLatency, HostFault, LinkStatus, LogCursor, LogPage, ManagementClient, RelayReport,
    RelayStatus, TripCounters, UpdateProgress,
};
pub use host_speed::{measure_core_speed, measure_sustained_speed};
pub use logging::start_logging;
pub use management::alarms::AlarmTable;
pub use proxy::{ProxyOptions, run_proxy};
pub use scheduling::compute_core_share;
