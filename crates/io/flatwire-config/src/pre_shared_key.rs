//! The files of links' pre-shared keys.

use std::path::Path;

use flatwire_crypto::{SymmetricKey, generate_seed};
use flatwire_model::{LinkId, Network, RelayId};
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::file::{FormatVersion, create_secret_file, read_toml};

/// The extension of these files in a key directory.
pub const PRE_SHARED_KEY_EXTENSION: &str = "psk";

/// The content of a file that both ends of one link hold.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PreSharedKey {
    format_version: FormatVersion,
    /// The names of the link's relays. No other link uses the key, which would tell it to a third relay.
    relays: [String; 2],
    #[serde(with = "hex")]
    secret: [u8; 32],
}

impl PreSharedKey {
    /// Generates a key for the link between `relays`, and stores it at `path`. Fails if `path` exists.
    pub fn create(path: &Path, relays: [String; 2]) -> Result<Self, FileError> {
        let key = Self { format_version: FormatVersion, relays, secret: generate_seed() };
        let text = toml::to_string(&key).map_err(|error| FileError::new(path, error))?;
        create_secret_file(path, text.as_bytes())?;
        Ok(key)
    }

    /// Reads the key at `path`, which must be unreadable by other accounts.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        flatwire_text::check_secret_permissions(path)?;
        read_toml(path)
    }

    /// Returns the key in the form that handshakes use.
    pub fn to_symmetric_key(&self) -> SymmetricKey {
        SymmetricKey::from_bytes(self.secret)
    }

    /// Returns whether the key is that of a link between `relays`, in either order.
    pub fn has_relays(&self, [a, b]: [&str; 2]) -> bool {
        self.relays == [a, b] || self.relays == [b, a]
    }

    /// Finds the key's link among those of `relay`.
    pub(crate) fn find_link(&self, network: &Network, relay: RelayId) -> Option<LinkId> {
        let mut ports = network.get_relay(relay).ports.iter();
        let get_names = |port| network.get_link(port).relays.map(|id| &*network.get_relay(id).name);
        ports.rfind(|&&port| self.has_relays(get_names(port))).map(|port| port.to_link())
    }
}
