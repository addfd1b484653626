//! Static keys, the Noise KK handshake and AES-256-GCM-SIV, for links and end-to-end sessions.

mod cipher;
mod handshake;
mod keys;
mod shared_seal;
mod x25519;

pub use cipher::{Cipher, TAG_BYTES};
pub use handshake::{
    HANDSHAKE_OVERHEAD_BYTES, HandshakeContext, Initiator, Responder, SessionKeys,
};
pub use keys::{PrivateKey, SymmetricKey, generate_seed};
pub use shared_seal::{WrappedKey, open_shared, seal_shared};

/// Returns the first 64 bits of the SHA-256 digest of `data`.
pub fn compute_short_digest(data: &[u8]) -> u64 {
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, data);
    u64::from_be_bytes(std::array::from_fn(|index| digest.as_ref()[index]))
}

/// A ciphertext or handshake message is truncated, modified or made with another key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("message authentication failed")]
pub struct AuthenticationError;
