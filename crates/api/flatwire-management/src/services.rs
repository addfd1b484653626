//! The rows of `services.csv` that concern one gateway.

use flatwire_model::{ClusterVersion, Network, NetworkIdentity, Service};
use serde::{Deserialize, Serialize};

/// Keeps a page to about 50 kB, so that it delays no message on the same connection for long.
const MAX_PAGE_ROW_COUNT: usize = 128;

/// Consecutive services of one endpoint.
#[derive(Serialize, Deserialize)]
pub struct ServicePage {
    /// The network version in effect.
    pub version: u64,
    /// See [`Self::get_identity`].
    #[serde(default)]
    identity: Option<NetworkIdentity>,
    /// Whether the relay has read its flows from a leader since its start, and so has caught up with the ledger.
    #[serde(default)]
    pub is_registered: bool,
    /// Selects the messages that the gateway may send. A relay of release 0.10.0 omits it.
    #[serde(default = "ClusterVersion::get_implied")]
    pub cluster_version: ClusterVersion,
    /// In the order of that version.
    pub services: Vec<Service>,
    /// The `start_index` of the next page, if there is one.
    pub next_index: Option<usize>,
}

impl ServicePage {
    /// Returns the services of `endpoint` from `start_index` of the network's table on, or none without it.
    pub fn new(
        network: &Network,
        identity: NetworkIdentity,
        is_registered: bool,
        endpoint: &str,
        start_index: Option<usize>,
    ) -> Self {
        let rows = network.services.iter().enumerate().skip(start_index.unwrap_or(usize::MAX));
        let mut rows = rows.filter(|(_, service)| service.has_endpoint(endpoint));
        let services = rows.by_ref().take(MAX_PAGE_ROW_COUNT).map(|(_, service)| service.clone());
        let services = services.collect();
        Self {
            version: network.version,
            identity: Some(identity),
            is_registered,
            cluster_version: network.cluster_version,
            services,
            next_index: rows.next().map(|(index, _)| index),
        }
    }

    /// Returns the identity of the version. A relay before release 0.13.0 states only its number.
    pub fn get_identity(&self) -> NetworkIdentity {
        self.identity.unwrap_or(NetworkIdentity::from_number(self.version))
    }

    /// Appends `page`, or starts again if that belongs to another version.
    pub(crate) fn append_page(&mut self, page: Self) {
        if page.get_identity() == self.get_identity() {
            self.services.extend(page.services);
            self.next_index = page.next_index;
        } else {
            *self = Self { services: Vec::new(), next_index: Some(0), ..page };
        }
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{NamePattern, Principal, Role};

    use crate::ManagementRequest;

    #[test]
    fn gateway_reads_only_its_own_services_without_a_role() {
        let endpoints = vec![NamePattern::new("north-*")];
        let principal = Principal { name: "gateway".into(), endpoints, role: Role::Endpoint };
        for (endpoint, expected) in [("north-gateway", Role::Endpoint), ("east", Role::Observer)] {
            let request = ManagementRequest::Services {
                endpoint: endpoint.into(),
                start_index: Some(0),
                latest_cluster_version: None,
            };
            assert_eq!(request.get_required_role(&principal), expected);
        }
    }
}
