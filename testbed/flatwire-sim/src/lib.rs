//! Runs the production forwarder, relay core, client library and planner in virtual time.
//!
//! A scenario and a seed determine every event, whatever the number of threads.

#[cfg(doc)]
#[doc = include_str!("model.md")]
pub mod model {}

mod api_queue;
mod checks;
mod clock;
mod disk;
mod message_log;
pub mod operator;
mod options;
mod partition;
mod planner;
mod planted;
pub mod random;
mod relay;
mod result;
mod shard;
mod simulation;
pub mod sweep;
mod throttling;
mod wire;

pub use message_log::{MessageReport, Miss, MissLocation};
pub use options::{HostTiming, RelayInputMode, SimulationOptions};
pub use planted::PlantedBug;
pub use result::{Counters, SimulationResult};
pub use simulation::{Simulation, SimulationError, simulate_scenario};

type Random = rand_chacha::ChaCha8Rng;
