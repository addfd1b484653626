//! Adapters that carry GOOSE, UDP and TCP devices over flows.

mod alarm;
mod config;
mod device_socket;
mod gateway;
mod goose;
mod monitor;
mod priority;
mod redundancy;
mod tcp;
mod udp;
mod uplink;

pub use config::GatewayConfig;
pub use gateway::run_gateway;
