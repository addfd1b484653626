//! Follows the gateway's rows of `services.csv` through the network versions of its home relays.
//!
//! A thread of its own fetches and compares the rows, since thousands would delay the forwarding thread.
//! It also leaves the gateway's alarms at those relays.

use std::sync::Arc;
use std::time::Duration;

use flatwire_client::{ConnectError, RelayChannel};
use flatwire_management::{ManagementClient, ServicePage};
use tokio::sync::watch;

use crate::alarm::{AlarmKind, Alarms};
use crate::alarm_list::store_alarms;
use crate::catalog::Catalog;
use crate::config::GatewayConfig;
use crate::lan::LanMonitor;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a home that does not answer delays the poll of the other.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct TableFollower {
    pub config: Arc<GatewayConfig>,
    pub lan: Arc<LanMonitor>,
    pub alarms: Arc<Alarms>,
    /// Gets a new catalog for each version.
    pub catalogs: watch::Sender<Arc<Catalog>>,
}

impl TableFollower {
    /// Starts the thread, which ends with the process.
    pub(crate) fn start_thread(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::spawn(move || runtime.block_on(self.follow_versions()));
        Ok(())
    }

    /// Fails only if a relay's address is invalid, which also stops the forwarding thread.
    async fn follow_versions(self) -> Result<(), ConnectError> {
        let connect = |address| Ok(ManagementClient::new(RelayChannel::new(address)?));
        let homes: Vec<_> =
            self.config.relays.iter().cloned().map(connect).collect::<Result<_, ConnectError>>()?;
        let (mut applied_version, run_id) = (None, rand::random());
        for home in &homes {
            let home = home.clone().with_timeout(REQUEST_TIMEOUT);
            tokio::spawn(store_alarms(
                home,
                self.config.endpoint.clone(),
                run_id,
                self.alarms.clone(),
            ));
        }
        loop {
            let mut versions = Vec::new();
            for home in &homes {
                let poll = home.clone().with_timeout(POLL_TIMEOUT);
                versions.extend(
                    poll.get_service_version(&self.config.endpoint)
                        .await
                        .map(|version| (version, home)),
                );
            }
            if let Some((version, home)) = select_version(applied_version, homes.len(), versions) {
                match self.apply_version(&home.clone().with_timeout(REQUEST_TIMEOUT)).await {
                    Ok(fetched_version) => applied_version = Some(fetched_version),
                    Err(error) => {
                        let detail =
                            format_args!("cannot read the services of version {version}: {error}");
                        self.alarms.raise(AlarmKind::RelayRefused, detail);
                    }
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the version whose rows are now in the catalog.
    async fn apply_version(&self, home: &ManagementClient) -> Result<u64, ConnectError> {
        let ServicePage { version, cluster_version, services: rows, .. } =
            home.list_services(&self.config.endpoint).await?;
        let groups = self.config.list_groups_with(&rows, |row, cause| {
            let detail = format_args!("the service of services.csv does not run: {cause}");
            self.alarms.raise_for_device(&row.name, AlarmKind::DeviceError, "", detail);
        });
        let previous = self.catalogs.borrow().clone();
        self.catalogs.send_replace(Arc::new(previous.create_successor(groups, &self.lan)));
        self.alarms.set_table_version(version, cluster_version);
        Ok(version)
    }
}

/// Returns the highest of the `versions` of the homes that answered, unless it is applied. An earlier one
/// than that, as after a rollback, counts only if all `home_count` homes have answered.
fn select_version<H>(
    applied_version: Option<u64>,
    home_count: usize,
    versions: Vec<(u64, H)>,
) -> Option<(u64, H)> {
    let is_complete = versions.len() == home_count;
    let latest = versions.into_iter().max_by_key(|(version, _)| *version);
    latest.filter(|&(version, _)| {
        Some(version) > applied_version || is_complete && Some(version) != applied_version
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outdated_home_alone_takes_no_service_away() {
        for (versions, expected) in [
            (&[][..], None),
            (&[4], None),
            (&[4, 5], None),
            (&[6], Some(6)),
            (&[6, 4], Some(6)),
            (&[3, 4], Some(4)),
        ] {
            let versions = versions.iter().map(|&version| (version, ())).collect();
            assert_eq!(select_version(Some(5), 2, versions).map(|(version, ())| version), expected);
        }
    }
}
