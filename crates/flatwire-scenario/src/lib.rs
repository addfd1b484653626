//! Scenario files, the files of an output directory, and the grid generator.

mod circuit_file;
mod fault;
pub mod generate;
mod inventory;
mod manifest;
mod number;
pub mod output;
mod plan;
mod scenario;
mod schedule_file;
mod shared_risk;
pub mod table;
mod workload;

pub use fault::{Fault, FaultAction, PlannerTarget};
pub use flatwire_text::FileError;
pub use inventory::Inventory;
pub use manifest::Manifest;
pub use plan::{PlanArguments, plan_schedules, read_previous_plan, resolve_protection, write_plan};
pub use scenario::Scenario;
pub use schedule_file::read_schedule_file;
pub use workload::{Flow, Message, create_forecast, read_flows};
