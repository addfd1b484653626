//! Joins real control layers in memory, over modelled links, and jumps the clock.

mod agent;
mod connectivity;
mod grid;
mod link_state;
mod sessions;
mod transport;
