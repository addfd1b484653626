//! The lab on real processes. Every assertion holds under any host stall, or allows for a measured one.

mod commands;
mod concurrency;
mod faults;
mod host_traces;
mod interface_queue;
mod late_cells;
mod line_rate;
mod load;
mod multihost;
mod placement;
mod stalls;
