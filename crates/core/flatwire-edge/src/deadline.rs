//! The time of the next step of a periodic or batched task.

#[derive(Default)]
pub(crate) struct Deadline(Option<u64>);

impl Deadline {
    /// Makes the deadline expire at `expiry_ns`, unless it expires earlier.
    pub(crate) fn advance_to(&mut self, expiry_ns: u64) {
        self.0 = Some(self.0.map_or(expiry_ns, |current_ns| current_ns.min(expiry_ns)));
    }

    /// Stops the deadline and returns true if it has expired.
    pub(crate) fn take_expiry(&mut self, now_ns: u64) -> bool {
        self.0.take_if(|expiry_ns| *expiry_ns <= now_ns).is_some()
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.0
    }
}
