//! Adapters that carry GOOSE, UDP, TCP and IP traffic over flows.

// These macros panic if the log's device is full.
#![deny(clippy::print_stdout, clippy::print_stderr)]

#[cfg(doc)]
#[doc = include_str!("rules.md")]
pub mod rules {}

mod alarm;
mod alarm_list;
mod alarm_upload;
mod arrival;
mod authentication;
mod booking;
mod catalog;
mod circuit_state;
mod config;
mod departure;
mod device_socket;
mod dispatch;
mod flow;
mod gateway;
mod goose;
mod group;
mod handover;
mod inheritance;
mod ip;
mod lan;
mod membership;
mod message;
mod monitor;
mod neighbor;
mod physical;
mod presence;
mod priority;
mod receipt;
mod recent;
mod redundancy;
mod route;
mod service;
mod silence;
mod supervision;
mod table;
mod tcp;
mod udp;
mod uplink;

pub use alarm::AlarmKind;
pub use alarm_list::{AlarmList, AlarmSubject, GatewayRun};
pub use config::GatewayConfig;
pub use device_socket::wait_for_closing_sockets;
pub use gateway::run_gateway;
#[cfg(any(test, fuzzing))]
pub use goose::fuzz_goose_frame;
pub use ip::block_stored_prefixes;
#[cfg(any(test, fuzzing))]
pub use message::fuzz_gateway_message;
pub use message::hash_text;
pub use priority::maintain_priority;
pub use supervision::ProbeSample;
