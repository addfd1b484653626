//! `planner init` and `planner restore`, and the network version with which they create a ledger.

use std::time::Duration;

use flatwire_config::planner_socket::fetch_relay_version;
use flatwire_config::{Adoption, PlannerConfig, SignedNetwork};
use flatwire_model::PublicKey;

use crate::clock::Clock;
use crate::ledger::network_update::format_flow;
use crate::network_sync::{is_planner_replacement, load_planner_key};
use crate::{Backup, LedgerState, PlannerError, Storage, epoch};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Creates the ledger of a new deployment. Fails if this host shows that the deployment has had one.
pub fn initialize_ledger(config: &PlannerConfig) -> Result<(), PlannerError> {
    let network = find_latest_network(config, &[])?;
    let storage = Storage::open_directory(&config.node.state_directory)?;
    storage.check_uninitialized()?;
    if network.get_commit_proof().is_some() {
        return Err(PlannerError::ExistingDeployment(network.get_network().version));
    }
    storage.initialize(network.get_network())
}

/// The flows of a restored ledger. Names have the form `source/name`.
pub struct RestoredFlows {
    /// The number of open flows.
    pub flow_count: usize,
    /// The flows that the network version forbids, which are closed.
    pub closed_flows: Vec<String>,
    /// The open flows that the leader closes unless they have, or it finds, other routes.
    pub untested_flows: Vec<String>,
}

/// Creates a ledger from `backup`, or one without online flows.
pub fn restore_ledger(
    config: &PlannerConfig,
    backup: Option<Backup>,
) -> Result<RestoredFlows, PlannerError> {
    let authority_keys =
        backup.as_ref().map_or(&[][..], |backup| &backup.get_network().authority_keys);
    let latest = find_latest_network(config, authority_keys)?;
    let backup = backup.map_or_else(|| Backup::create_empty(latest.get_network().clone()), Ok)?;
    let committed = Some(latest).filter(|network| network.get_commit_proof().is_some());
    let term = epoch::select_next_term(backup.term, Clock::new(None).read_unix_time_ms());
    let mut state = backup.into_state()?;
    let mut closed_flows = Vec::new();
    if let Some(network) = &committed {
        closed_flows = state.adopt_later_network(network)?;
    }
    let replacement = certify_planner_replacement(config, &state)?;
    if let Some(network) = &replacement {
        let untested_count = state.adoption.untested_flows.len();
        if !state.adopt_later_network(network)?.is_empty()
            || state.adoption.untested_flows.len() > untested_count
        {
            return Err(PlannerError::UnpublishedNetwork(network.get_network().version));
        }
        state.adoption.has_published = true;
    }
    Storage::open_directory(&config.node.state_directory)?.write_initial_state(&state, term)?;
    // The planner passes the stored version to its relay, and relays then forward for new planners.
    if let Some(network) = replacement.or(committed) {
        config.node.store_network(&network)?;
    }
    let untested = state.adoption.untested_flows.iter().filter_map(|&flow| state.get_flow(flow));
    let untested_flows =
        untested.map(|record| format_flow(state.get_network(), &record.grant)).collect();
    Ok(RestoredFlows { flow_count: state.count_open_flows(), closed_flows, untested_flows })
}

/// Returns the latest version that this host or its relay has. `authority_keys` are trusted too.
fn find_latest_network(
    config: &PlannerConfig,
    authority_keys: &[PublicKey],
) -> Result<SignedNetwork, PlannerError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let fetched = runtime.block_on(async {
        tokio::time::timeout(FETCH_TIMEOUT, fetch_relay_version(&config.relay_socket)).await
    });
    let local = config.node.load_network()?;
    // Without a running relay, the leader adopts the relays' version later.
    let Ok(Ok(Some(committed))) = fetched else { return Ok(local) };
    match config.node.select_adoption(&local, &committed) {
        Ok(Adoption::Ignore) if local.get_commit_proof().is_some() => Ok(local),
        Err(error) if committed.check_signer(authority_keys).is_err() => Err(error.into()),
        _ => Ok(committed),
    }
}

/// Signs a commit proof for a later `network_file` that changes the planners, which is how a lost
/// majority is replaced. Any other file without a proof may have been refused, and is ignored.
///
/// The proof keeps the rank of `state`. The file may be one that was published long ago, and must then
/// not replace the versions that followed it.
fn certify_planner_replacement(
    config: &PlannerConfig,
    state: &LedgerState,
) -> Result<Option<SignedNetwork>, PlannerError> {
    let installed = config.node.read_installed_network()?;
    let (known, proposed) = (state.get_committed_network(), installed.get_network());
    if !is_planner_replacement(&installed, known) {
        return Ok(None);
    }
    installed.check_successor(known)?;
    let name = &config.node.name;
    let id =
        proposed.find_planner(name).ok_or_else(|| PlannerError::UnknownPlanner(name.clone()))?;
    let key = load_planner_key(&config.node, proposed, id)?;
    Ok(Some(installed.certify_commit(state.adoption.network_rank, &key)?))
}
