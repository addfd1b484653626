//! AES-256-GCM from `ring`, for CPUs that have vector AES instructions but no AVX-512. `aws-lc-rs`
//! uses those instructions only with AVX-512, and is then the faster one (`journal/cell-rate.md`).

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::{AuthenticationError, SymmetricKey, TAG_BYTES};

#[derive(Debug)]
pub(crate) struct Avx2Cipher(Box<LessSafeKey>);

impl Avx2Cipher {
    /// Returns whether this implementation is the faster one on this CPU. It is correct on all.
    pub(crate) fn is_preferred() -> bool {
        #[cfg(target_arch = "x86_64")]
        return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
        #[cfg(not(target_arch = "x86_64"))]
        false
    }

    pub(crate) fn new(key: &SymmetricKey) -> Self {
        Self(Box::new(expand_key(key.as_bytes())))
    }

    pub(crate) fn seal_in_place(
        &self,
        nonce: [u8; NONCE_LEN],
        associated_data: &[u8],
        plaintext: &mut [u8],
        tag_buffer: &mut [u8; TAG_BYTES],
    ) {
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = (self.0.seal_in_place_separate_tag(nonce, Aad::from(associated_data), plaintext))
            .expect("the plaintext is within the AES-GCM length limit");
        tag_buffer.copy_from_slice(tag.as_ref());
    }

    pub(crate) fn open_in_place<'a>(
        &self,
        nonce: [u8; NONCE_LEN],
        associated_data: &[u8],
        ciphertext: &'a mut [u8],
        tag: [u8; TAG_BYTES],
    ) -> Result<&'a mut [u8], AuthenticationError> {
        let (nonce, associated_data) =
            (Nonce::assume_unique_for_key(nonce), Aad::from(associated_data));
        (self.0.open_in_place_separate_tag(nonce, associated_data, tag.into(), ciphertext, 0..))
            .map_err(|_| AuthenticationError)
    }
}

impl Drop for Avx2Cipher {
    /// Overwrites the round keys, which `ring` would leave in the freed memory.
    fn drop(&mut self) {
        *self.0 = expand_key(&[0; 32]);
        std::hint::black_box(&self.0);
    }
}

fn expand_key(key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"))
}
