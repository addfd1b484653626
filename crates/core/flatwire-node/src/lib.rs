//! Everything in a relay that runs off the pacer thread, without I/O.

mod output;
mod relay_core;
mod status;

pub use flatwire_edge::ConnectionId;
pub use output::{Query, QueryId, QueryReply, RelayOutput};
pub use relay_core::RelayCore;
pub use status::{HostFault, HostInput, LinkStatus, RelayStatus, TickCounts, UnpaddedCause};
