//! The messages with which gateways supervise their flows. The event log does not record them as trips.

/// The first bytes of every probe. No GOOSE frame begins with them.
pub const PROBE_PREFIX: [u8; 8] = *b"\0fwprobe";

/// Returns whether `payload` is a probe.
pub fn is_probe(payload: &[u8]) -> bool {
    payload.starts_with(&PROBE_PREFIX)
}
