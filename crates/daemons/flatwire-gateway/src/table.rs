//! Follows the gateway's rows of `services.csv` through the network versions of its home relays.
//!
//! A thread of its own fetches and compares the rows, since thousands would delay the forwarding thread.
//! It also leaves the gateway's alarms at those relays.

use std::sync::Arc;
use std::time::Duration;

use flatwire_client::{ConnectError, RelayChannel};
use flatwire_management::{ManagementClient, ServicePage};
use flatwire_model::NetworkIdentity;
use tokio::sync::watch;

use crate::alarm::{AlarmKind, Alarms};
use crate::alarm_list::GatewayRun;
use crate::alarm_upload::{collect_subjects, store_alarms};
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
        let mut applied_version = None;
        let run = GatewayRun {
            endpoint: self.config.endpoint.clone(),
            id: rand::random(),
            partner: self.config.redundancy.as_ref().map(|redundancy| redundancy.partner),
            start: std::time::Instant::now(),
        };
        for home in &homes {
            let home = home.clone().with_timeout(REQUEST_TIMEOUT);
            tokio::spawn(store_alarms(home, run.clone(), self.alarms.clone()));
        }
        loop {
            let mut answers = Vec::new();
            for home in &homes {
                let poll = home.clone().with_timeout(POLL_TIMEOUT);
                if let Ok(page) = poll.get_service_version(&self.config.endpoint).await {
                    let (identity, is_registered) = (page.get_identity(), page.is_registered);
                    answers.push(HomeAnswer { home, identity, is_registered });
                }
            }
            if let Some((HomeAnswer { home, identity, .. }, ranked_identity)) =
                select_version(applied_version, homes.len(), answers)
            {
                let home = home.clone().with_timeout(REQUEST_TIMEOUT);
                match home.list_services(&self.config.endpoint).await {
                    Ok(page) if page.get_identity() == identity => {
                        self.apply_version(page);
                        applied_version = Some(ranked_identity);
                    }
                    // The home has changed its version since the poll.
                    Ok(_) => {}
                    Err(error) => {
                        let version = identity.version;
                        let detail =
                            format_args!("cannot read the services of version {version}: {error}");
                        self.alarms.raise(AlarmKind::RelayRefused, detail);
                    }
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn apply_version(&self, page: ServicePage) {
        let ServicePage { version, cluster_version, services: rows, .. } = page;
        let groups = self.config.list_groups_with(&rows, |row, cause| {
            self.alarms.raise_for_device(&row.name, AlarmKind::DeviceError, "", cause);
        });
        self.alarms.set_subjects(collect_subjects(&groups));
        let previous = self.catalogs.borrow().clone();
        self.catalogs.send_replace(Arc::new(previous.create_successor(version, groups, &self.lan)));
        self.alarms.set_table_version(version, cluster_version);
    }
}

/// The version that a home runs.
struct HomeAnswer<H> {
    home: H,
    identity: NetworkIdentity,
    is_registered: bool,
}

/// Returns the answer with the greatest version, if that may replace `applied_version`. A home may have
/// started on an old disk, so the gateway goes back from a committed version, as after a rollback of the
/// whole grid, only if all `home_count` homes have answered and a leader has served the selected one.
///
/// A home that states only a number gets the highest known rank, so that numbers decide. The second
/// result is the answer's identity with that rank.
fn select_version<H>(
    applied_version: Option<NetworkIdentity>,
    home_count: usize,
    answers: Vec<HomeAnswer<H>>,
) -> Option<(HomeAnswer<H>, NetworkIdentity)> {
    let is_complete = answers.len() == home_count;
    let identities = answers.iter().map(|answer| answer.identity).chain(applied_version);
    let commit_rank = identities.filter_map(|identity| identity.commit_rank).max();
    let add_rank = |identity: NetworkIdentity| match identity.commit_rank {
        None if identity.is_number_only() => NetworkIdentity { commit_rank, ..identity },
        _ => identity,
    };
    let applied_version = applied_version.map(add_rank);
    let latest = answers
        .into_iter()
        .max_by_key(|answer| (add_rank(answer.identity), answer.is_registered))?;
    let identity = add_rank(latest.identity);
    let may_go_back =
        is_complete && (latest.is_registered || latest.identity.commit_rank.is_none());
    (identity.may_replace(applied_version) && (Some(identity) > applied_version || may_go_back))
        .then_some((latest, identity))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_identity(commit_rank: Option<u64>, version: u64, digest: u8) -> NetworkIdentity {
        NetworkIdentity { commit_rank, version, digest: [digest; 32] }
    }

    fn select_identity(
        applied: Option<NetworkIdentity>,
        identities: &[NetworkIdentity],
        is_registered: bool,
    ) -> Option<NetworkIdentity> {
        let answers =
            identities.iter().map(|&identity| HomeAnswer { home: (), identity, is_registered });
        select_version(applied, 2, answers.collect()).map(|(_, identity)| identity)
    }

    #[test]
    fn outdated_home_alone_takes_no_service_away() {
        let create_committed = |version| create_identity(Some(0), version, 1);
        for (versions, is_registered, expected) in [
            (&[][..], true, None),
            (&[4], true, None),
            (&[4, 5], true, None),
            (&[6], false, Some(6)),
            (&[6, 4], false, Some(6)),
            (&[3, 4], true, Some(4)),
            (&[3, 4], false, None),
        ] {
            let identities = Vec::from_iter(versions.iter().copied().map(create_committed));
            let actual = select_identity(Some(create_committed(5)), &identities, is_registered);
            assert_eq!(actual, expected.map(create_committed), "{versions:?}");
        }
    }

    #[test]
    fn version_without_a_proof_runs_only_until_the_first_committed_one() {
        let refused = create_identity(None, 2, 9);
        assert_eq!(select_identity(None, &[refused], false), Some(refused));
        for committed in [1, 2].map(|version| create_identity(Some(0), version, 1)) {
            assert_eq!(select_identity(None, &[committed, refused], true), Some(committed));
            assert_eq!(select_identity(Some(refused), &[committed], false), Some(committed));
            assert_eq!(select_identity(Some(committed), &[refused, refused], true), None);
        }
    }

    #[test]
    fn version_of_a_restored_ledger_replaces_one_of_the_same_or_a_higher_number() {
        let restored = create_identity(Some(7), 2, 1);
        for lost in [2, 3].map(|version| create_identity(Some(0), version, 9)) {
            assert_eq!(select_identity(Some(lost), &[restored], false), Some(restored));
            assert_eq!(select_identity(Some(restored), &[lost, restored], true), None);
        }
    }

    #[test]
    fn home_that_states_only_a_number_is_compared_by_number() {
        let committed = create_identity(Some(7), 5, 1);
        let [earlier, equal, later] = [4, 5, 6].map(NetworkIdentity::from_number);
        let followed = create_identity(Some(7), 6, 0);
        for (applied, identities, expected) in [
            (Some(committed), &[later][..], Some(followed)),
            (Some(committed), &[committed, later], Some(followed)),
            (None, &[committed, later], Some(followed)),
            (Some(followed), &[committed, later], None),
            (Some(followed), &[committed], None),
            (Some(committed), &[committed, equal], None),
            (Some(committed), &[earlier], None),
            (Some(later), &[committed], None),
            (Some(committed), &[earlier, earlier], Some(create_identity(Some(7), 4, 0))),
        ] {
            assert_eq!(select_identity(applied, identities, false), expected, "{identities:?}");
        }
    }
}
