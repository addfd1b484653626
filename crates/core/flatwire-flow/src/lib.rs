//! The endpoint protocol: policing, resequencing and outcomes, without I/O.

pub mod alarm;
pub mod api;
mod clock;
mod endpoint;
pub mod goose;
mod offset_limits;
mod origin_filter;
mod prefetch;
pub mod probe;
mod resequencer;
pub mod timers;

pub use bytes::Bytes;
pub use endpoint::*;
pub use offset_limits::{OffsetEstimator, OffsetLimits, discount_wait_ns};
pub use prefetch::{PREFETCH_BATCH_SIZE, prefetch_entries, prefetch_shared, prefetch_value};
