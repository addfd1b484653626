//! The binary encoding of a network in ledger formats 2 to 6, whose network files have format version 2.

use serde::Deserialize;

use super::version_3::NetworkFields;

/// Version 2 of [`crate::Network`]. It is version 3 without `mtu` and `unix_accounts`.
#[derive(Deserialize)]
pub struct Network(NetworkFields<(), ()>);

impl From<Network> for crate::Network {
    fn from(old: Network) -> Self {
        let mut network = old.0.into_network(|()| None, |()| None);
        network.add_address_groups();
        network
    }
}
