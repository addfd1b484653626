//! The groups of one gateway, and the dispatch of the endpoint's deliveries and events to them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::Context;
use flatwire_client::{Client, Delivery, EndpointEvent, FlowId, Rejection};
use flatwire_flow::probe::is_probe;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::alarm::{AlarmKind, Alarms};
use crate::arrival::drain_sockets;
use crate::catalog::{Catalog, GroupEntry};
use crate::device_socket::Listener;
use crate::group::{BATCH_SIZE, RunningGroup, Stage, Transition};
use crate::handover::{Activation, HandoverState, PacketList, Timeline};
use crate::inheritance::assign_listeners;
use crate::message::ServiceId;
use crate::monitor::GroupDirectory;
use crate::receipt::{Injection, report_outcomes};

const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long a successor waits for its first table if the predecessor names none, since there may be none.
const UNKNOWN_TABLE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The resumed groups whose tasks start in one `RESUME_INTERVAL`. Hundreds at once would delay the waiting trips.
const RESUME_BATCH_SIZE: usize = 4;
const RESUME_INTERVAL: Duration = Duration::from_millis(1);
/// The time that those trips get before the first.
const RESUME_DELAY: Duration = Duration::from_millis(40);

/// The messages that have no outcome yet. Their flow's rate limits their number.
type OutcomeQueue = mpsc::UnboundedSender<(Delivery, Injection)>;

/// A group, with the tasks that serve its flows while this gateway is active.
struct GroupHandle {
    entry: Arc<GroupEntry>,
    running: Arc<RunningGroup>,
    /// With the task that empties it, from the first delivery on.
    outcomes: OnceLock<(OutcomeQueue, JoinSet<()>)>,
    tasks: JoinSet<()>,
}

impl GroupHandle {
    /// Starts to supervise and maintain the flow, unless that has happened.
    fn start_flows(&mut self, client: &Client) {
        if !self.tasks.is_empty() {
            return;
        }
        let running = self.running.clone();
        self.spawn_task(running.clone().check_peers(client.clone()));
        if self.entry.group.flow.is_some() {
            self.spawn_task(running.flow.clone().maintain_flow(client.clone()));
            self.spawn_task(running.send_probes());
        }
    }

    /// The task ends with the export of the sessions. Aborting those of all groups would delay the handover.
    fn spawn_task(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        let (flow, mut task) = (self.running.flow.clone(), Box::pin(task));
        self.tasks.spawn(std::future::poll_fn(move |context| match flow.gate.is_closed() {
            true => Poll::Ready(()),
            false => task.as_mut().poll(context),
        }));
    }

    fn queue_outcome(&self, client: &Client, delivery: &Delivery, injection: Injection) {
        let (queue, _) = self.outcomes.get_or_init(|| {
            let ((queue, injections), client) = (mpsc::unbounded_channel(), client.clone());
            let task = report_outcomes(injections, move |delivery, is_delivered| {
                client.acknowledge_delivery(delivery, is_delivered)
            });
            (queue, JoinSet::from_iter([task]))
        });
        let _ = queue.send((delivery.clone(), injection));
    }
}

impl Drop for GroupHandle {
    fn drop(&mut self) {
        self.running.stop_services();
    }
}

/// The services of one period on standby, and of the active period after it. Dropping it closes their sockets.
pub(crate) struct Services {
    endpoint: Arc<str>,
    catalogs: watch::Receiver<Arc<Catalog>>,
    /// By the name of their flows.
    groups: HashMap<String, GroupHandle>,
    is_active: bool,
    /// That of the catalog which runs.
    table_version: u64,
    /// Whether a handover has started, whose successor waits only for `table_version`.
    is_table_fixed: bool,
    /// Whether the partner ran the rows of the next catalog when this gateway took over.
    has_outdated_catalog: bool,
    /// The resumed and the new groups whose tasks have yet to start, and when the next ones do.
    resumed_names: Vec<String>,
    resume_time: Instant,
    alarms: Arc<Alarms>,
    directory: GroupDirectory,
}

