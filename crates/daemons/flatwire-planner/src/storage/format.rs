//! The stored format of each cluster version, and the encoding of ledger images.
//!
//! The ledger's own cluster version selects its format. A ledger that the previous release runs is
//! therefore left in that release's format, until it applies the network version that finalizes the upgrade.

use flatwire_control::messages::{decode, encode};
use flatwire_model::ClusterVersion;

use crate::PlannerError;
use crate::ledger::LedgerImage;

/// The format of [`ClusterVersion::V1`]. Earlier ones are migrated to it when they are opened.
pub(crate) const FIRST_GATED_FORMAT: u32 = 8;
/// The latest format that this release reads.
pub(crate) const LATEST_FORMAT: u32 = to_format_version(ClusterVersion::LATEST);
/// Precedes the cluster version of an image. An image of version 1 has neither: it starts with a
/// varint, which these bytes are not.
const IMAGE_PREFIX: [u8; 10] = [u8::MAX; 10];

/// Returns the version of the tables, of every encoding in them, and of the results of log entries.
pub(crate) const fn to_format_version(version: ClusterVersion) -> u32 {
    version.0.saturating_add(FIRST_GATED_FORMAT - 1)
}

/// Reverses [`to_format_version`]. Earlier formats have [`ClusterVersion::V1`].
pub(crate) fn to_cluster_version(format_version: u32) -> ClusterVersion {
    ClusterVersion(format_version.saturating_sub(FIRST_GATED_FORMAT) + 1)
}

/// Returns the data of a snapshot.
pub(crate) fn encode_image(image: &LedgerImage) -> Vec<u8> {
    let version = image.get_committed_network().cluster_version;
    version.with_encoding(|| match version {
        ClusterVersion::V1 => encode(image),
        _ => encode(&(IMAGE_PREFIX, version, image)),
    })
}

/// Reverses [`encode_image`].
pub(crate) fn decode_image(bytes: &[u8]) -> Result<LedgerImage, PlannerError> {
    let (version, body) = split_image(bytes);
    if version > ClusterVersion::LATEST {
        return Err(PlannerError::UnsupportedFormat(to_format_version(version)));
    }
    version.with_encoding(|| decode(body)).ok_or(PlannerError::Malformed("snapshot"))
}

/// Returns the cluster version of an encoded image, and the rest of it.
pub(crate) fn split_image(bytes: &[u8]) -> (ClusterVersion, &[u8]) {
    let header = bytes.strip_prefix(&IMAGE_PREFIX).map(postcard::take_from_bytes);
    header.and_then(Result::ok).unwrap_or((ClusterVersion::V1, bytes))
}
