//! The cluster versions that the gateways at this relay support. Each gateway, active or on standby, states
//! its latest in the poll for its services.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use flatwire_model::{ClusterVersion, EndpointId};

/// Exceeds the time between two polls of a gateway whose other home does not answer.
const POLL_LIFETIME: Duration = Duration::from_secs(3);

/// The time of the latest poll for each endpoint and version. The members of a pair may differ.
#[derive(Default)]
pub(crate) struct GatewayVersions(BTreeMap<(EndpointId, ClusterVersion), Instant>);

impl GatewayVersions {
    /// A gateway of release 0.10.0 states no `latest_version`.
    pub(crate) fn record_poll(
        &mut self,
        now: Instant,
        endpoint: EndpointId,
        latest_version: Option<ClusterVersion>,
    ) {
        let version = latest_version
            .unwrap_or(ClusterVersion::V1)
            .clamp(ClusterVersion::V1, ClusterVersion::LATEST);
        self.0.insert((endpoint, version), now);
    }

    /// Lists the endpoints that have a running gateway without support for `version`.
    pub(crate) fn list_outdated(&self, now: Instant, version: ClusterVersion) -> Vec<EndpointId> {
        let outdated = self
            .0
            .iter()
            .filter(|&(&(_, latest), &time)| latest < version && now - time < POLL_LIFETIME);
        outdated.map(|(&(endpoint, _), _)| endpoint).collect()
    }
}
