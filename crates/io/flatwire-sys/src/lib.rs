//! System calls for batched UDP, timers and thread set-up.
//!
//! This is the only crate of the product with `unsafe` code.
#![allow(unsafe_code)]

pub mod clock;
pub mod cpu_claim;
pub mod ethernet;
pub mod interface_stack;
pub mod interrupts;
pub mod local_stream;
pub mod memory;
pub mod netlink;
pub mod precise_timer;
pub mod priority;
pub mod priority_mutex;
pub mod qdisc;
pub mod supervision;
pub mod tcp;
pub mod thread;
pub mod udp;
pub mod vm_generation;
pub mod wall_clock_steps;
