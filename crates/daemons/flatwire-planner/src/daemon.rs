//! The planner process: its configuration, its relay socket and its status file.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use flatwire_config::planner_socket::connect_to_relay;
use flatwire_config::{Adoption, PlannerConfig, SignedNetwork};
use flatwire_model::{Network, PlannerId};
use flatwire_sys::vm_generation::VmGeneration;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

use crate::backup::{BackupServer, send_backup};
use crate::network_sync::{NetworkSync, load_planner_key};
use crate::raft::list_members;
use crate::{PlannerError, PlannerHandle, PlannerOptions, Storage, start_planner};

/// The file in the state directory that holds the [`RoleStatus`].
pub const STATUS_FILE_NAME: &str = "status.json";
const STATUS_INTERVAL: Duration = Duration::from_millis(20);
/// The transport, the service, the state machine and the Raft core can each keep a thread busy.
const RUNTIME_THREAD_COUNT: usize = 4;
const MAX_DEFAULT_SEARCH_THREAD_COUNT: usize = 8;

/// The role of a running planner, for supervisors on the same host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleStatus {
    /// Whether the planner leads and is ready to admit flows.
    pub is_leader: bool,
    /// Whether the planner has passed the boot rule.
    pub is_trusted: bool,
    /// The Raft term.
    pub term: u64,
}

/// Returns the builder of the runtime on which the daemon runs its planner.
pub fn create_runtime_builder() -> tokio::runtime::Builder {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(RUNTIME_THREAD_COUNT).enable_all();
    builder
}

/// Returns the default `search_thread_count`, which leaves half of the cores to the local relay.
pub fn select_search_thread_count() -> io::Result<usize> {
    Ok((std::thread::available_parallelism()?.get() / 2).min(MAX_DEFAULT_SEARCH_THREAD_COUNT))
}

/// Runs the planner of `config` until SIGTERM or SIGINT. The boot rule does not wait for the
/// planners named in `lost_planner_names`.
pub fn run_planner(
    config: &PlannerConfig,
    lost_planner_names: &[String],
) -> Result<(), PlannerError> {
    let vm_generation = VmGeneration::open_host_device();
    let mut network = config.node.load_network()?;
    let mut storage = Storage::open_or_replace(&config.node.state_directory)?;
    let status_file = config.node.state_directory.join(STATUS_FILE_NAME);
    loop {
        write_status(&status_file, &RoleStatus::default())?;
        let runtime = create_runtime_builder().build()?;
        let result = runtime.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            let mut interrupt = signal(SignalKind::interrupt())?;
            let sync = NetworkSync::start(config, network.clone());
            tokio::select! {
                result = serve_version(config, lost_planner_names, storage.clone(), sync, &status_file, vm_generation) => result.map(Some),
                _ = terminate.recv() => Ok(None),
                _ = interrupt.recv() => Ok(None),
            }
        });
        runtime.shutdown_background();
        if let Err(error @ PlannerError::DivergedLedger(_)) = &result {
            storage = storage.replace_diverged_file(&config.node.state_directory, error)?;
            continue;
        }
        let Ok(Some(next)) = result else {
            return result
                .and(write_status(&status_file, &RoleStatus::default()).map_err(Into::into));
        };
        network = next;
        tracing::info!(
            version = network.get_network().version,
            "restarting with the committed network"
        );
        storage.wait_until_unshared();
    }
}

