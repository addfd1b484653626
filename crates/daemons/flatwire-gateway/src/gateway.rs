//! Starts the services, and dispatches the endpoint's deliveries and events to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use flatwire_client::{
    Client, ConnectError, ConnectOptions, Delivery, EndpointEvent, FlowId, Rejection,
};
use flatwire_flow::probe::is_probe;
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::alarm::{AlarmKind, Alarms, log_warning};
use crate::arrival::monitor_clocks;
use crate::catalog::{Catalog, GroupEntry};
use crate::config::{Device, GatewayConfig};
use crate::group::RunningGroup;
use crate::lan::LanMonitor;
use crate::monitor::{GroupDirectory, serve_monitor};
use crate::priority::maintain_priority;
use crate::receipt::{Injection, report_outcomes};
use crate::redundancy::{Partner, StandbyCause};
use crate::table::TableFollower;

/// How long a gateway without services of its own waits for the published ones, before it takes messages.
const FIRST_TABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Twice what the largest table needs for its listeners. Each takes 8 bytes of the kernel's memory.
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 1 << 17;

/// Runs the gateway until an error. It is meant for a single-threaded runtime, on which a message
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
    let lan =
        LanMonitor::start(&config, alarms.clone()).context("cannot monitor the interfaces")?;
    let catalog = Catalog::default().create_successor(config.list_groups(), &lan);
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
        let _ = tokio::time::timeout(FIRST_TABLE_TIMEOUT, first_table.changed()).await;
    }
    let start_services =
        || Services::start(&config.endpoint, catalogs.subscribe(), &alarms, &directory);
    let Some(redundancy) = config.redundancy.clone() else {
        let mut services = start_services();
        services.activate_services(Duration::ZERO);
        services.serve(&connect_client(&config).await?).await;
        bail!(
            "another client took over endpoint {:?}; a redundant pair requires [redundancy]",
            config.endpoint
        );
    };
    let mut partner = Partner::open(redundancy, lan.clone(), alarms.clone());
    let mut cause = StandbyCause::Started;
    loop {
        alarms.raise(AlarmKind::Standby, cause);
        let mut services = start_services();
        let observer_options = ConnectOptions::new(&config.endpoint, config.relays.clone())?;
        let gap_duration = tokio::select! {
            result = partner.wait_for_takeover(cause, observer_options) => result?,
            never = services.follow_catalogs() => match never {},
        };
        services.activate_services(gap_duration);
        let client = Client::start(build_connect_options(&config)?)?;
        cause = tokio::select! {
            () = services.serve(&client) => StandbyCause::Replaced,
            cause = partner.send_active_heartbeats(&client) => cause,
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
        .enable_receiving()
        .enable_probes()
        .protect_senders())
}

/// Fails if a relay refuses the endpoint. A relay that has not started yet is awaited.
async fn connect_client(config: &GatewayConfig) -> Result<Client, ConnectError> {
    match Client::connect(build_connect_options(config)?).await {
        Err(error @ ConnectError::Unreachable { .. }) => {
            log_warning(format!("{error}; retrying"));
            Client::start(build_connect_options(config)?)
        }
        result => result,
    }
}

/// A group, with the tasks that serve its flows while this gateway is active.
struct GroupHandle {
    entry: Arc<GroupEntry>,
    running: Arc<RunningGroup>,
    /// The messages that have no outcome yet. Their flow's rate limits their number.
    outcome_queue: Option<mpsc::UnboundedSender<(Delivery, Injection)>>,
    tasks: JoinSet<()>,
}

impl GroupHandle {
    fn start_flows(&mut self, client: &Client) {
        let ((queue, injections), receiver) = (mpsc::unbounded_channel(), client.clone());
        self.outcome_queue = Some(queue);
        self.tasks.spawn(report_outcomes(injections, move |delivery, is_delivered| {
            receiver.acknowledge_delivery(delivery, is_delivered)
        }));
        self.tasks.spawn(self.running.clone().check_peers(client.clone()));
        if self.entry.group.flow.is_some() {
            self.tasks.spawn(self.running.flow.clone().maintain_flow(client.clone()));
            self.tasks.spawn(self.running.clone().send_probes());
        }
    }
}

impl Drop for GroupHandle {
    fn drop(&mut self) {
        self.running.stop_services();
    }
}

/// The services of one period on standby, and of the active period after it. Dropping it closes their sockets.
struct Services {
    endpoint: Arc<str>,
    catalogs: watch::Receiver<Arc<Catalog>>,
    /// By the name of their flows.
    groups: HashMap<String, GroupHandle>,
    is_active: bool,
    alarms: Arc<Alarms>,
    directory: GroupDirectory,
}

