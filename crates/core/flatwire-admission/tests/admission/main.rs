//! Tests of the admission crate through its public interface.

mod contract_limits;
mod counterexamples;
mod edge_load;
mod exhaustive;
mod frame_slack;
mod hold;
mod home_changes;
mod hosts;
mod ladder;
mod moves;
mod oracle;
mod planning;
mod receipts;
mod repair;
mod reuse;
mod routes;
mod scarcity;
mod setups;
mod support;
mod version_1;
mod version_2;