/// Runs the planner until it must restart, and returns the version with which it does.
async fn serve_version(
    config: &PlannerConfig,
    lost_planner_names: &[String],
    storage: Storage,
    mut sync: NetworkSync,
    status_file: &Path,
    vm_generation: VmGeneration,
) -> Result<SignedNetwork, PlannerError> {
    let options = wait_for_options(config, lost_planner_names, &mut sync).await?;
    let (id, options) = (options.id, PlannerOptions { vm_generation, ..options });
    if sync.current.get_commit_proof().is_some() {
        storage.update_restored_voters(sync.current.get_network())?;
    }
    let cluster_version = sync.current.get_network().cluster_version;
    let (outbound, inbound) = connect_to_relay(config.relay_socket.clone(), id, cluster_version);
    let mut planner = start_planner(options, storage.clone(), inbound, outbound);
    sync.inform_planner(&planner, id);
    let backup_server = BackupServer::bind(&config.node.state_directory)?;
    let mut status = RoleStatus::default();
    loop {
        let adoption = tokio::select! {
            error = planner.wait_for_failure() => return Err(error),
            Ok(stream) = backup_server.accept_client() => {
                send_backup(&planner, stream);
                Adoption::Ignore
            }
            Ok(()) = sync.from_relay.changed() => {
                let adoption = storage.is_newly_restored()?.then(|| sync.raise_replacement_rank(id));
                adoption.flatten().unwrap_or_else(|| sync.adopt_relay_version())
            }
            () = tokio::time::sleep(STATUS_INTERVAL) => sync.certify_ledger_version(&planner, id),
        };
        update_status(&planner, status_file, &mut status)?;
        match adoption {
            Adoption::Ignore => {}
            Adoption::Restart => return Ok(sync.current),
            // The boot rule polls the planners of the version with which it started.
            Adoption::Apply if !status.is_trusted => return Ok(sync.current),
            // A sole voter lacks a committed version only if it has lost entries. Those may have added voters.
            Adoption::Apply
                if planner.get_status().voters == [id]
                    && planner.read_state(|state| state.get_network().version)
                        < sync.current.get_network().version =>
            {
                return Ok(sync.current);
            }
            // The proof permits `update_restored_voters`.
            Adoption::Apply | Adoption::Confirm
                if storage.is_newly_restored()?
                    && BTreeSet::from_iter(planner.get_status().voters)
                        != list_members(sync.current.get_network()) =>
            {
                return Ok(sync.current);
            }
            Adoption::Apply | Adoption::Confirm => sync.inform_planner(&planner, id),
        }
    }
}

/// After a key rotation, the local version can list a key that no longer exists. The relay's cannot,
/// unless it is older than `network_file`, as on a planner's new host that was cut off.
async fn wait_for_options(
    config: &PlannerConfig,
    lost_planner_names: &[String],
    sync: &mut NetworkSync,
) -> Result<PlannerOptions, PlannerError> {
    let result = load_options(config, lost_planner_names, sync.current.get_network());
    let error = match &result {
        Err(error @ PlannerError::Config(_)) if !config.node.list_keys().is_empty() => error,
        Err(error @ PlannerError::UnknownPlanner(name)) if *name != config.node.name => error,
        _ => return result,
    };
    tracing::warn!(%error, "waiting for the relay's network version, which may list another key or planner");
    let _ = sync.from_relay.wait_for(Option::is_some).await;
    loop {
        sync.adopt_relay_version();
        let result = load_options(config, lost_planner_names, sync.current.get_network());
        let may_catch_up = result.is_err()
            && config.node.read_installed_network().is_ok_and(|installed| {
                installed.get_network().version > sync.current.get_network().version
                    && load_options(config, lost_planner_names, installed.get_network()).is_ok()
            });
        if !may_catch_up || sync.from_relay.changed().await.is_err() {
            return result;
        }
    }
}

fn load_options(
    config: &PlannerConfig,
    lost_planner_names: &[String],
    network: &Arc<Network>,
) -> Result<PlannerOptions, PlannerError> {
    let id = find_planner(network, &config.node.name)?;
    let private_key = load_planner_key(&config.node, network, id)?.to_private_key();
    let lost_planners = lost_planner_names.iter().map(|name| find_planner(network, name));
    Ok(PlannerOptions {
        search_thread_count: config.search_thread_count.or(Some(select_search_thread_count()?)),
        lost_planners: lost_planners.collect::<Result<BTreeSet<_>, _>>()?,
        node_config: Some(config.node.clone()),
        ..PlannerOptions::new(id, network.clone(), private_key, flatwire_crypto::generate_seed())
    })
}

fn find_planner(network: &Network, name: &str) -> Result<PlannerId, PlannerError> {
    network.find_planner(name).ok_or_else(|| PlannerError::UnknownPlanner(name.to_owned()))
}

fn update_status(
    planner: &PlannerHandle,
    status_file: &Path,
    written: &mut RoleStatus,
) -> io::Result<()> {
    let current = planner.get_status();
    let (is_leader, is_trusted, term) =
        (planner.is_leader(), current.is_trusted, current.version.term);
    let status = RoleStatus { is_leader, is_trusted, term };
    if status != *written {
        tracing::info!(is_leader, is_trusted, term, "role changed");
        write_status(status_file, &status)?;
        *written = status;
    }
    Ok(())
}

/// Replaces the file atomically. It describes a running process, so it need not be durable.
fn write_status(status_file: &Path, status: &RoleStatus) -> io::Result<()> {
    let temporary_file = status_file.with_extension("tmp");
    fs::write(&temporary_file, serde_json::to_vec(status)?)?;
    fs::rename(temporary_file, status_file)
}