impl Services {
    fn start(
        endpoint: &str,
        catalogs: watch::Receiver<Arc<Catalog>>,
        alarms: &Arc<Alarms>,
        directory: &GroupDirectory,
    ) -> Self {
        let mut services = Self {
            endpoint: endpoint.into(),
            catalogs,
            groups: HashMap::new(),
            is_active: false,
            alarms: alarms.clone(),
            directory: directory.clone(),
        };
        services.apply_catalog(None);
        services
    }

    /// Starts, changes and stops the groups that differ from the latest catalog.
    fn apply_catalog(&mut self, client: Option<&Client>) {
        let catalog = self.catalogs.borrow_and_update().clone();
        let is_obsolete = |name: &String, handle: &mut GroupHandle| {
            catalog.0.get(name).is_none_or(|entry| !entry.group.has_same_flows(&handle.entry.group))
        };
        for (name, handle) in self.groups.extract_if(is_obsolete) {
            handle.running.retire_services();
            self.alarms.remove_flow(&name);
        }
        for (name, entry) in &catalog.0 {
            if let Some(handle) = self.groups.get_mut(name) {
                if !Arc::ptr_eq(&std::mem::replace(&mut handle.entry, entry.clone()), entry) {
                    handle.running.apply_entry(entry);
                }
                continue;
            }
            let running = RunningGroup::start(entry, self.endpoint.clone(), self.alarms.clone());
            if self.is_active {
                running.activate_services(Duration::ZERO);
            }
            let mut handle = GroupHandle {
                entry: entry.clone(),
                running,
                outcome_queue: None,
                tasks: JoinSet::new(),
            };
            client.inspect(|client| handle.start_flows(client));
            self.groups.insert(name.clone(), handle);
        }
        let groups = self.groups.values().map(|handle| Arc::downgrade(&handle.running));
        self.directory.send_replace(groups.collect());
    }

    async fn follow_catalogs(&mut self) -> std::convert::Infallible {
        loop {
            self.catalogs.changed().await.expect("run_gateway holds a sender");
            self.apply_catalog(None);
        }
    }

    /// No gateway may have been active for `gap_duration`.
    fn activate_services(&mut self, gap_duration: Duration) {
        self.is_active = true;
        self.groups.values().for_each(|handle| handle.running.activate_services(gap_duration));
    }

    /// Returns when another client has fenced this one.
    async fn serve(&mut self, client: &Client) {
        self.alarms
            .raise(AlarmKind::Active, format_args!("serving endpoint {}", client.get_endpoint()));
        self.groups.values_mut().for_each(|handle| handle.start_flows(client));
        let mut catalogs = self.catalogs.clone();
        loop {
            tokio::select! {
                result = client.forward_message(|delivery| self.dispatch_delivery(delivery)) => {
                    if result.is_none() {
                        return;
                    }
                }
                event = client.next_event() => match event {
                    None | Some(EndpointEvent::FlowEnded { reason: Rejection::Fenced, .. }) => return,
                    Some(event) => self.dispatch_event(event),
                },
                Ok(()) = catalogs.changed() => self.apply_catalog(Some(client)),
            }
        }
    }

    /// Returns false if no service takes the message, and else `None`, since its outcome follows later.
    fn dispatch_delivery(&self, delivery @ Delivery { flow, .. }: &Delivery) -> Option<bool> {
        let handle = self.groups.get(&flow.name).context("no service has that flow");
        let result =
            handle.and_then(|handle| Ok((handle, handle.running.dispatch_delivery(delivery)?)));
        match result {
            Ok((handle, injection)) => {
                let _ = handle.outcome_queue.as_ref()?.send((delivery.clone(), injection));
                None
            }
            // The peer may have a new version first. If that lasts, it raises `peer_lost`.
            Err(_)
                if is_probe(true, &delivery.payload) && !self.groups.contains_key(&flow.name) =>
            {
                Some(false)
            }
            Err(error) => {
                let detail = format_args!(
                    "a message of flow {:?} from {:?}: {error}",
                    flow.name, flow.source
                );
                self.alarms.raise(AlarmKind::MessageUnexpected, detail);
                Some(false)
            }
        }
    }

    fn dispatch_event(&self, event: EndpointEvent) {
        match event {
            EndpointEvent::FlowState { flow, state } => {
                for group in self.iter_groups(flow) {
                    group.flow.report_state(state);
                    group.supervision.change.notify_one();
                }
            }
            EndpointEvent::FlowEnded { flow, .. } => {
                for group in self.iter_groups(flow) {
                    group.flow.handle_flow_closed();
                    group.supervision.change.notify_one();
                }
            }
            EndpointEvent::Detached { reason, .. } => {
                self.alarms.raise(AlarmKind::RelayRefused, reason)
            }
            _ => {}
        }
    }

    fn iter_groups(&self, id: FlowId) -> impl Iterator<Item = &RunningGroup> {
        let groups = self.groups.values().map(|handle| &*handle.running);
        groups.filter(move |group| {
            group.flow.get_sender().is_some_and(|sender| sender.get_info().flow == id)
        })
    }
}
