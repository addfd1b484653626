//! The prefixes that must not leave this host outside a tunnel, and the file that keeps them for the next boot.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use anyhow::Context;
use flatwire_config::file::replace_file;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// A part of a peer's prefix that follows the main table, because it is on a link of this host or is its relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Exemption {
    pub subnet: IpNet,
    /// False if it applies only to the packets of this host.
    pub applies_to_forwarding: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct BlockList {
    /// The kernel's routing table that has the prefixes.
    pub table: u32,
    pub prefixes: BTreeSet<IpNet>,
    pub exemptions: BTreeSet<Exemption>,
    /// Whether the host may go back to release 0.12.0, whose routes the blocks must not outrank.
    #[serde(default)]
    pub is_revertible: bool,
}

impl BlockList {
    /// Returns an empty list if `path` does not exist.
    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let read_list = || match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => anyhow::Ok(serde_json::from_slice(&result?)?),
        };
        read_list().with_context(|| format!("cannot read the peers' prefixes from {path:?}"))
    }

    pub(super) fn write(&self, path: &Path) -> anyhow::Result<()> {
        replace_file(path, &serde_json::to_vec(self)?)
            .context("cannot store the peers' prefixes for the next boot")
    }
}
