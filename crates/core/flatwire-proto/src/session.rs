//! The keys of one link, and the sealing and opening of its cells.

use flatwire_crypto::{Cipher, SessionKeys, SymmetricKey, TAG_BYTES};
use flatwire_model::{MAX_CELL_BYTES, MIN_CELL_BYTES};

use crate::key_exchange::{HANDSHAKE_MESSAGE_BYTES, HandshakeMessage, OutgoingHandshake};
use crate::wire::cell::INDEX_BYTES;

/// Size of the random nonce of a handshake cell. Its key outlives a reboot, and cell indices do not.
const NONCE_BYTES: usize = 8;

/// Scratch space for the plaintext of any cell.
pub(crate) type PlaintextBuffer = [u8; MAX_CELL_BYTES as usize];

/// A key for each direction. It is created and freed off the pacer thread.
#[derive(Debug)]
pub(crate) struct Session {
    send: Cipher,
    receive: Cipher,
    /// Identifies the run of the neighbor, and thus its clock and cell indices.
    pub peer_boot_id: u64,
    expiry_ns: u64,
    /// For [`KeyRole::Handshake`], the keys derived from the next local static key.
    alternate: Option<Box<Self>>,
}

impl Session {
    pub(crate) fn new(keys: &SessionKeys, peer_boot_id: u64) -> Box<Self> {
        let (send, receive) = (Cipher::new(&keys.send), Cipher::new(&keys.receive));
        Box::new(Self { send, receive, peer_boot_id, expiry_ns: u64::MAX, alternate: None })
    }

    /// Links the handshake keys of each local static key, in order. Returns `None` if `keys` is empty.
    pub(crate) fn from_handshake_keys(
        mut keys: impl Iterator<Item = SessionKeys>,
    ) -> Option<Box<Self>> {
        let mut session = Self::new(&keys.next()?, 0);
        session.alternate = Self::from_handshake_keys(keys);
        Some(session)
    }

    /// Returns whether the neighbor's static key or the required suite changed after this session's handshake.
    pub(crate) fn is_expiring(&self) -> bool {
        self.expiry_ns < u64::MAX
    }
}

/// The purpose of a [`Session`] in the [`SessionTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyRole {
    /// Seals outgoing cells.
    Current,
    /// Still used by a responder that has not yet received a cell under the current keys.
    Previous,
    /// Answers an initiation that may be a replay. It becomes current with its first cell.
    Next,
    /// Derived from the static keys. It hides handshake messages while no session works.
    Handshake,
}

/// The content of an authentic cell.
pub(crate) enum OpenedCell<'a> {
    Session { role: KeyRole, cell_index: u64, plaintext: &'a [u8] },
    Handshake { cell_index: u64, message: HandshakeMessage },
}

#[derive(Debug)]
pub(crate) struct SessionTable {
    sessions: [Option<Box<Session>>; 4],
    /// Seals padding while there is no current session. Nobody else has this key.
    placeholder_cipher: Cipher,
}

impl SessionTable {
    pub(crate) fn new() -> Self {
        Self {
            sessions: Default::default(),
            placeholder_cipher: Cipher::new(&SymmetricKey::generate()),
        }
    }

    pub(crate) fn get_session(&self, role: KeyRole) -> Option<&Session> {
        self.sessions[role as usize].as_deref()
    }

    /// Stores `session` as `role` and returns the session that it displaces.
    pub(crate) fn replace_session(
        &mut self,
        role: KeyRole,
        session: Option<Box<Session>>,
    ) -> Option<Box<Session>> {
        std::mem::replace(&mut self.sessions[role as usize], session)
    }

    /// Limits the lifetime of all present sessions.
    pub(crate) fn limit_lifetime(&mut self, expiry_ns: u64) {
        for session in self.sessions.iter_mut().flatten() {
            session.expiry_ns = session.expiry_ns.min(expiry_ns);
        }
    }

    /// Removes one session that has expired at `now_ns`.
    pub(crate) fn take_expired(&mut self, now_ns: u64) -> Option<Box<Session>> {
        self.sessions.iter_mut().find_map(|entry| {
            entry.take_if(|session| session.is_expiring() && session.expiry_ns <= now_ns)
        })
    }

    /// Returns the part of `cell` that [`Self::seal_cell`] encrypts.
    pub(crate) fn get_plaintext(cell: &mut [u8]) -> &mut [u8] {
        let end = cell.len() - TAG_BYTES;
        &mut cell[INDEX_BYTES..end]
    }

    pub(crate) fn seal_cell(&self, cell_index: u64, cell: &mut [u8]) {
        let session = self.get_session(KeyRole::Current);
        let cipher = session.map_or(&self.placeholder_cipher, |session| &session.send);
        let (index, sealed) = cell.split_at_mut(INDEX_BYTES);
        index.copy_from_slice(&cell_index.to_be_bytes());
        cipher.seal_in_place(cell_index, &[], sealed);
    }

    fn iter_handshake_keys(&self) -> impl Iterator<Item = &Session> {
        std::iter::successors(self.get_session(KeyRole::Handshake), |keys| {
            keys.alternate.as_deref()
        })
    }

    /// Makes `cell` a handshake cell. `nonce` must be random.
    pub(crate) fn seal_handshake_cell(
        &self,
        cell_index: u64,
        OutgoingHandshake { message, nonce, key_index }: OutgoingHandshake,
        cell: &mut [u8],
    ) {
        let session = self.iter_handshake_keys().nth(key_index);
        let cipher = session.map_or(&self.placeholder_cipher, |session| &session.send);
        let (header, sealed) = cell.split_at_mut(INDEX_BYTES + NONCE_BYTES);
        header[..INDEX_BYTES].copy_from_slice(&cell_index.to_be_bytes());
        header[INDEX_BYTES..].copy_from_slice(&nonce.to_be_bytes());
        sealed.fill(0);
        sealed[..HANDSHAKE_MESSAGE_BYTES].copy_from_slice(&message);
        cipher.seal_in_place(nonce, &header[..INDEX_BYTES], sealed);
    }

    /// Tries each key on `cell`. Returns `None` if the cell is not authentic.
    pub(crate) fn open_cell<'a>(
        &self,
        cell: &[u8],
        buffer: &'a mut PlaintextBuffer,
    ) -> Option<OpenedCell<'a>> {
        if !(usize::from(MIN_CELL_BYTES)..=buffer.len()).contains(&cell.len()) {
            return None;
        }
        let (index, sealed) = cell.split_first_chunk::<INDEX_BYTES>()?;
        let cell_index = u64::from_be_bytes(*index);
        let length = sealed.len() - TAG_BYTES;
        let role = [KeyRole::Current, KeyRole::Previous, KeyRole::Next].into_iter().find(|role| {
            self.get_session(*role).is_some_and(|session| {
                session.receive.open_into(cell_index, &[], sealed, &mut buffer[..length]).is_ok()
            })
        });
        if let Some(role) = role {
            return Some(OpenedCell::Session { role, cell_index, plaintext: &buffer[..length] });
        }
        let (nonce, sealed) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        let nonce = u64::from_be_bytes(*nonce);
        let plaintext = &mut buffer[..length - NONCE_BYTES];
        self.iter_handshake_keys()
            .find(|keys| keys.receive.open_into(nonce, index, sealed, plaintext).is_ok())?;
        Some(OpenedCell::Handshake { cell_index, message: *plaintext.first_chunk()? })
    }
}
