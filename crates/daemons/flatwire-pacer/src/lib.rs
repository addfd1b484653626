//! The real-time threads that drive a [`Forwarder`](flatwire_proto::Forwarder) on UDP sockets.
//!
//! They share no lock with other threads, write no log and allocate only when links are reconfigured.
//! They exchange commands and events with the rest of the relay through two lock-free rings.

#[cfg(doc)]
#[doc = include_str!("design.md")]
pub mod design {}

mod clock;
mod handle;
mod load;
mod masking;
mod port;
mod port_reader;
mod runner;
mod scheduling;
mod sleep_debt;
#[cfg(test)]
mod virtual_time;
mod whole_core;
mod window;
mod worker;

pub use clock::RelayClock;
pub use handle::{PacerHandle, PortAddress, start_pacer};
pub use load::{Activity, PacerLoad};
pub use scheduling::{PacerOptions, PacerStatus};
pub use whole_core::WholeCorePolicy;
pub use window::Window;
