//! The format of the network file for each cluster version.
//!
//! A network is signed in the format of its `cluster_version`, so the previous release reads every
//! version that is published before the upgrade is finalized.

use flatwire_model::ClusterVersion;

/// The latest format version that this release reads.
pub(crate) const LATEST_FORMAT: u32 = 8;

/// Returns the format version in which a network of `version` is signed.
pub(crate) fn select_format(version: ClusterVersion) -> u32 {
    match version {
        ClusterVersion::V1 => 4,
        ClusterVersion::V2 => 5,
        ClusterVersion::V3 => 6,
        ClusterVersion::V4 => 7,
        _ => LATEST_FORMAT,
    }
}

/// Returns the encoding of the model's types in a file of `format_version`.
pub(crate) fn select_encoding(format_version: u32) -> ClusterVersion {
    match format_version {
        ..=4 => ClusterVersion::V1,
        5 => ClusterVersion::V2,
        6 => ClusterVersion::V3,
        7 => ClusterVersion::V4,
        _ => ClusterVersion::V5,
    }
}

/// Evaluates `$body` with the constant `$name` set to `$format_version`, which is 2 or later, and with
/// the encoding of that format.
macro_rules! with_format {
    ($format_version:expr, |$name:ident| $body:expr) => {
        with_format!($format_version, |$name| $body, [2, 3, 4, 5, 6, 7, 8])
    };
    ($format_version:expr, |$name:ident| $body:expr, [$($known:literal),*]) => {
        $crate::format::select_encoding($format_version).with_encoding(|| match $format_version {
            $($known => {
                const $name: u32 = $known;
                Ok($body)
            })*
            unknown => Err($crate::UpdateError::UnsupportedFormat(unknown)),
        })
    };
}
pub(crate) use with_format;
