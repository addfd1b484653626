//! Replaces the host's clocks on a test's thread.

use std::cell::Cell;

/// Each read advances the time by this much, so that a spin ends.
const READ_COST_NS: u64 = 50;

thread_local!(static TIME_NS: Cell<Option<u64>> = const { Cell::new(None) });

/// Advances the calling thread's virtual time. The first call starts it at `duration_ns`.
pub(crate) fn advance_time(duration_ns: u64) {
    TIME_NS.set(Some(TIME_NS.get().unwrap_or(0) + duration_ns));
}

pub(crate) fn read_unslewed_time_ns() -> u64 {
    read_virtual_time_ns().unwrap_or_else(flatwire_sys::clock::read_unslewed_time_ns)
}

pub(crate) fn sleep_for(duration_ns: u64) {
    match TIME_NS.get() {
        Some(_) => advance_time(duration_ns),
        None => flatwire_sys::clock::sleep_for(duration_ns),
    }
}

pub(crate) fn read_wall_time_ns() -> u64 {
    read_virtual_time_ns().unwrap_or_else(flatwire_sys::clock::read_wall_time_ns)
}

fn read_virtual_time_ns() -> Option<u64> {
    TIME_NS.get().inspect(|_| advance_time(READ_COST_NS))
}
