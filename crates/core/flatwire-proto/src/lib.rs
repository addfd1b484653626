//! The link protocol and the forwarder, without sockets or clocks.
//!
//! A [`Forwarder`] holds all links of one relay. Its driver passes received cells to
//! [`Forwarder::handle_cell`], calls [`Forwarder::fill_slot`] at each slot's prepare time and sends
//! the cells at the slot's release time. While idle, it calls [`Forwarder::advance_rerouting`].
//! [`LinkKeyExchange`] does the public-key work on another thread.
//! `flatwire-proto/src/wire_format.md` specifies the bytes.

#[cfg(doc)]
#[doc = include_str!("wire_format.md")]
pub mod wire_format {}

mod api;
mod clock_filter;
mod copies;
mod event_queue;
mod feeder;
mod forwarder;
pub mod fuzz;
mod handshake_suite;
mod health;
mod key_exchange;
mod link;
mod pause_backlog;
mod prefault;
mod queue;
mod reassembly;
#[cfg(test)]
mod recorded_formats;
mod route_source;
mod session;
mod slot_clock;
mod slot_offsets;
mod wire;

pub use api::{ForwarderCommand, ForwarderEvent, LinkState, LinkStatistics, Slot};
pub use copies::FloodTable;
pub use feeder::{RecordFeeder, estimate_record_bytes};
pub use forwarder::Forwarder;
pub use handshake_suite::SuiteId;
pub use key_exchange::{KeyExchangeCommand, KeyExchangeEvent, LinkKeyExchange};
pub use route_source::RouteSource;
