//! One test for each fault and time target, in virtual time. `docs/faults.md` lists them.

mod circuit_restarts;
mod circuits;
mod clients;
mod control_limits;
mod copies;
mod grid;
mod links;
mod missed_repairs;
mod planners;
mod plans;
mod planted;
mod recorded_hosts;
mod relays;
mod results;
mod sweep;
mod updates;
