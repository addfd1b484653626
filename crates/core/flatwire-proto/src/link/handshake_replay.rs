//! Replay protection for handshake cells, whose key outlives both relays' runs.

use arrayvec::ArrayVec;

use crate::key_exchange::HandshakeMessage;

/// Most handshakes that are remembered. A link has one for each outage.
const MAX_HANDSHAKE_COUNT: usize = 256;

/// The highest cell index of each recent handshake message, by the start of its ephemeral key. A
/// message belongs to one run of the neighbor, in which cell indices increase.
#[derive(Debug, Default)]
pub(super) struct HandshakeReplayFilter(ArrayVec<([u8; 8], u64), MAX_HANDSHAKE_COUNT>);

impl HandshakeReplayFilter {
    /// Records an authentic handshake cell, and returns whether it is new.
    pub(super) fn insert_cell(&mut self, cell_index: u64, message: &HandshakeMessage) -> bool {
        let key = *message.first_chunk().expect("a message starts with a key of 32 bytes");
        if let Some((_, highest_index)) = self.0.iter_mut().find(|(known, _)| *known == key) {
            let is_new = cell_index > *highest_index;
            *highest_index = cell_index.max(*highest_index);
            return is_new;
        }
        if self.0.is_full() {
            self.0.remove(0);
        }
        self.0.push((key, cell_index));
        true
    }
}
