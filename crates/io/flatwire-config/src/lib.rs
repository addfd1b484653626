//! The signed network file, key files and per-node configuration files.

#[cfg(doc)]
#[doc = include_str!("network_versions.md")]
pub mod network_versions {}

mod authority;
mod commit_proof;
mod delegation;
mod deployment;
mod document;
pub mod file;
mod format;
mod keys;
mod node;
pub mod planner_socket;
mod pre_shared_key;
mod relay;
mod signed;
mod version_1;

pub use authority::{EncryptedKey, ExternalSigner, KeyFile, Signer};
pub use commit_proof::{CommitOrder, CommitProof};
pub use deployment::{Deployment, NodeFiles, write_deployment};
pub use file::FormatVersion;
pub use flatwire_text::FileError;
pub use keys::{KeyKind, SecretKey};
pub use node::{Adoption, NodeConfig, PlannerConfig};
pub use pre_shared_key::{PRE_SHARED_KEY_EXTENSION, PreSharedKey};
pub use relay::{
    ApiConfig, DEFAULT_API_SOCKET, LinkOverride, NEIGHBORS_FILE_NAME, PacerConfig, PaddingConfig,
    RelayConfig, TlsConfig,
};
pub use signed::{SignedNetwork, UpdateError};
