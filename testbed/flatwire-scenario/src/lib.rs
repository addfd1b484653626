//! Scenario files, the files of an output directory, and the grid generator. A scenario is an
//! inventory with messages and faults.

#[cfg(doc)]
#[doc = include_str!("file_format.md")]
pub mod file_format {}

mod fault;
pub mod generate;
mod manifest;
mod messages;
pub mod output;
mod scenario;

pub use fault::{Fault, FaultAction, PlannerTarget};
use flatwire_inventory::time;
pub use flatwire_inventory::{
    FileError, Flow, Inventory, LinkAddress, PlanArguments, create_forecast, read_schedule_file,
    resolve_protection, table, write_plan,
};
pub use manifest::{Manifest, Transfer};
pub use messages::Message;
pub use scenario::{Scenario, plan_schedules};
