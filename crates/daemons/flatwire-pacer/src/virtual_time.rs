//! Replaces the host's clocks on a test's thread, and charges them for fills and send calls.

use std::cell::{Cell, RefCell};

use flatwire_proto::Slot;

/// Each read advances the time by this much, so that a spin ends.
const READ_COST_NS: u64 = 50;
/// The time of a send call, and of each cell in it.
const SEND_CALL_NS: u64 = 6_000;
const SEND_CELL_NS: u64 = 900;

thread_local! {
    static TIME_NS: Cell<Option<u64>> = const { Cell::new(None) };
    static FILL_CELL_NS: Cell<u64> = const { Cell::new(0) };
    static SENT_SLOTS: RefCell<Vec<SentSlot>> = const { RefCell::new(Vec::new()) };
}

/// A slot, and the start of its send call.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct SentSlot {
    pub start_ns: u64,
    pub slot: Slot,
}

pub(crate) fn set_time(time_ns: u64) {
    TIME_NS.set(Some(time_ns));
}

pub(crate) fn set_fill_cost(cell_ns: u64) {
    FILL_CELL_NS.set(cell_ns);
}

/// Returns the slots that were sent since the previous call.
pub(crate) fn take_sent_slots() -> Vec<SentSlot> {
    SENT_SLOTS.take()
}

pub(crate) fn record_fill(slots: &[Slot]) {
    advance_time(FILL_CELL_NS.get() * count_cells(slots));
}

pub(crate) fn record_send_call(start_ns: u64, slots: &[Slot]) {
    SENT_SLOTS
        .with_borrow_mut(|sent| sent.extend(slots.iter().map(|&slot| SentSlot { start_ns, slot })));
    advance_time(SEND_CALL_NS + SEND_CELL_NS * count_cells(slots));
}

fn count_cells(slots: &[Slot]) -> u64 {
    slots.iter().map(|slot| u64::from(slot.schedule.cells_per_slot)).sum()
}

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
