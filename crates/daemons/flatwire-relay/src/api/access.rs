//! Authentication of API callers.

use std::collections::HashMap;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use flatwire_model::{NamePattern, Network, Principal, RelayId, Role};
use nix::unistd::Uid;
use tokio::sync::{Notify, watch};
use tonic::transport::server::TlsConnectInfo;
use tonic::{Request, Status};

use super::accounts::{list_accounts, resolve_user_ids};
use super::read_gate::ConnectionInfo;
use crate::failed_logins::lock_failed_logins;

/// What the transport has proved about a caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Identity {
    UnixUser(u32),
    Certificate([u8; 32]),
}

impl Identity {
    /// Reads the identity from the connection of `request`.
    pub(crate) fn from_request<T>(request: &Request<T>) -> Result<Self, Status> {
        let identity = match request.extensions().get::<TlsConnectInfo<ConnectionInfo>>() {
            None => ConnectionInfo::from_request(request).user_id.map(Self::UnixUser),
            Some(connection) => connection
                .peer_certs()
                .and_then(|chain| Some(Self::Certificate(compute_fingerprint(chain.first()?)))),
        };
        identity.ok_or_else(|| Status::unauthenticated("the connection has no peer credentials"))
    }
}

/// Returns the value by which a policy lists the DER-encoded `certificate`.
pub fn compute_fingerprint(certificate: &[u8]) -> [u8; 32] {
    digest(&SHA256, certificate).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// Iterates over the principals of a host with `accounts`; a later one replaces an earlier one. Root and
/// the relay's own user can read the relay's key, so they have every permission unless they are listed.
pub(crate) fn iter_unix_principals(
    accounts: impl Iterator<Item = (u32, Arc<Principal>)>,
) -> impl Iterator<Item = (Identity, Arc<Principal>)> {
    let implicit_accounts = [0, Uid::effective().as_raw()].into_iter().map(|user_id| {
        let (name, endpoints) = (format!("uid {user_id}"), vec![NamePattern::new("*")]);
        (user_id, Arc::new(Principal { name, endpoints, role: Role::Operator }))
    });
    implicit_accounts.chain(accounts).map(|(user_id, user)| (Identity::UnixUser(user_id), user))
}

/// The principals that may use the API.
pub(crate) struct AccessTable {
    relay: RelayId,
    /// The accounts of `relay.toml`.
    configured_accounts: Vec<Principal>,
    /// Each account in effect, and its user ID once that is known.
    accounts: Vec<(Arc<Principal>, Option<u32>)>,
    principals: HashMap<Identity, Arc<Principal>>,
    /// Notified after each network version.
    pub accounts_loaded: Arc<Notify>,
    changes: watch::Sender<()>,
}

impl AccessTable {
    /// Creates the table of `relay`. It blocks while it looks up the accounts.
    pub(crate) fn new(
        configured_accounts: &[Principal],
        network: &Network,
        relay: RelayId,
    ) -> Self {
        let mut table = Self {
            relay,
            configured_accounts: configured_accounts.to_vec(),
            accounts: Vec::new(),
            principals: HashMap::new(),
            accounts_loaded: Arc::default(),
            changes: watch::Sender::default(),
        };
        table.load_credentials(network);
        table.add_user_ids(resolve_user_ids(table.list_account_names()));
        table
    }

    /// Replaces the certificates and accounts with those of `network`. A new account has no access
    /// until [`Self::add_user_ids`] gets its user ID.
    pub(crate) fn load_credentials(&mut self, network: &Network) {
        let accounts = list_accounts(&self.configured_accounts, network, self.relay);
        for ignored in self.configured_accounts.iter().filter(|user| !accounts.contains(user)) {
            tracing::warn!(
                "api.unix_users entry {:?} is ignored: the network version lists the accounts, from users.csv",
                ignored.name
            );
        }
        let find_user_id = |name: &str| {
            name.parse()
                .ok()
                .or_else(|| self.accounts.iter().find(|(user, _)| user.name == name)?.1)
        };
        let accounts =
            accounts.into_iter().map(|user| (Arc::new(user.clone()), find_user_id(&user.name)));
        self.accounts = accounts.collect();
        let credentials = network.policy.credentials.iter();
        self.principals = HashMap::from_iter(credentials.map(|credential| {
            (Identity::Certificate(credential.fingerprint), Arc::new(credential.principal.clone()))
        }));
        self.add_user_ids(Vec::new());
        self.accounts_loaded.notify_one();
    }

    pub(crate) fn list_account_names(&self) -> Vec<String> {
        self.accounts.iter().map(|(user, _)| user.name.clone()).collect()
    }

    /// Stores `user_ids`, and gives each account with a user ID its permissions. An account that
    /// `user_ids` lacks keeps its user ID, since a directory service may be down.
    pub(crate) fn add_user_ids(&mut self, user_ids: Vec<(String, u32)>) {
        self.principals.retain(|identity, _| !matches!(identity, Identity::UnixUser(_)));
        let user_ids = HashMap::<_, _>::from_iter(user_ids);
        for (user, user_id) in &mut self.accounts {
            *user_id = user_ids.get(&user.name).copied().or(*user_id);
        }
        let accounts = self.accounts.iter().filter_map(|(user, id)| Some(((*id)?, user.clone())));
        self.principals.extend(iter_unix_principals(accounts));
        self.changes.send_replace(());
    }

    /// Returns a receiver that is notified whenever a principal may have changed.
    pub(crate) fn subscribe_to_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns whether `identity` belongs to a principal.
    pub(crate) fn has_principal(&self, identity: Identity) -> bool {
        self.principals.contains_key(&identity)
    }

    /// Returns the principal that `identity` belongs to.
    pub(crate) fn get_principal(&self, identity: Identity) -> Result<Arc<Principal>, Status> {
        self.principals.get(&identity).cloned().ok_or_else(|| {
            let message = match identity {
                Identity::UnixUser(user_id) => {
                    format!("user ID {user_id} is not an account of this relay in users.csv")
                }
                Identity::Certificate(fingerprint) => format!(
                    "certificate {} is not in the network's policy",
                    hex::encode(fingerprint)
                ),
            };
            tracing::warn!("authentication failed: {message}");
            lock_failed_logins().add_failure(&message);
            Status::unauthenticated(message)
        })
    }

    /// Checks that `identity` may attach as `endpoint`. The error is the reason for the client.
    pub(crate) fn check_attachment(
        &self,
        identity: Identity,
        endpoint: &str,
    ) -> Result<(), String> {
        let principal =
            self.get_principal(identity).map_err(|status| status.message().to_owned())?;
        flatwire_model::validate_name("endpoint", endpoint)
            .map_err(|_| "the endpoint name is not valid")?;
        if !principal.may_attach(endpoint) {
            let cause = format!("{:?} may not attach as endpoint {endpoint:?}", principal.name);
            lock_failed_logins().add_failure(&cause);
            return Err(cause);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{SiteId, UnixAccount};

    use super::*;

    #[test]
    fn removed_account_loses_access_although_the_configuration_lists_it() {
        let mut network = Network::default();
        let relay = network.add_relay("north-1", SiteId(0)).unwrap();
        let principal =
            Principal { name: "54321".into(), endpoints: Vec::new(), role: Role::Operator };
        let mut table = AccessTable::new(std::slice::from_ref(&principal), &network, relay);
        assert!(table.has_principal(Identity::UnixUser(54_321)));
        for (relays, expected) in [(Some("north-*"), true), (Some("south-*"), false), (None, false)]
        {
            let account = relays.map(|relays| UnixAccount {
                relays: vec![NamePattern::new(relays)],
                principal: principal.clone(),
            });
            network.unix_accounts = Some(Vec::from_iter(account));
            table.load_credentials(&network);
            assert_eq!(table.has_principal(Identity::UnixUser(54_321)), expected, "{relays:?}");
        }
    }

    #[test]
    fn account_follows_its_new_user_id_and_outlasts_a_failed_lookup() {
        let mut network = Network::default();
        let relay = network.add_relay("north-1", SiteId(0)).unwrap();
        let name = "flatwire-test-account".to_owned();
        let principal =
            Principal { name: name.clone(), endpoints: Vec::new(), role: Role::Operator };
        let mut table = AccessTable::new(&[principal], &network, relay);
        for (user_id, expected) in
            [(Some(54_321), [true, false]), (Some(54_322), [false, true]), (None, [false, true])]
        {
            table.load_credentials(&network);
            table.add_user_ids(Vec::from_iter(user_id.map(|id| (name.clone(), id))));
            let actual = [54_321, 54_322].map(|id| table.has_principal(Identity::UnixUser(id)));
            assert_eq!(actual, expected, "user_id = {user_id:?}");
        }
    }
}
