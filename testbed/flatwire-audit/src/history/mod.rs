//! Checks what clients saw against promises P2, P3 and P4.
//!
//! Create a [`HistoryAuditor`], add the admissions and the history rows, and call
//! [`HistoryAuditor::finish`]. Only the rows of one endpoint need to be in order.

mod faults;
mod flows;
mod input;
mod intervals;
mod messages;
mod owed;
mod records;
mod report;
mod routes;
mod statistics;
mod violation;

pub use input::*;
pub use records::HistoryAuditor;
pub use report::{ClassReport, HistoryReport, MissCause, RelayOutage, TrafficBin, TripSample};
pub use violation::{Occurrences, Promise, ViolationKind, Violations};

const NS_PER_S: u64 = 1_000_000_000;
