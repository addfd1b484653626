//! The error of a connection to a relay.

use std::path::PathBuf;

/// A failure to reach a relay, or a relay's refusal of the caller.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
    #[error("invalid connection options: {0}")]
    InvalidOptions(String),
    #[error("the relay at {address} is unreachable: {cause}")]
    Unreachable { address: String, cause: String },
    #[error("the relay at {address} refused the request: {cause}")]
    Refused { address: String, cause: String },
}

/// Returns the text of the innermost source of `error`.
pub(crate) fn describe_root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
