//! Real forwarders joined by in-memory links, in virtual time.

mod bulk;
mod bursts;
mod cells;
mod clock_pause;
mod copies;
mod delay_bound;
mod faults;
mod flood;
mod handshake_replay;
mod handshake_suites;
mod harness;
mod imprecise_ages;
mod jitter;
mod latency;
mod latency_limits;
mod loss;
mod outdated_routes;
mod queue_key;
mod random_pauses;
mod receipts;
mod reconfiguration;
mod reordering;
mod snapshot;
