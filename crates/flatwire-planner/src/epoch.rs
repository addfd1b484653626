//! Epochs: the upper 32 bits of a Raft term.
//!
//! The epoch advances whenever committed entries may have been lost, as after a restore from a
//! backup. Relays then read their flows again, and terms, flow identifiers and incarnations continue
//! from values that the lost entries cannot have used.

const EPOCH_SHIFT: u32 = 32;

/// Returns the epoch of `term`.
pub(crate) const fn from_term(term: u64) -> u32 {
    (term >> EPOCH_SHIFT) as u32
}

/// Returns the least term, flow identifier and incarnation of `epoch`.
pub(crate) const fn to_first_value(epoch: u32) -> u64 {
    (epoch as u64) << EPOCH_SHIFT
}
