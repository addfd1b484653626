//! Starts the gateway, and moves it between the active and the standby role.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use flatwire_client::{Client, ConnectError, ConnectOptions};
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::alarm::{AlarmKind, Alarms, log_warning};
use crate::arrival::monitor_clocks;
use crate::catalog::Catalog;
use crate::config::{Device, GatewayConfig};
use crate::dispatch::Services;
use crate::handover::{accept_role, hand_over_role};
use crate::lan::LanMonitor;
use crate::monitor::{GroupDirectory, serve_monitor};
use crate::priority::maintain_priority;
use crate::redundancy::{Partner, StandbyCause, TAKEOVER_TIMEOUT, Takeover};
use crate::table::TableFollower;
use crate::udp::persist_ports;

/// How long a gateway without services of its own waits for the published ones, before it takes messages.
const FIRST_TABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Twice what the largest table needs for its listeners. Each takes 8 bytes of the kernel's memory.
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 1 << 17;
/// How long a gateway that has handed over still reports the outcomes of its last deliveries.
const LINGER_DURATION: Duration = Duration::from_millis(100);

/// Runs the gateway until an error or, in a pair, until `SIGTERM`. It is meant for a single-threaded runtime, on which a message
/// passes from a device to the relay without waking another thread.
pub async fn run_gateway(config: GatewayConfig) -> anyhow::Result<()> {
    // Unlike a missing interface, a missing capability cannot appear later.
    if config.services.iter().any(|service| matches!(service.device, Device::Goose { .. })) {
        Socket::new(Domain::PACKET, Type::RAW, None)
            .context("a GOOSE service requires CAP_NET_RAW")?;
    }
    reserve_descriptors();
    let (config, alarms) = (Arc::new(config), Alarms::new());
    alarms.start_logger(config.syslog_socket.clone())?;
    persist_ports(config.port_file.clone(), alarms.clone());
    let lan =
        LanMonitor::start(&config, alarms.clone()).context("cannot monitor the interfaces")?;
    let catalog = Catalog::default().create_successor(0, config.list_groups(), &lan);
    let catalogs = watch::Sender::new(Arc::new(catalog));
    let (directory, mut first_table) = (GroupDirectory::default(), catalogs.subscribe());
    TableFollower {
        config: config.clone(),
        lan: lan.clone(),
        alarms: alarms.clone(),
        catalogs: catalogs.clone(),
    }
    .start_thread()?;
    tokio::spawn(maintain_priority());
    tokio::spawn(monitor_clocks());
    tokio::spawn(serve_monitor(config.monitor_address, alarms.clone(), directory.clone()));
    if config.services.is_empty() {
        let _ = timeout(FIRST_TABLE_TIMEOUT, first_table.changed()).await;
    }
    let start_services =
        || Services::start(&config.endpoint, catalogs.subscribe(), &alarms, &directory);
    let Some(redundancy) = config.redundancy.clone() else {
        let mut services = start_services();
        services.open_sockets(Duration::ZERO);
        let client = connect_client(&config).await?;
        services.start_serving(&client, false);
        services.serve(&client).await;
        bail!(
            "another client took over endpoint {:?}; a redundant pair requires [redundancy]",
            config.endpoint
        );
    };
    let mut partner = Partner::open(redundancy, lan.clone(), alarms.clone());
    let (mut cause, mut terminate) = (StandbyCause::Started, signal(SignalKind::terminate())?);
    loop {
        alarms.raise(AlarmKind::Standby, cause);
        let mut services = start_services();
        let observer_options = ConnectOptions::new(&config.endpoint, config.relays.clone())?;
        let takeover = tokio::select! {
            result = partner.wait_for_takeover(cause, observer_options) => result?,
            never = services.follow_catalogs() => match never {},
            _ = terminate.recv() => return Ok(()),
        };
        let (offer_time, options) = (Instant::now(), build_connect_options(&config)?);
        let (client, gap_duration) = match takeover {
            Takeover::Failure { gap_duration } => (None, gap_duration),
            Takeover::Offer => {
                match accept_role(&mut partner, &mut services, options.clone()).await {
                    Ok(client) => (Some(client), Duration::ZERO),
                    Err(_) => (None, offer_time.elapsed() + TAKEOVER_TIMEOUT),
                }
            }
        };
        let is_resumed = client.is_some();
        if !is_resumed {
            services.start_takeover(partner.has_later_table());
        }
        let client = client.map_or_else(|| Client::start(options.enable_receiving()), Ok)?;
        services.open_sockets(gap_duration);
        services.start_serving(&client, is_resumed);
        cause = tokio::select! {
            () = services.serve(&client) => StandbyCause::Replaced,
            cause = partner.send_active_heartbeats(&client) => cause,
            _ = terminate.recv() => {
                if partner.has_standby() {
                    let detail = match hand_over_role(&mut partner, &mut services, &client).await {
                        Ok(()) => "stopping; the partner continues the sessions".to_owned(),
                        Err(error) => {
                            drop(client);
                            format!("stopping; the handover failed, because {error}")
                        }
                    };
                    alarms.raise(AlarmKind::Standby, detail);
                    services.close_sockets();
                    sleep(LINGER_DURATION).await;
                }
                return Ok(());
            }
        };
    }
}

/// Has the kernel enlarge the table of file descriptors now. Each later doubling would block the
/// forwarding thread for an RCU grace period, which takes tens of milliseconds on a busy host.
fn reserve_descriptors() {
    let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(0, |(soft_limit, _)| soft_limit);
    let last_descriptor = limit.min(MAX_RESERVED_DESCRIPTOR_COUNT) as i32 - 1;
    if let Ok(descriptor) = fcntl(std::io::stderr(), FcntlArg::F_DUPFD_CLOEXEC(last_descriptor)) {
        let _ = nix::unistd::close(descriptor);
    }
}

fn build_connect_options(config: &GatewayConfig) -> Result<ConnectOptions, ConnectError> {
    Ok(ConnectOptions::new(&config.endpoint, config.relays.clone())?
        .enable_probes()
        .protect_senders())
}

/// Fails if a relay refuses the endpoint. A relay that has not started yet is awaited.
async fn connect_client(config: &GatewayConfig) -> Result<Client, ConnectError> {
    match Client::connect(build_connect_options(config)?.enable_receiving()).await {
        Err(error @ ConnectError::Unreachable { .. }) => {
            log_warning(format!("{error}; retrying"));
            Client::start(build_connect_options(config)?.enable_receiving())
        }
        result => result,
    }
}
