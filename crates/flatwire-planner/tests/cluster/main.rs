//! Tests of a planner group against the relays' control layer, in virtual time.

mod disk;
mod epochs;
mod faults;
mod flows;
mod harness;
mod network;
mod reroutes;
mod stored_format;
mod workload;
