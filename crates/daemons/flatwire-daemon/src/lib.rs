//! The commands that run the services. They are all that the `flatwired` executable contains,
//! and `flatwire` has them too.

// Unlike the standard macros, these ignore a closed pipe, so a command still finishes its work.
#[macro_use(print, println)]
extern crate anstream;

mod connection;
pub mod console;
mod exit;
pub mod gateway;
pub mod planner;
pub mod proxy;
pub mod relay;

pub use connection::{RelayArguments, run_async};
pub use exit::report_result;
