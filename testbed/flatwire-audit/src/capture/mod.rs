//! Checks a capture of one link direction against promise P1.

mod fields;
mod file;
mod fit;
mod liveness;
mod read;
mod report;

pub use fields::PacketFields;
pub use file::CaptureError;
pub use fit::{Segment, fit_segments};
pub use liveness::Liveness;
pub use read::{Capture, Cell, read_capture};
pub use report::{
    CaptureReport, MAX_SCHEDULE_ERROR_NS, PeriodReport, audit_capture, audit_capture_with_outages,
};

/// A row of `schedule.csv`. Each of its columns is positive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Schedule {
    /// The UDP payload of each cell.
    pub cell_bytes: u64,
    /// The time between two slots.
    pub period_ns: u64,
    /// The cells that each slot sends.
    pub cells_per_slot: u64,
    /// The time that a slot takes on its line. 0 if the rate is unknown.
    #[serde(default)]
    pub serialization_ns: u64,
    /// The sender's socket, if the row states it.
    #[serde(default)]
    pub sender_address: Option<std::net::SocketAddr>,
    /// The sender's socket in the inventory, which address translation may have changed.
    #[serde(skip)]
    pub inventory_address: Option<std::net::SocketAddr>,
}

/// A row of `windows.csv`, in capture time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    /// The start of the window.
    pub start_ns: u64,
    /// The end of the window.
    pub end_ns: u64,
    /// False for a calm window.
    pub is_storm: bool,
}
