//! The ledger image of stored format version 4. That format has the current encoding of batches.

use std::collections::BTreeSet;

use flatwire_control::messages::encode;
use flatwire_model::FlowId;
use serde::de::DeserializeOwned;

/// Decodes a value whose last field is a ledger image, which `bytes` has in format version 4.
pub(crate) fn decode_with_image<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let uncounted_flows = BTreeSet::<FlowId>::new();
    super::version_5::decode_with_image(&[bytes, &encode(&uncounted_flows)].concat())
}
