//! Start-up and the main loop.

use std::time::Duration;

use anyhow::Context;
use flatwire_config::{RelayConfig, SignedNetwork};
use flatwire_crypto::{PrivateKey, generate_seed};
use flatwire_model::{AdminState, Network, RelayId};
use flatwire_node::RelayCore;
use flatwire_pacer::RelayClock;
use flatwire_proto::ForwarderCommand;
use flatwire_sys::memory::{prefault_block, retain_freed_memory};
use flatwire_sys::thread::{get_affinity, set_affinity, set_normal_priority};
use flatwire_sys::vm_generation::VmGeneration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::api::access::AccessTable;
use crate::api::{check_api_config, start_api};
use crate::driver::{Driver, SharedDriver, run_ticks};
use crate::event_log::{Recorder, WriterGuard, start_writer};
use crate::faults::set_fault;
use crate::host_speed::monitor_speed;
use crate::interfaces::check_neighbors_file;
use crate::link_sockets::list_local_links;
use crate::listener::bind_unix_listener;
use crate::management::peer::serve_peer_requests;
use crate::operations::{NODE_KEY_RESOURCE, RestartRequest, UpdateState, start_updates};
use crate::pacer::Pacer;
use crate::planner_socket::serve_planners;
use crate::rejected_links::RejectedLinks;
use crate::scheduling::schedule_event_loop;
use crate::state_directory::lock_state_directory;

/// Free memory that a relay which can have paced attachments makes resident at its start.
const RESIDENT_HEAP_BYTES: usize = 24 << 20;
const STATISTICS_INTERVAL: Duration = Duration::from_secs(1);

/// Runs a relay on the calling thread until SIGTERM or SIGINT.
pub fn run_relay(config: RelayConfig, clock: RelayClock) -> anyhow::Result<()> {
    let _state_lock = lock_state_directory(&config.node.state_directory)?;
    // Returning memory interrupts the pacer's core, and a first access can stall a virtual machine.
    retain_freed_memory();
    if config.api.tls.is_some() {
        prefault_block(Vec::with_capacity(RESIDENT_HEAP_BYTES));
    }
    let cpus = get_affinity()?;
    let vm_generation = VmGeneration::open_host_device();
    let mut network = config.node.load_network()?;
    loop {
        let Err(error) = run_version(&config, network, clock.clone(), vm_generation) else {
            return Ok(());
        };
        let request = error.downcast::<RestartRequest>()?;
        tracing::warn!("{request}");
        network = request.0;
        set_normal_priority()?;
        set_affinity(&cpus)?;
    }
}

fn run_version(
    config: &RelayConfig,
    network: SignedNetwork,
    clock: RelayClock,
    vm_generation: VmGeneration,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .on_thread_start(|| drop(set_normal_priority()))
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let (driver, _event_writer) = start_driver(config, &network, clock)?;
        let mut tasks = start_tasks(config, &driver, vm_generation).await?;
        tasks.spawn(monitor_speed(driver.clone()));
        tasks.spawn(schedule_event_loop(driver.clone()));
        start_updates(&driver, network, &mut tasks);
        let result = tokio::select! {
            Some(result) = tasks.join_next() => result?,
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        };
        driver.lock().recorder.record_failed_logins(u64::MAX);
        driver.update(|driver| driver.recorder.record_stop());
        // A TLS session may hold the driver through its certificate verifier.
        driver.lock().paced_attachments = Default::default();
        result?;
        tracing::info!("relay stopped");
        Ok(())
    })
}

/// Validates `config` and the files that it names, without binding a socket or writing a file.
pub fn check_config(config: &RelayConfig) -> anyhow::Result<SignedNetwork> {
    let signed = config.node.load_network()?;
    let network = signed.get_network();
    let relay = find_relay(config, network)?;
    config.node.load_key(network.get_relay(relay).public_key)?;
    list_local_links(config, network, relay)?;
    check_neighbors_file(config)?;
    check_api_config(&config.api, network, relay)?;
    Ok(signed)
}

