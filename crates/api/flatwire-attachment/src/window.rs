//! The flow control of one direction of a stream.

/// Most that a sender has queued or sent beyond what the receiver has taken. A booked message
/// overtakes this much of its own stream.
pub(crate) const WINDOW_BYTES: usize = 4 << 20;
/// What a message counts toward the window in addition to its length.
const MESSAGE_OVERHEAD_BYTES: usize = 64;

/// Returns the share of the window that a message of `length` bytes takes. A message of any size fits
/// beside the credit that a receiver withholds.
pub(crate) fn compute_window_bytes(length: usize) -> usize {
    (length + MESSAGE_OVERHEAD_BYTES).min(WINDOW_BYTES / 2)
}
