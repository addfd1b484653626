//! Authentication of API callers.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Context;
use aws_lc_rs::digest::{SHA256, digest};
use flatwire_model::{NamePattern, Network, Principal, Role};
use nix::unistd::{Uid, User};
use tonic::transport::server::TlsConnectInfo;
use tonic::{Request, Status};

use super::read_gate::ConnectionInfo;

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

/// The principals that may use the API.
pub(crate) struct AccessTable(HashMap<Identity, Arc<Principal>>);

impl AccessTable {
    /// Root and the relay's own user can read the relay's key, so they have every permission
    /// unless `unix_users` lists them.
    pub(crate) fn new(unix_users: &[Principal], network: &Network) -> Self {
        let mut table = Self(HashMap::new());
        for user_id in [0, Uid::effective().as_raw()] {
            let endpoints = vec![NamePattern::new("*")];
            let principal =
                Principal { name: format!("uid {user_id}"), endpoints, role: Role::Operator };
            table.0.insert(Identity::UnixUser(user_id), Arc::new(principal));
        }
        for principal in unix_users {
            match resolve_user_id(&principal.name) {
                Ok(user_id) => {
                    _ = table.0.insert(Identity::UnixUser(user_id), Arc::new(principal.clone()))
                }
                // A deleted account must not keep the relay from forwarding.
                Err(error) => tracing::error!("{error}"),
            }
        }
        table.load_credentials(network);
        table
    }

    /// Replaces the certificates with those of `network`.
    pub(crate) fn load_credentials(&mut self, network: &Network) {
        self.0.retain(|identity, _| matches!(identity, Identity::UnixUser(_)));
        for credential in &network.policy.credentials {
            self.0.insert(
                Identity::Certificate(credential.fingerprint),
                Arc::new(credential.principal.clone()),
            );
        }
    }

    /// Returns whether `identity` belongs to a principal.
    pub(crate) fn has_principal(&self, identity: Identity) -> bool {
        self.0.contains_key(&identity)
    }

    /// Returns the principal that `identity` belongs to.
    pub(crate) fn get_principal(&self, identity: Identity) -> Result<Arc<Principal>, Status> {
        self.0.get(&identity).cloned().ok_or_else(|| {
            let message = match identity {
                Identity::UnixUser(user_id) => {
                    format!("user ID {user_id} is not in api.unix_users")
                }
                Identity::Certificate(fingerprint) => format!(
                    "certificate {} is not in the network's policy",
                    hex::encode(fingerprint)
                ),
            };
            tracing::warn!("authentication failed: {message}");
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
            return Err(format!("{:?} may not attach as endpoint {endpoint:?}", principal.name));
        }
        Ok(())
    }
}

/// Converts an account name, or a number, to a user ID.
pub(crate) fn resolve_user_id(name: &str) -> anyhow::Result<u32> {
    if let Ok(user_id) = name.parse() {
        return Ok(user_id);
    }
    let user =
        User::from_name(name)?.with_context(|| format!("api.unix_users: unknown user {name:?}"))?;
    Ok(user.uid.as_raw())
}
