//! The error of a connection to a relay.

use std::error::Error;
use std::path::PathBuf;

/// A failure to reach a relay, or a relay's refusal of the caller.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum ConnectError {
    /// A certificate or key file cannot be used.
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
    /// The options are inconsistent or malformed.
    #[error("invalid connection options: {0}")]
    InvalidOptions(String),
    /// No answer arrived. A retry may succeed.
    #[error("the relay at {address} is unreachable: {cause}")]
    Unreachable { address: String, cause: String },
    /// The relay answered with a refusal.
    #[error("the relay at {address} refused the request: {cause}")]
    Refused { address: String, cause: String },
}

/// Returns the innermost source of `error`.
pub(crate) fn find_root_cause<'a>(
    mut error: &'a (dyn Error + 'static),
) -> &'a (dyn Error + 'static) {
    while let Some(source) = error.source() {
        error = source;
    }
    error
}
