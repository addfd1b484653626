//! The secret with which the clients of one endpoint authenticate each other.
//!
//! It derives from the static keys of the endpoint's homes, so both compute it without a message.
//! It also covers the users that may attach as the endpoint, so a revoked one does not know the next key.

use std::collections::BTreeMap;

use flatwire_crypto::{PrivateKey, SymmetricKey};
use flatwire_model::{ClusterVersion, EndpointId, Network, RelayId};

#[derive(Default)]
pub(crate) struct EndpointKeys {
    private_key: Option<PrivateKey>,
    /// By the public key of the other home. A key agreement is too slow for each request.
    home_secrets: BTreeMap<[u8; 32], SymmetricKey>,
    /// Those of the present network version. So is the search for an endpoint's users.
    keys: BTreeMap<EndpointId, [u8; 32]>,
}

impl EndpointKeys {
    pub(crate) fn new(private_key: PrivateKey) -> Self {
        Self { private_key: Some(private_key), ..Self::default() }
    }

    /// Must follow each change of the network.
    pub(crate) fn clear_keys(&mut self) {
        self.keys.clear();
    }

    /// `other_home` is this relay if `endpoint` has one home.
    pub(crate) fn derive_key(
        &mut self,
        network: &Network,
        other_home: RelayId,
        endpoint: EndpointId,
    ) -> Option<[u8; 32]> {
        let (private_key, public_key) =
            (self.private_key.as_ref()?, network.get_relay(other_home).public_key);
        Some(*self.keys.entry(endpoint).or_insert_with(|| {
            let secret = (self.home_secrets.entry(public_key.0)).or_insert_with(|| {
                private_key.derive_shared_key(&public_key, b"flatwire endpoint key 1")
            });
            *secret.derive_key(&describe_endpoint(network, endpoint)).as_bytes()
        }))
    }
}

/// Returns the name of the endpoint and, since cluster version 4, its users.
fn describe_endpoint(network: &Network, id: EndpointId) -> Vec<u8> {
    let endpoint = network.get_endpoint(id);
    let mut description = endpoint.name.clone().into_bytes();
    if network.cluster_version < ClusterVersion::V4 {
        return description;
    }
    for credential in &network.policy.credentials {
        if credential.principal.may_attach(&endpoint.name) {
            description.extend(b"\0certificate ".iter().chain(&credential.fingerprint));
        }
    }
    let accounts = network.unix_accounts.iter().flatten();
    for account in accounts.filter(|account| account.principal.may_attach(&endpoint.name)) {
        let homes = endpoint.home_relays.iter().map(|&home| &network.get_relay(home).name);
        for home in homes.filter(|home| account.is_on_relay(home)) {
            description.extend(format!("\0account {} {home}", account.principal.name).bytes());
        }
    }
    description
}

#[cfg(test)]
mod tests {
    use flatwire_model::{Credential, NamePattern, Principal, Role, Site, UnixAccount};

    use super::*;

    fn create_private_key(relay: RelayId) -> PrivateKey {
        PrivateKey::from_bytes([relay.to_index() as u8 + 1; 32])
    }

    /// Has three relays, of which the first two are the homes of two endpoints.
    fn create_network() -> Network {
        let mut network = Network::default();
        network.cluster_version = ClusterVersion::V4;
        let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
        let site = network.add_site(site).unwrap();
        for name in ["a", "b", "c"] {
            let relay = network.add_relay(name, site).unwrap();
            network.relays[relay.to_index()].public_key = create_private_key(relay).to_public_key();
        }
        for name in ["west", "east"] {
            network.add_endpoint(name, &[RelayId(0), RelayId(1)]).unwrap();
        }
        network
    }

    fn derive_key(network: &Network, [own, other]: [u16; 2], endpoint: u32) -> Option<[u8; 32]> {
        let mut keys = EndpointKeys::new(create_private_key(RelayId(own)));
        keys.derive_key(network, RelayId(other), EndpointId(endpoint))
    }

    #[test]
    fn only_the_two_homes_derive_the_key_of_an_endpoint() {
        let network = create_network();
        assert_eq!(derive_key(&network, [0, 1], 0), derive_key(&network, [1, 0], 0));
        assert_ne!(derive_key(&network, [0, 1], 0), derive_key(&network, [2, 1], 0));
        assert_ne!(derive_key(&network, [0, 1], 0), derive_key(&network, [0, 1], 1));
    }

    #[test]
    fn each_revocation_changes_the_key_of_only_that_endpoint() {
        let mut network = create_network();
        let endpoints = vec![NamePattern::new("w*")];
        let principal = Principal { name: "gateway".into(), endpoints, role: Role::Endpoint };
        network
            .policy
            .credentials
            .push(Credential { fingerprint: [1; 32], principal: principal.clone() });
        network.unix_accounts =
            Some(vec![UnixAccount { relays: vec![NamePattern::new("*")], principal }]);
        let revocations: [fn(&mut Network); 5] = [
            |network| network.policy.credentials.clear(),
            |network| network.policy.credentials[0].fingerprint = [2; 32],
            |network| network.policy.credentials[0].principal.endpoints.clear(),
            |network| network.unix_accounts = Some(Vec::new()),
            |network| {
                network.unix_accounts.as_mut().unwrap()[0].relays = vec![NamePattern::new("a")]
            },
        ];
        for revoke_user in revocations {
            let mut next = network.clone();
            revoke_user(&mut next);
            assert_ne!(derive_key(&next, [0, 1], 0), derive_key(&network, [0, 1], 0));
            assert_eq!(derive_key(&next, [0, 1], 0), derive_key(&next, [1, 0], 0));
            assert_eq!(derive_key(&next, [0, 1], 1), derive_key(&network, [0, 1], 1));
        }
    }
}
