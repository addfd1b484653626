//! The benchmarks of `flatwire bench`.

// Unlike the standard macro, it ignores a closed pipe.
#[macro_use(eprintln)]
extern crate anstream;

pub mod admission;
pub mod api;
pub mod capacity;
pub mod feeders;
pub mod relay;
