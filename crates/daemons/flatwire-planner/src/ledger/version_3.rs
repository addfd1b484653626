//! The ledger image of stored format version 3. That format has the current encoding of batches.

use std::collections::BTreeMap;

use flatwire_control::messages::encode;
use flatwire_model::RelayId;
use serde::de::DeserializeOwned;

/// Decodes a value whose last field is a ledger image, which `bytes` has in format version 3.
pub(crate) fn decode_with_image<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let unverified_relays = BTreeMap::<RelayId, u64>::new();
    super::version_4::decode_with_image(&[bytes, &encode(&unverified_relays)].concat())
}
