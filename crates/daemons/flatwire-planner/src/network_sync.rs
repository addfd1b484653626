//! Exchanges committed network versions between a planner's ledger, its disk and its relay.

use flatwire_config::planner_socket::follow_relay_versions;
use flatwire_config::{Adoption, NodeConfig, PlannerConfig, SecretKey, SignedNetwork};
use flatwire_model::{Network, PlannerId};
use tokio::sync::watch;

use crate::ledger::network_update::extract_network;
use crate::{PlannerError, PlannerHandle};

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

/// Returns whether `installed` is an uncommitted version after `known` that changes the planners.
pub(crate) fn is_planner_replacement(installed: &SignedNetwork, known: &Network) -> bool {
    let proposed = installed.get_network();
    installed.get_commit_proof().is_none()
        && proposed.version > known.version
        && proposed.planners != known.planners
}

/// The network version of a planner process.
pub(crate) struct NetworkSync {
    config: NodeConfig,
    pub current: SignedNetwork,
    to_relay: watch::Sender<Option<SignedNetwork>>,
    pub from_relay: watch::Receiver<Option<SignedNetwork>>,
    /// The rank and number of the latest version that [`Self::certify_ledger_version`] has handled.
    ledger_version: Option<(u64, u64)>,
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

    /// Adopts the version that the relay sent last. One whose signer this planner does not know yet
    /// reaches it through the log instead.
    pub(crate) fn adopt_relay_version(&mut self) -> Adoption {
        let Some(committed) = self.from_relay.borrow_and_update().clone() else {
            return Adoption::Ignore;
        };
        match self.config.select_adoption(&self.current, &committed) {
            Ok(adoption) => self.adopt_version(committed, adoption),
            Err(error) => {
                tracing::warn!(%error, "ignoring the relay's network version; if the planner does not catch up, `flatwire fetch` it into network_file");
                Adoption::Ignore
            }
        }
    }

    /// Gives a replacement of planners the rank of the relay's version, as `restore` does if the relay runs.
    pub(crate) fn raise_replacement_rank(&mut self, id: PlannerId) -> Option<Adoption> {
        let committed = self.from_relay.borrow().clone()?;
        let rank = committed.get_commit_order()?.rank;
        let installed = self.config.read_installed_network().ok()?;
        if rank <= self.current.get_commit_order()?.rank
            || installed.get_network() != self.current.get_network()
            || !is_planner_replacement(&installed, committed.get_network())
        {
            return None;
        }
        installed.check_successor(committed.get_network()).ok()?;
        let key = load_planner_key(&self.config, installed.get_network(), id).ok()?;
        Some(self.adopt_version(installed.certify_commit(rank, &key).ok()?, Adoption::Confirm))
    }

    /// Signs the commit proof of the ledger's version once, and adopts that version.
    pub(crate) fn certify_ledger_version(
        &mut self,
        planner: &PlannerHandle,
        id: PlannerId,
    ) -> Adoption {
        if !planner.get_status().is_trusted {
            return Adoption::Ignore;
        }
        let (network, archive, rank) = planner.read_state(|state| {
            let archive = state.get_network_update().archive.clone();
            (state.get_committed_network().clone(), archive, state.adoption.network_rank)
        });
        let order = Some((rank, network.version));
        if std::mem::replace(&mut self.ledger_version, order) == order
            || order < self.current.get_commit_order().map(|order| (order.rank, order.version))
        {
            return Adoption::Ignore;
        }
        let signed = match archive {
            Some(archive) => extract_network(&archive, &network).ok(),
            // The ledger holds no signature of its initial version.
            None => [Ok(self.current.clone()), self.config.read_installed_network()]
                .into_iter()
                .flatten()
                .find(|signed| *signed.get_network() == network),
        };
        let Some(signed) = signed else { return Adoption::Ignore };
        let key = load_planner_key(&self.config, &network, id);
        match key.map(|key| signed.certify_commit(rank, &key)) {
            Ok(Ok(committed)) => {
                // The ledger has checked the signer against versions that this process has missed.
                let adoption = self.config.select_adoption(&self.current, &committed);
                return self.adopt_version(committed, adoption.unwrap_or(Adoption::Restart));
            }
            Ok(Err(_)) => tracing::warn!(network.version, "the network has removed this planner"),
            Err(error) => {
                tracing::error!(network.version, %error, "cannot load this planner's key")
            }
        }
        Adoption::Ignore
    }

    fn adopt_version(&mut self, committed: SignedNetwork, adoption: Adoption) -> Adoption {
        if adoption == Adoption::Ignore
            || committed.get_commit_order() == self.current.get_commit_order()
        {
            return Adoption::Ignore;
        }
        if let Err(error) = self.config.store_network(&committed) {
            tracing::error!(%error, "cannot store the network version; the next start fetches it from the relay");
        }
        self.to_relay.send_replace(Some(committed.clone()));
        self.current = committed;
        // This version may list the signer of one that was ignored.
        self.from_relay.mark_changed();
        adoption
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
