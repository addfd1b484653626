//! A cluster of real processes with emulated links, load and faults.
