//! In-place AES-256-GCM with a counter nonce.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::avx2_cipher::Avx2Cipher;
use crate::{AuthenticationError, SymmetricKey};

/// Size of the authentication tag that follows each ciphertext.
pub const TAG_BYTES: usize = 16;

/// An expanded AES-256-GCM key. Creating one allocates; sealing and opening do not.
#[derive(Debug)]
pub struct Cipher(Implementation);

#[derive(Debug)]
enum Implementation {
    AwsLc(LessSafeKey),
    Avx2(Avx2Cipher),
}

impl Cipher {
    /// Expands `key`.
    pub fn new(key: &SymmetricKey) -> Self {
        Self::with_implementation(key, Avx2Cipher::is_preferred())
    }

    fn with_implementation(key: &SymmetricKey, uses_avx2: bool) -> Self {
        if uses_avx2 {
            return Self(Implementation::Avx2(Avx2Cipher::new(key)));
        }
        let key = UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("the key has 32 bytes");
        Self(Implementation::AwsLc(LessSafeKey::new(key)))
    }

    /// Encrypts `buffer` except for its last [`TAG_BYTES`], which receive the tag. The caller must
    /// never seal twice with one key and `nonce`.
    ///
    /// # Panics
    /// If `buffer` is shorter than [`TAG_BYTES`].
    pub fn seal_in_place(&self, nonce: u64, associated_data: &[u8], buffer: &mut [u8]) {
        let (plaintext, tag_buffer) =
            buffer.split_last_chunk_mut::<TAG_BYTES>().expect("buffer is shorter than TAG_BYTES");
        let nonce = expand_nonce(nonce);
        match &self.0 {
            Implementation::AwsLc(key) => {
                let nonce = Nonce::assume_unique_for_key(nonce);
                let tag = key
                    .seal_in_place_separate_tag(nonce, Aad::from(associated_data), plaintext)
                    .expect("the plaintext is within the AES-GCM length limit");
                tag_buffer.copy_from_slice(tag.as_ref());
            }
            Implementation::Avx2(cipher) => {
                cipher.seal_in_place(nonce, associated_data, plaintext, tag_buffer);
            }
        }
    }

    /// Authenticates and decrypts `buffer`, a ciphertext followed by its tag, and returns the
    /// plaintext. After an error the content of `buffer` is unspecified.
    pub fn open_in_place<'a>(
        &self,
        nonce: u64,
        associated_data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], AuthenticationError> {
        let nonce = expand_nonce(nonce);
        match &self.0 {
            Implementation::AwsLc(key) => {
                let nonce = Nonce::assume_unique_for_key(nonce);
                (key.open_in_place(nonce, Aad::from(associated_data), buffer))
                    .map_err(|_| AuthenticationError)
            }
            Implementation::Avx2(cipher) => {
                let (ciphertext, tag) = buffer.split_last_chunk_mut().ok_or(AuthenticationError)?;
                cipher.open_in_place(nonce, associated_data, ciphertext, *tag)
            }
        }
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
        let nonce = expand_nonce(nonce);
        match &self.0 {
            Implementation::AwsLc(key) => {
                let (nonce, associated_data) =
                    (Nonce::assume_unique_for_key(nonce), Aad::from(associated_data));
                (key.open_separate_gather(nonce, associated_data, ciphertext, tag, plaintext))
                    .map_err(|_| AuthenticationError)
            }
            Implementation::Avx2(cipher) => {
                plaintext.copy_from_slice(ciphertext);
                cipher.open_in_place(nonce, associated_data, plaintext, *tag).map(drop)
            }
        }
    }
}

fn expand_nonce(nonce: u64) -> [u8; NONCE_LEN] {
    let mut bytes = [0; NONCE_LEN];
    bytes[4..].copy_from_slice(&nonce.to_be_bytes());
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_implementations_give_the_same_bytes_and_reject_modified_ones() {
        let key = SymmetricKey::from_bytes([7; 32]);
        let ciphers = [false, true].map(|uses_avx2| Cipher::with_implementation(&key, uses_avx2));
        for length in 0..1_500 {
            let buffer = Vec::from_iter((0..length + TAG_BYTES).map(|index| index as u8));
            let (nonce, expected) = (length as u64 * 0x0101_0101_0101, &buffer[..length]);
            let [sealed, other_sealed] = ciphers.each_ref().map(|cipher| {
                let mut sealed = buffer.clone();
                cipher.seal_in_place(nonce, b"header", &mut sealed);
                sealed
            });
            assert_eq!(sealed, other_sealed);
            for cipher in &ciphers {
                let (mut plaintext, mut modified) = (vec![0; length], sealed.clone());
                modified[length * 7 % sealed.len()] ^= 1;
                assert!(cipher.open_into(nonce, b"header", &modified, &mut plaintext).is_err());
                assert!(cipher.open_in_place(nonce, b"header", &mut modified).is_err());
                assert!(cipher.open_in_place(nonce, b"header", &mut [0; TAG_BYTES - 1]).is_err());
                cipher.open_into(nonce, b"header", &sealed, &mut plaintext).unwrap();
                assert_eq!(plaintext, expected);
                let mut sealed = sealed.clone();
                assert_eq!(cipher.open_in_place(nonce, b"header", &mut sealed).unwrap(), expected);
            }
        }
    }
}
