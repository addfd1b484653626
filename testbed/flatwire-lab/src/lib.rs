//! A cluster of real processes with emulated links, load and faults.
//!
//! [`run_scenario`] replays a whole scenario and writes its output directory. Tests and benchmarks
//! that need more control use the parts:
//!
//! ```no_run
//! use flatwire_client::{FlowClass, FlowOptions};
//! use flatwire_lab::{Cluster, ClusterOptions, create_ladder_scenario};
//! use flatwire_scenario::FaultAction;
//!
//! # async fn survive_crash() -> anyhow::Result<()> {
//! let cluster = Cluster::start(create_ladder_scenario(2), ClusterOptions::new("flatwire")).await?;
//! let receiver = cluster.connect_receiver("receiver").await?;
//! let sender = cluster.connect_sender("sender").await?;
//! let flow = sender.open_flow("trip", FlowOptions::new(FlowClass::Trip, ["receiver"])).await?;
//! cluster.inject_fault(&FaultAction::CrashRelay(cluster.find_relay("a1")?))?;
//! flow.send("OPEN")?;
//! println!("{:?}", receiver.receive().await);
//! # Ok(())
//! # }
//! ```

// Unlike the standard macro, it ignores a closed pipe.
#[cfg(doc)]
#[doc = include_str!("separate_hosts.md")]
pub mod separate_hosts {}

#[cfg(doc)]
#[doc = include_str!("single_host.md")]
pub mod single_host {}

#[macro_use(eprintln)]
extern crate anstream;

mod capture;
mod clock;
mod cluster;
mod cores;
mod emulator;
mod ladder;
mod line;
mod load;
pub mod multihost;
mod options;
mod probe;
mod receive;
mod run;
mod threads;
mod transfers;
mod wiring;

pub use capture::Captures;
pub use clock::{read_clock_ns, sleep_until};
pub use cluster::{
    Cluster, ClusterSummary, HelperCommand, NodeEnvironment, NodeSummary, ProcessUsage,
};
pub use cores::CorePlan;
pub use emulator::EmulatorStatistics;
pub use ladder::create_ladder_scenario;
pub use options::{ClusterOptions, ConfigEditor, NetworkMode};
pub use probe::{ProbeTarget, TimerProbe};
pub use run::*;
pub use threads::{StopFlag, ThreadGroup};
pub use wiring::Namespace;
