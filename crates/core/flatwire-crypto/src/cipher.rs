//! In-place AES-256-GCM-SIV (RFC 8452) with a counter nonce.
//!
//! A host that resumes from a memory snapshot has its old keys and counters, so no caller can promise
//! unique nonces. With this mode a repeated nonce reveals only whether both plaintexts are equal, and
//! permits no forgery (`journal/bugs/9.4-repeated-nonces.md`).

use aws_lc_rs::aead::{
    AES_128_GCM_SIV, AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey,
};

use crate::{AuthenticationError, SymmetricKey};

/// Size of the authentication tag that follows each ciphertext.
pub const TAG_BYTES: usize = 16;

/// An expanded AES-256-GCM-SIV key. Creating one allocates; sealing and opening do not.
#[derive(Debug)]
pub struct Cipher(LessSafeKey);

impl Cipher {
    /// Expands `key`.
    pub fn new(key: &SymmetricKey) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, key.as_bytes()).expect("the key has 32 bytes");
        Self(LessSafeKey::new(key))
    }

    /// Expands a key that seals one message, for AES-128-GCM-SIV. X25519 gives the same security level.
    pub(crate) fn from_one_time_key(key: &[u8; TAG_BYTES]) -> Self {
        Self(LessSafeKey::new(
            UnboundKey::new(&AES_128_GCM_SIV, key).expect("the key has 16 bytes"),
        ))
    }

    /// Returns the tag of an empty plaintext, which is a pseudorandom function of `nonce` and `data`.
    pub(crate) fn compute_mac(&self, nonce: u64, data: &[u8]) -> [u8; TAG_BYTES] {
        let mut tag = [0; TAG_BYTES];
        self.seal_in_place(nonce, data, &mut tag);
        tag
    }

    /// Encrypts `buffer` except for its last [`TAG_BYTES`], which receive the tag. Each call should
    /// have a new `nonce`, since equal inputs give equal ciphertexts.
    ///
    /// # Panics
    /// If `buffer` is shorter than [`TAG_BYTES`].
    pub fn seal_in_place(&self, nonce: u64, associated_data: &[u8], buffer: &mut [u8]) {
        let (plaintext, tag_buffer) =
            buffer.split_last_chunk_mut::<TAG_BYTES>().expect("buffer is shorter than TAG_BYTES");
        let tag = (self.0)
            .seal_in_place_separate_tag(expand_nonce(nonce), Aad::from(associated_data), plaintext)
            .expect("the plaintext is within the AES-GCM-SIV length limit");
        tag_buffer.copy_from_slice(tag.as_ref());
    }

    /// Authenticates and decrypts `buffer`, a ciphertext followed by its tag, and returns the
    /// plaintext. After an error the content of `buffer` is unspecified.
    pub fn open_in_place<'a>(
        &self,
        nonce: u64,
        associated_data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], AuthenticationError> {
        (self.0.open_in_place(expand_nonce(nonce), Aad::from(associated_data), buffer))
            .map_err(|_| AuthenticationError)
    }

    /// Like [`Self::open_in_place`], but leaves `sealed` intact for an attempt with another key.
    /// `plaintext` must be [`TAG_BYTES`] shorter than `sealed`.
    pub fn open_into(
        &self,
        nonce: u64,
        associated_data: &[u8],
        sealed: &[u8],
        plaintext: &mut [u8],
    ) -> Result<(), AuthenticationError> {
        let (ciphertext, tag) =
            sealed.split_last_chunk::<TAG_BYTES>().ok_or(AuthenticationError)?;
        let (nonce, associated_data) = (expand_nonce(nonce), Aad::from(associated_data));
        (self.0.open_separate_gather(nonce, associated_data, ciphertext, tag, plaintext))
            .map_err(|_| AuthenticationError)
    }
}

fn expand_nonce(nonce: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[4..].copy_from_slice(&nonce.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}
