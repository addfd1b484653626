//! The open-loop load driver and the expansion of faults, without I/O. The lab drives them with
//! sockets and the host's clock, the simulator in virtual time.

mod connections;
mod endpoint;
mod fault;
mod flows;
mod observation;
mod offers;
mod prefetch;
mod replay;
mod results;
mod timeline;

pub use endpoint::{ConnectionId, ReplayOutput};
pub use fault::{FaultExpander, FaultStep};
pub use observation::{Observation, ObservationKind};
pub use replay::{Replay, ReplayProgress, get_drain_timeout_ns};
pub use results::{History, create_admission_rows, write_results};
