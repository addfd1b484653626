//! Compares the meaning of identifiers between two network versions, without the versions.

use flatwire_model::Network;
use serde::{Deserialize, Serialize};

use crate::messages::encode;

/// A checksum of what the relay, link and endpoint identifiers of one network version refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentifierDigest {
    version: u64,
    /// The numbers of relays, links and endpoints.
    counts: [usize; 3],
    checksum: u32,
}

impl IdentifierDigest {
    /// Computes the digest of all identifiers of `network`.
    pub fn new(network: &Network) -> Self {
        let counts = [network.relays.len(), network.links.len(), network.endpoints.len()];
        Self { version: network.version, counts, checksum: compute_checksum(network, counts) }
    }

    /// Returns whether `network` is no earlier version, and gives these identifiers the same meaning.
    pub fn is_prefix_of(&self, network: &Network) -> bool {
        self.version <= network.version && self.checksum == compute_checksum(network, self.counts)
    }
}

fn compute_checksum(
    network: &Network,
    [relay_count, link_count, endpoint_count]: [usize; 3],
) -> u32 {
    let relays = network.relays.iter().take(relay_count).map(|relay| &relay.name);
    let links = network.links.iter().take(link_count).map(|link| link.relays);
    let endpoints = network.endpoints.iter().take(endpoint_count).map(|endpoint| &endpoint.name);
    crc32fast::hash(&encode(&(
        Vec::from_iter(relays),
        Vec::from_iter(links),
        Vec::from_iter(endpoints),
    )))
}
