//! Identifiers, units, the network description, flow specifications and grants.

mod age_excess;
pub mod budget;
pub mod bulk;
pub mod circuit;
pub mod circuit_table;
pub mod clock_pauses;
pub mod cluster_version;
pub mod control_cost;
pub mod datagram;
pub mod envelope;
pub mod flow;
mod frame_load;
pub mod grant;
pub mod health;
pub mod ids;
pub mod ip_service;
pub mod network;
pub mod network_identity;
pub mod policy;
pub mod put;
pub mod record;
pub mod refusal;
pub mod schedule;
pub mod service;
pub mod service_contract;
pub mod time_grid;
pub mod timing;
pub mod token_bucket;
pub mod units;
pub mod version_1;

pub use age_excess::AgeExcess;
pub use budget::BudgetIndex;
pub use circuit::*;
pub use circuit_table::*;
pub use clock_pauses::{ClockPause, ClockPauses};
pub use cluster_version::{ClusterVersion, Release, since_2, since_3, since_4, since_5};
pub use datagram::*;
pub use flow::*;
pub use frame_load::{
    FRAME_RESERVE_FACTOR, FRAME_SHARE_DIVISOR, FrameDeadline, FrameDirections, FrameLoad,
    REPLY_DEADLINE_NS, compute_frame_message_bytes, compute_max_window_ns,
};
pub use grant::*;
pub use health::*;
pub use ids::*;
pub use network::*;
pub use network_identity::NetworkIdentity;
pub use policy::*;
pub use put::*;
pub use record::*;
pub use refusal::*;
pub use schedule::*;
pub use service::*;
pub use service_contract::*;
pub use time_grid::TimeGrid;
pub use token_bucket::TokenBucket;
pub use units::*;
