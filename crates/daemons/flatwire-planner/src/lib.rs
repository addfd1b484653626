//! The replicated admission service.
//!
//! [`start_planner`] runs one replica on the caller's tokio runtime, with a [`Storage`] and a pair
//! of datagram channels. `protocol.md` describes the protocol.

#[cfg(doc)]
#[doc = include_str!("protocol.md")]
pub mod protocol {}

mod activity;
mod backup;
mod boot;
mod clock;
mod creation;
mod daemon;
mod epoch;
mod error;
mod executor;
#[doc(hidden)]
pub mod fuzz;
mod leader;
mod ledger;
mod network_sync;
mod node;
mod raft;
mod rpc;
mod service;
mod storage;

pub use backup::Backup;
pub use creation::{RestoredFlows, initialize_ledger, restore_ledger};
pub use daemon::{
    RoleStatus, STATUS_FILE_NAME, create_runtime_builder, run_planner, select_search_thread_count,
};
pub use error::PlannerError;
pub use ledger::{FlowPhase, FlowRecord, LedgerState};
pub use node::{PlannerHandle, PlannerOptions, SimulatedWriteTimes, start_planner};
pub use storage::Storage;