impl Services {
    pub(crate) fn start(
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
            table_version: 0,
            is_table_fixed: false,
            has_outdated_catalog: false,
            resumed_names: Vec::new(),
            resume_time: Instant::now(),
            alarms: alarms.clone(),
            directory: directory.clone(),
        };
        services.apply_catalog(None);
        services
    }

    /// Starts, changes and stops the groups that differ from the latest catalog.
    fn apply_catalog(&mut self, client: Option<&Client>) {
        let catalog = self.catalogs.borrow_and_update().clone();
        self.table_version = catalog.version;
        if std::mem::take(&mut self.has_outdated_catalog) {
            self.report_missed_rows(&catalog);
        }
        let mut transition = Transition {
            batches_trips: self.is_active && self.count_changed_trips(&catalog) > BATCH_SIZE,
            listeners: self.pass_listeners(&catalog),
        };
        let is_obsolete = |name: &String, handle: &mut GroupHandle| {
            catalog
                .groups
                .get(name)
                .is_none_or(|entry| !entry.group.has_same_flows(&handle.entry.group))
        };
        for (name, handle) in self.groups.extract_if(is_obsolete) {
            handle.running.retire_services(&transition);
            self.alarms.remove_flow(&name);
        }
        for (name, entry) in &catalog.groups {
            if let Some(handle) = self.groups.get_mut(name) {
                if !Arc::ptr_eq(&std::mem::replace(&mut handle.entry, entry.clone()), entry) {
                    handle.running.apply_entry(entry, &mut transition);
                }
                continue;
            }
            let running = RunningGroup::start(
                entry,
                &mut transition,
                self.endpoint.clone(),
                self.alarms.clone(),
            );
            if self.is_active {
                let activation = Activation { time: Instant::now(), gap_duration: Duration::ZERO };
                running.flow.gate.activate(activation);
                running.advance_stage(Stage::Active);
            }
            let mut handle = GroupHandle {
                entry: entry.clone(),
                running,
                outcomes: OnceLock::new(),
                tasks: JoinSet::new(),
            };
            match client {
                Some(_) if transition.batches_trips => self.resumed_names.push(name.clone()),
                Some(client) => handle.start_flows(client),
                None => {}
            }
            self.groups.insert(name.clone(), handle);
        }
        let groups = self.groups.values().map(|handle| Arc::downgrade(&handle.running));
        self.directory.send_replace(groups.collect());
    }

    /// Returns the listeners that the services of the changed groups of `catalog` inherit.
    fn pass_listeners(&self, catalog: &Catalog) -> HashMap<ServiceId, Listener> {
        let mut previous = HashMap::new();
        for (name, handle) in &self.groups {
            if catalog.groups.get(name).is_none_or(|entry| !Arc::ptr_eq(entry, &handle.entry)) {
                handle.running.collect_listeners(&mut previous);
            }
        }
        if previous.is_empty() {
            return HashMap::new();
        }
        let entries = catalog.groups.iter().filter(|(name, entry)| {
            self.groups.get(*name).is_none_or(|handle| !Arc::ptr_eq(entry, &handle.entry))
        });
        let services = entries.flat_map(|(_, entry)| &entry.group.services);
        assign_listeners(&previous, services, self.is_active.then_some(&self.alarms))
    }

    /// Returns the number of services with trips that `catalog` starts or stops.
    fn count_changed_trips(&self, catalog: &Catalog) -> usize {
        let (mut services, mut change_count) = (HashSet::new(), 0);
        for (name, handle) in &self.groups {
            if catalog.groups.get(name).is_none_or(|entry| !Arc::ptr_eq(entry, &handle.entry)) {
                services.extend(handle.running.list_trip_services());
            }
        }
        for (name, entry) in &catalog.groups {
            let handle = self.groups.get(name);
            if handle.is_none_or(|handle| !Arc::ptr_eq(entry, &handle.entry)) {
                let is_kept =
                    handle.is_some_and(|handle| handle.entry.group.has_same_flows(&entry.group));
                let trips = entry.group.services.iter().filter(|service| service.carries_trips);
                change_count += trips
                    .filter(|service| !(is_kept && services.remove(&Arc::as_ptr(service))))
                    .count();
            }
        }
        change_count + services.len()
    }

    /// Raises an alarm for each flow whose rows in `catalog` no gateway has run since the takeover.
    fn report_missed_rows(&self, catalog: &Catalog) {
        for (name, entry) in catalog.groups.iter().filter(|(_, entry)| entry.group.flow.is_some()) {
            if self.groups.get(name).is_none_or(|handle| !Arc::ptr_eq(&handle.entry, entry)) {
                let detail = "the takeover may have lost messages of rows that were not yet loaded";
                self.alarms.raise_for_device(name, AlarmKind::MessageFailed, "", detail);
            }
        }
    }

    pub(crate) async fn follow_catalogs(&mut self) -> std::convert::Infallible {
        loop {
            self.catalogs.changed().await.expect("run_gateway holds a sender");
            self.apply_catalog(None);
        }
    }

    /// No gateway may have been active for `gap_duration`.
    pub(crate) fn open_sockets(&mut self, gap_duration: Duration) {
        self.is_active = true;
        let activation = Activation { time: Instant::now(), gap_duration };
        for group in self.iter_running() {
            group.flow.gate.activate(activation);
            group.advance_stage(Stage::Active);
        }
    }

    /// Keeps the packets that the partner may have forwarded out of the new sessions of a takeover.
    pub(crate) fn start_takeover(&mut self, has_outdated_catalog: bool) {
        self.has_outdated_catalog = has_outdated_catalog;
        self.iter_running().for_each(|group| group.flow.gate.start_fencing());
    }

    /// `is_resumed` is whether `client` continues the partner's sessions.
    pub(crate) fn start_serving(&mut self, client: &Client, is_resumed: bool) {
        self.resume_time = Instant::now() + RESUME_DELAY;
        for (name, handle) in &mut self.groups {
            let has_session =
                handle.entry.group.flow.is_none() || handle.running.flow.get_sender().is_some();
            match is_resumed && has_session {
                true => self.resumed_names.push(name.clone()),
                false => handle.start_flows(client),
            }
        }
        self.alarms
            .raise(AlarmKind::Active, format_args!("serving endpoint {}", client.get_endpoint()));
    }

    fn start_resumed_batch(&mut self, client: &Client) {
        let first_index = self.resumed_names.len().saturating_sub(RESUME_BATCH_SIZE);
        for name in self.resumed_names.drain(first_index..) {
            if let Some(handle) = self.groups.get_mut(&name) {
                handle.start_flows(client);
            }
        }
        self.resume_time = Instant::now() + RESUME_INTERVAL;
    }

    fn iter_running(&self) -> impl Iterator<Item = &Arc<RunningGroup>> {
        self.groups.values().map(|handle| &handle.running)
    }

    pub(crate) fn get_table_version(&self) -> u64 {
        self.table_version
    }

    /// Returns the version of the table, which no longer changes.
    pub(crate) fn start_recording(&mut self, client: &Client) -> u64 {
        self.apply_catalog(Some(client));
        self.is_table_fixed = true;
        self.iter_running().for_each(|group| group.flow.gate.start_recording());
        self.table_version
    }

    /// Stops reading packets and sending probes. Lists each group's recorded packets.
    pub(crate) fn stop_sending(&self, export_time: Instant) -> BTreeMap<String, PacketList> {
        let lists = self.groups.iter().map(|(name, handle)| {
            handle.running.flow.gate.close();
            (name, handle.running.flow.gate.list_packets(export_time))
        });
        lists
            .filter(|(_, packets)| !packets.is_empty())
            .map(|(name, packets)| (name.clone(), packets))
            .collect()
    }

    /// Unlike dropping the services, this lets the outcomes of the last deliveries still be reported.
    pub(crate) fn close_sockets(&self) {
        self.iter_running().for_each(|group| group.stop_services());
    }

    /// Waits until the services are those of `partner_version` of `services.csv`, or of a later one.
    pub(crate) async fn wait_for_table(&mut self, partner_version: Option<u64>) {
        let start = Instant::now();
        let is_current = |alarms: &Alarms| match partner_version {
            Some(version) => alarms.get_table_version() >= version,
            None => {
                alarms.get_cluster_version().is_some() || start.elapsed() >= UNKNOWN_TABLE_TIMEOUT
            }
        };
        while !is_current(&self.alarms) {
            tokio::time::sleep(QUEUE_POLL_INTERVAL).await;
        }
        self.apply_catalog(None);
    }

    /// Opens the sockets of [`Stage::Overlap`]. Every packet that arrives after the return waits in its socket.
    pub(crate) async fn start_overlap(&self) {
        self.iter_running().for_each(|group| group.advance_stage(Stage::Overlap));
        while self.iter_running().any(|group| group.has_queued_services()) {
            tokio::time::sleep(QUEUE_POLL_INTERVAL).await;
        }
        drain_sockets().await;
        self.iter_running().for_each(|group| group.flow.gate.close());
    }

    /// Continues the partner's sessions in `client`.
    pub(crate) fn resume_sessions(
        &self,
        client: &Client,
        mut state: HandoverState,
        timeline: Timeline,
    ) {
        for resumed in client.resume_sessions(state.sessions, timeline.export.earliest.elapsed()) {
            if let Some(handle) = self.groups.get(&resumed.sender.get_info().name) {
                handle.running.flow.resume_sender(client, resumed);
            }
        }
        for (name, handle) in &self.groups {
            let packets = state.packets.remove(name).unwrap_or_default();
            handle.running.flow.gate.continue_after(packets, timeline);
        }
    }

    /// Returns when another client has fenced this one.
    pub(crate) async fn serve(&mut self, client: &Client) {
        let mut catalogs = self.catalogs.clone();
        loop {
            tokio::select! {
                result = client.forward_message(|delivery| self.dispatch_delivery(client, delivery)) => {
                    if result.is_none() {
                        return;
                    }
                }
                event = client.next_event() => match event {
                    None | Some(EndpointEvent::FlowEnded { reason: Rejection::Fenced, .. }) => return,
                    Some(event) => self.dispatch_event(event),
                },
                Ok(()) = catalogs.changed(), if !self.is_table_fixed => self.apply_catalog(Some(client)),
                () = tokio::time::sleep_until(self.resume_time.into()), if !self.resumed_names.is_empty() => {
                    self.start_resumed_batch(client)
                }
            }
        }
    }

    /// Returns false if no service takes the message, and else `None`, since its outcome follows later.
    fn dispatch_delivery(
        &self,
        client: &Client,
        delivery @ Delivery { flow, .. }: &Delivery,
    ) -> Option<bool> {
        let handle = self.groups.get(&flow.name).context("no service has that flow");
        let result =
            handle.and_then(|handle| Ok((handle, handle.running.dispatch_delivery(delivery)?)));
        match result {
            Ok((handle, injection)) => {
                handle.queue_outcome(client, delivery, injection);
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
                    group.flow.change.notify_one();
                }
            }
            EndpointEvent::FlowEnded { flow, .. } => {
                for group in self.iter_groups(flow) {
                    group.flow.handle_flow_closed();
                    group.flow.change.notify_one();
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
