//! Exchanges committed network versions between a planner's ledger, its disk and its relay.

use std::time::Duration;

use flatwire_config::planner_socket::{fetch_relay_version, follow_relay_versions};
use flatwire_config::{Adoption, NodeConfig, PlannerConfig, SecretKey, SignedNetwork};
use flatwire_model::{Network, PlannerId};
use tokio::sync::watch;

use crate::ledger::network_update::extract_network;
use crate::{PlannerError, PlannerHandle};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the key that `network` lists for `planner`.
pub(crate) fn load_planner_key(
    config: &NodeConfig,
    network: &Network,
    planner: PlannerId,
) -> Result<SecretKey, PlannerError> {
    let entry = network.planners.get(planner.to_index());
    let entry = entry.ok_or_else(|| PlannerError::UnknownPlanner(config.name.clone()))?;
    Ok(config.load_key(entry.public_key)?)
}

/// Returns the version for a new or restored ledger: the latest committed one that this host or its
/// relay has seen. A later `network_file` takes precedence only if it changes the planners, which is
/// how a lost majority is replaced.
pub fn select_ledger_network(config: &PlannerConfig) -> Result<SignedNetwork, PlannerError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let fetched = runtime.block_on(async {
        tokio::time::timeout(FETCH_TIMEOUT, fetch_relay_version(&config.relay_socket)).await
    });
    let mut network = config.node.load_network()?;
    // Without a running relay, the leader adopts the relays' version later.
    if let Ok(Ok(Some(committed))) = fetched
        && config.node.select_adoption(&network, &committed)? != Adoption::Ignore
    {
        network = committed;
    }
    let installed = config.node.read_installed_network()?;
    let (known, proposed) = (network.get_network(), installed.get_network());
    let replaces_planners = proposed.version > known.version && proposed.planners != known.planners;
    Ok(if replaces_planners { installed } else { network })
}

/// The network version of a planner process.
pub(crate) struct NetworkSync {
    config: NodeConfig,
    pub current: SignedNetwork,
    to_relay: watch::Sender<Option<SignedNetwork>>,
    pub from_relay: watch::Receiver<Option<SignedNetwork>>,
    /// The latest version of the ledger that [`Self::certify_ledger_version`] has handled.
    ledger_version: Option<u64>,
}

impl NetworkSync {
    /// Spawns the task that stays connected to the relay.
    pub(crate) fn start(config: &PlannerConfig, current: SignedNetwork) -> Self {
        let (to_relay, local) = watch::channel(Some(current.clone()));
        let (remote, from_relay) = watch::channel(None);
        let relay_socket = config.relay_socket.clone();
        // A relay that stops can close one connection without an answer.
        let mut refusal_count = 0_u64;
        tokio::spawn(async move {
            let report_refusal = |is_refused| {
                refusal_count = if is_refused { refusal_count + 1 } else { 0 };
                if refusal_count == 3 {
                    tracing::error!(
                        "the local relay refuses this planner of release {}: release mismatch, or the planner's account lacks the operator role",
                        env!("CARGO_PKG_VERSION")
                    );
                }
            };
            follow_relay_versions(&relay_socket, local, &remote, report_refusal).await
        });
        Self { config: config.node.clone(), current, to_relay, from_relay, ledger_version: None }
    }

    /// Adopts the version that the relay sent last.
    pub(crate) fn adopt_relay_version(&mut self) -> Result<Adoption, PlannerError> {
        let committed = self.from_relay.borrow_and_update().clone();
        committed.map_or(Ok(Adoption::Ignore), |committed| self.adopt_version(committed))
    }

    /// Signs the commit proof of the ledger's version once, and adopts that version.
    pub(crate) fn certify_ledger_version(
        &mut self,
        planner: &PlannerHandle,
        id: PlannerId,
    ) -> Result<Adoption, PlannerError> {
        let status = planner.get_status();
        if !status.is_trusted || self.ledger_version >= Some(status.network_version) {
            return Ok(Adoption::Ignore);
        }
        let (network, archive) = planner.read_state(|state| {
            (state.get_committed_network().clone(), state.get_network_update().archive.clone())
        });
        self.ledger_version = Some(network.version);
        let signed = match archive {
            _ if network.version < self.current.get_network().version
                && self.current.get_commit_proof().is_some() =>
            {
                None
            }
            Some(archive) => extract_network(&archive, &network).ok(),
            // The ledger holds no signature of its initial version.
            None => [Ok(self.current.clone()), self.config.read_installed_network()]
                .into_iter()
                .flatten()
                .find(|signed| *signed.get_network() == network),
        };
        let Some(signed) = signed else { return Ok(Adoption::Ignore) };
        let key = load_planner_key(&self.config, &network, id);
        match key.map(|key| signed.certify_commit(&key)) {
            Ok(Ok(committed)) => return self.adopt_version(committed),
            Ok(Err(_)) => tracing::warn!(network.version, "the network has removed this planner"),
            Err(error) => {
                tracing::error!(network.version, %error, "cannot load this planner's key")
            }
        }
        Ok(Adoption::Ignore)
    }

    fn adopt_version(&mut self, committed: SignedNetwork) -> Result<Adoption, PlannerError> {
        let adoption = self.config.select_adoption(&self.current, &committed)?;
        let is_known = adoption == Adoption::Confirm && self.current.get_commit_proof().is_some();
        if adoption == Adoption::Ignore || is_known {
            return Ok(Adoption::Ignore);
        }
        if let Err(error) = self.config.store_network(&committed) {
            tracing::error!(%error, "cannot store the network version; the next start fetches it from the relay");
        }
        self.to_relay.send_replace(Some(committed.clone()));
        self.current = committed;
        Ok(adoption)
    }

    /// Passes the current version to `planner`, if it is known to be committed.
    pub(crate) fn inform_planner(&self, planner: &PlannerHandle, id: PlannerId) {
        if self.current.get_commit_proof().is_some() {
            let key = load_planner_key(&self.config, self.current.get_network(), id);
            planner
                .handle_committed_network(&self.current, key.ok().map(|key| key.to_private_key()));
        }
    }
}
