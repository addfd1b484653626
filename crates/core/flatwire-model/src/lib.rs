//! Identifiers, units, the network description, flow specifications and grants.

pub mod budget;
pub mod circuit;
pub mod circuit_table;
pub mod clock_pauses;
pub mod control_cost;
pub mod datagram;
pub mod envelope;
pub mod flow;
pub mod grant;
pub mod health;
pub mod ids;
pub mod network;
pub mod policy;
pub mod record;
pub mod refusal;
pub mod schedule;
pub mod timing;
pub mod token_bucket;
pub mod units;
pub mod version_1;

pub use budget::BudgetIndex;
pub use circuit::*;
pub use circuit_table::*;
pub use clock_pauses::{ClockPause, ClockPauses};
pub use datagram::*;
pub use flow::*;
pub use grant::*;
pub use health::*;
pub use ids::*;
pub use network::*;
pub use policy::*;
pub use record::*;
pub use refusal::*;
pub use schedule::*;
pub use token_bucket::TokenBucket;
pub use units::*;
