//! Real forwarders joined by in-memory links, in virtual time.

mod cells;
mod delay_bound;
mod faults;
mod harness;
mod latency;
mod queue_key;
mod reconfiguration;
