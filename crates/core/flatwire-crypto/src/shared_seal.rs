//! One ciphertext for several recipients, each of which shares only a pairwise key with the sender.
//!
//! The plaintext is sealed with a one-time key. Each recipient gets that key masked with a MAC, under its
//! pairwise key, of the associated data and the ciphertext. A recipient that changes either cannot compute
//! another's new mask, so it can forge nothing for the other although it knows the one-time key.

use zeroize::Zeroizing;

use crate::{AuthenticationError, Cipher, TAG_BYTES};

/// A masked one-time key.
pub type WrappedKey = [u8; TAG_BYTES];

/// Separate the MACs from each other, and from the seals with the same pairwise key, whose nonces are smaller.
const KEY_DOMAIN: u64 = 1 << 62;
const MASK_DOMAIN: u64 = 2 << 62;

/// Seals `buffer`, which holds `associated_bytes` of associated data, the plaintext and room for the tag.
/// Returns the wrapped key for each of `recipients`, which are pairs of a pairwise key and a new nonce.
///
/// # Panics
/// If `buffer` is too short for the associated data and the tag.
pub fn seal_shared(
    recipients: [(&Cipher, u32); 2],
    associated_bytes: usize,
    buffer: &mut [u8],
) -> [WrappedKey; 2] {
    let (associated_data, plaintext) = buffer.split_at_mut(associated_bytes);
    let (first_key, nonce) = recipients[0];
    let key = Zeroizing::new(first_key.compute_mac(KEY_DOMAIN | u64::from(nonce), associated_data));
    Cipher::from_one_time_key(&key).seal_in_place(0, associated_data, plaintext);
    recipients.map(|recipient| apply_mask(recipient, buffer, &key))
}

/// Authenticates and decrypts the `buffer` of [`seal_shared`] as one `recipient`, and returns the plaintext.
/// After an error the content of `buffer` is unspecified.
pub fn open_shared<'a>(
    recipient: (&Cipher, u32),
    wrapped_key: &WrappedKey,
    associated_bytes: usize,
    buffer: &'a mut [u8],
) -> Result<&'a mut [u8], AuthenticationError> {
    let key = Zeroizing::new(apply_mask(recipient, buffer, wrapped_key));
    let (associated_data, ciphertext) =
        buffer.split_at_mut_checked(associated_bytes).ok_or(AuthenticationError)?;
    Cipher::from_one_time_key(&key).open_in_place(0, associated_data, ciphertext)
}

fn apply_mask((cipher, nonce): (&Cipher, u32), sealed: &[u8], key: &WrappedKey) -> WrappedKey {
    let mask = cipher.compute_mac(MASK_DOMAIN | u64::from(nonce), sealed);
    std::array::from_fn(|index| key[index] ^ mask[index])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SymmetricKey;

    const BUFFER: [u8; 26] = *b"headertrip\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
    const ASSOCIATED_BYTES: usize = 6;

    fn create_ciphers() -> [Cipher; 3] {
        [1, 2, 3].map(|byte| Cipher::new(&SymmetricKey::from_bytes([byte; 32])))
    }

    fn open_copy(
        recipient: (&Cipher, u32),
        key: WrappedKey,
        mut buffer: [u8; 26],
    ) -> Option<Vec<u8>> {
        Some(open_shared(recipient, &key, ASSOCIATED_BYTES, &mut buffer).ok()?.to_vec())
    }

    #[test]
    fn only_each_recipient_opens_and_only_the_unchanged_bytes() {
        let ([first, second, other], mut buffer) = (create_ciphers(), BUFFER);
        let recipients = [(&first, 7), (&second, 9)];
        let keys = seal_shared(recipients, ASSOCIATED_BYTES, &mut buffer);
        assert_ne!(buffer[..10], BUFFER[..10]);
        for (recipient @ (cipher, nonce), key) in recipients.into_iter().zip(keys) {
            assert_eq!(open_copy(recipient, key, buffer).unwrap(), b"trip");
            assert_eq!(open_copy((&other, nonce), key, buffer), None);
            assert_eq!(open_copy((cipher, nonce + 1), key, buffer), None);
            for index in 0..buffer.len() {
                let mut changed = buffer;
                changed[index] ^= 1;
                assert_eq!(open_copy(recipient, key, changed), None);
            }
        }
    }

    #[test]
    fn a_recipient_that_knows_the_one_time_key_forges_nothing_for_the_other() {
        let ([first, second, _], mut buffer) = (create_ciphers(), BUFFER);
        let recipients = [(&first, 7), (&second, 9)];
        let keys = seal_shared(recipients, ASSOCIATED_BYTES, &mut buffer);
        for (forger, victim) in [(0, 1), (1, 0)] {
            let key = apply_mask(recipients[forger], &buffer, &keys[forger]);
            let mut forged = BUFFER;
            forged[ASSOCIATED_BYTES] ^= 1;
            let (associated_data, plaintext) = forged.split_at_mut(ASSOCIATED_BYTES);
            Cipher::from_one_time_key(&key).seal_in_place(0, associated_data, plaintext);
            assert_eq!(open_copy(recipients[victim], keys[victim], forged), None);
        }
    }
}
