//! The lab on real processes. Every assertion holds under any host stall.

mod commands;
mod concurrency;
mod faults;
mod line_rate;
mod load;
mod multihost;
