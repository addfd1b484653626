//! Recorded stalls and delays of a ladder of hosts: their files, their replay on any network, and
//! the *floor*, which is the latency of a forwarder with no work of its own.

#[cfg(doc)]
#[doc = include_str!("recordings.md")]
pub mod recordings {}

mod client_host;
mod clocks;
mod floor;
mod ladder;
mod recording;
mod series;
mod traces;

pub use client_host::ClientHost;
pub use floor::{FLOOR_LIMITS_NS, Floor, FloorRow, ForwardingRule};
pub use ladder::{CLIENT_HOST, RELAY_HOST_COUNT, list_neighbors};
pub use recording::{HostRecording, InboundCells, SLOT_PERIOD_US};
pub use series::{Delays, Stalls};
pub use traces::{HostTraces, NetworkTraces};
