//! The CSV tables that describe a network and its flows, and those of a plan.

mod circuit_file;
mod inventory;
mod link_address;
mod number;
pub mod output;
mod plan;
mod quoting;
mod schedule_file;
mod shared_risk;
pub mod table;
pub mod table_editor;
pub mod time;
mod workload;

pub use flatwire_text::FileError;
pub use inventory::{Inventory, MAX_LATENCY_MS, add_planners, resolve_relay, write_inventory};
pub use link_address::LinkAddress;
pub use plan::{PlanArguments, read_previous_plan, resolve_protection, write_plan};
pub use schedule_file::read_schedule_file;
pub use shared_risk::normalize_group_name;
pub use workload::{
    Flow, MAX_SCENARIO_MESSAGE_BYTES, create_forecast, read_deployment_flows, read_flows,
    write_flows,
};