fn find_relay(config: &RelayConfig, network: &Network) -> anyhow::Result<RelayId> {
    let (name, version) = (&config.node.name, network.version);
    let relay = network
        .find_relay(name)
        .filter(|&relay| network.get_relay(relay).state != AdminState::Removed);
    relay.with_context(|| format!("network version {version} has no relay {name:?}"))
}

/// Without the listed key the relay starts with another, which a later version may list.
fn load_identity(config: &RelayConfig, network: &Network) -> anyhow::Result<(RelayId, PrivateKey)> {
    let relay = find_relay(config, network)?;
    let listed_key = config.node.load_key(network.get_relay(relay).public_key);
    set_fault(NODE_KEY_RESOURCE, listed_key.as_ref().err());
    let key = listed_key.or_else(|error| config.node.list_keys().pop().ok_or(error))?;
    Ok((relay, key.to_private_key()))
}

fn start_driver(
    config: &RelayConfig,
    signed: &SignedNetwork,
    clock: RelayClock,
) -> anyhow::Result<(SharedDriver, WriterGuard)> {
    let name = &config.node.name;
    let network = signed.get_network().clone();
    let version = network.version;
    let (relay, private_key) = load_identity(config, &network)?;
    let access = AccessTable::new(&config.api.unix_users, &network, relay);
    let pacer = Pacer::start(config, &network, relay, &clock)?;
    // Threads that start after the pacer inherit `pacer.other_cores`.
    let (entries, event_writer) =
        start_writer(clock.now_ns(), &config.node.state_directory, &network)?;
    let recorder = Recorder::new(clock.now_ns(), entries, relay, network.clone());
    let alternate_keys =
        config.node.read_alternate_keys(&network, flatwire_model::NodeId::Relay(relay));
    let link_keys = config.node.read_link_keys(&network, relay);
    let mut core = RelayCore::new(clock.now_ns(), relay, network, private_key, generate_seed());
    core.set_alternate_keys(alternate_keys);
    core.set_pre_shared_keys(link_keys);
    tracing::info!(name, network_version = version, "relay started");
    let updates = UpdateState::new(config.clone());
    let driver = Driver::new(core, pacer, clock, access, recorder, updates, signed.get_identity());
    Ok((SharedDriver::new(driver), event_writer))
}

async fn start_tasks(
    config: &RelayConfig,
    driver: &SharedDriver,
    vm_generation: VmGeneration,
) -> anyhow::Result<JoinSet<anyhow::Result<()>>> {
    let mut tasks = JoinSet::new();
    tasks.spawn(serve_peer_requests(driver.clone()));
    tasks.spawn(run_ticks(driver.clone(), config.padding, vm_generation));
    tasks.spawn(run_periodic_work(driver.clone()));
    tasks.spawn(run_recorder_ticks(driver.clone()));
    if let Some(path) = &config.api.planner_socket {
        tasks.spawn(serve_planners(bind_unix_listener(path)?, driver.clone()));
    }
    start_api(&config.api, driver, &mut tasks).await?;
    Ok(tasks)
}

/// Statistics have a fixed interval, so that status queries cause no work on the pacer thread.
async fn run_periodic_work(driver: SharedDriver) -> anyhow::Result<()> {
    let mut rejected_links = RejectedLinks::default();
    loop {
        driver.update(|driver| {
            rejected_links.check_links(driver.core.list_links());
            driver.pacer.send_command(ForwarderCommand::ReportStatistics);
            driver.pacer.check_sockets();
            driver.recorder.record_failed_logins(driver.clock.now_ns());
            driver.recorder.expire_trips(driver.clock.now_ns(), driver.core.get_down_links());
        });
        sleep(STATISTICS_INTERVAL).await;
    }
}

async fn run_recorder_ticks(driver: SharedDriver) -> anyhow::Result<()> {
    let clock = driver.lock().clock.clone();
    loop {
        driver.lock().recorder.handle_tick(clock.now_ns());
        sleep(Recorder::TICK_INTERVAL).await;
    }
}
