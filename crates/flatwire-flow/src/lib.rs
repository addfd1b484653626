//! The endpoint protocol: policing, resequencing and outcomes, without I/O.

pub mod api;
mod endpoint;

pub use bytes::Bytes;
pub use endpoint::*;
