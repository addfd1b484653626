//! The ledger image of stored format version 5. That format has the current encoding of batches.

use flatwire_control::messages::{decode, encode};
use serde::de::DeserializeOwned;

use super::image::VersionEffects;

/// Decodes a value whose last field is a ledger image, which `bytes` has in format version 5.
pub(crate) fn decode_with_image<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode(&[bytes, &encode(&VersionEffects::default())].concat())
}
