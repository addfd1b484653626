//! The running services of one flow name, and the dispatch of the peers' messages to them.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use anyhow::{Context, ensure};
use flatwire_client::Delivery;
use flatwire_management::SERVICE_CAUSE_PREFIX;
use flatwire_model::Protocol;
use tokio::task::JoinSet;

use crate::alarm::Alarms;
use crate::catalog::GroupEntry;
use crate::config::{Device, Service, UNKNOWN_SERVICE_CAUSE};
use crate::device_socket::Listener;
use crate::flow::OutgoingFlow;
use crate::inheritance::OwnedListeners;
use crate::lan::LanStatus;
use crate::message::{Message, ServiceId};
use crate::receipt::Injection;
use crate::service::RunningService;
use crate::supervision::Supervision;

/// The published services that an active gateway starts or stops in one `BATCH_INTERVAL`, in all
/// groups of one [`BatchQueue`] together. Hundreds at once would delay the trips.
pub(crate) const BATCH_SIZE: usize = 16;
pub(crate) const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// That of the services without trips, and that of the others, which need not wait for thousands of those.
static BATCH_QUEUES: [BatchQueue; 2] = [const {
    BatchQueue {
        service_count: tokio::sync::Mutex::const_new(0),
        retired_members: Mutex::new(Vec::new()),
    }
}; 2];

/// Which sockets a gateway has open. It never returns to an earlier stage.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// Those that receive GOOSE frames and multicast datagrams, which both gateways of a pair can have.
    #[default]
    Standby,
    /// Also the UDP sockets, during a [handover](crate::handover).
    Overlap,
    Active,
}

/// The change from one catalog to the next.
#[derive(Default)]
pub(crate) struct Transition {
    /// Those that the next services inherit.
    pub listeners: HashMap<ServiceId, Listener>,
    /// Whether the services with trips start and stop in batches too.
    pub batches_trips: bool,
}

impl Transition {
    fn is_batched(&self, service: &Service) -> bool {
        self.batches_trips || !service.carries_trips
    }

    /// Stops `members` now or in batches.
    fn retire_members(&self, members: impl Iterator<Item = Member>) {
        for member in members.filter(|member| self.is_batched(&member.service.uplink.service)) {
            let queue = &BATCH_QUEUES[usize::from(member.service.uplink.service.carries_trips)];
            let mut retired = queue.lock_retired_members();
            if retired.is_empty() {
                tokio::spawn(queue.run_batches(Stage::Active, || false));
            }
            retired.push(member);
        }
    }
}

struct Member {
    service: Arc<RunningService>,
    /// `None` until its first task has started.
    stage: Option<Stage>,
    /// Dropping it closes the service's sockets.
    tasks: JoinSet<()>,
}

/// A multicast or GOOSE service holds no port of its own. It must select and deliver what `next` does.
fn may_run_until_replaced(previous: &Service, next: &Service) -> bool {
    match (&previous.device, &next.device) {
        (Device::Multicast(old), Device::Multicast(new)) => {
            (old.address, &old.interface, old.publisher)
                == (new.address, &new.interface, new.publisher)
        }
        (
            Device::Goose { interface, filter: old },
            Device::Goose { interface: lan, filter: new },
        ) => {
            (interface, &old.groups, old.app_id, &old.control_block)
                == (lan, &new.groups, new.app_id, &new.control_block)
        }
        _ => false,
    }
}

struct BatchQueue {
    /// Held for one batch. It counts the services since the last pause.
    service_count: tokio::sync::Mutex<usize>,
    /// No service starts while one has yet to stop, since it may need that one's port or select its frames.
    retired_members: Mutex<Vec<Member>>,
}

impl BatchQueue {
    fn lock_retired_members(&self) -> MutexGuard<'_, Vec<Member>> {
        self.retired_members.lock().expect("no holder of the lock panics")
    }

    /// Stops the retired members, and then repeats `start_service` while it returns true. A standby has no
    /// trips to protect, and makes no pause.
    async fn run_batches(&self, stage: Stage, mut start_service: impl FnMut() -> bool) {
        let mut has_more = true;
        while has_more {
            let mut service_count = self.service_count.lock().await;
            while has_more && *service_count < BATCH_SIZE {
                let retired = self.lock_retired_members().pop();
                has_more = retired.is_some() || start_service();
                *service_count += 1;
            }
            if *service_count == BATCH_SIZE {
                *service_count = 0;
                match stage {
                    Stage::Active => tokio::time::sleep(BATCH_INTERVAL).await,
                    _ => tokio::task::yield_now().await,
                }
            }
        }
    }
}

#[derive(Default)]
struct State {
    members: HashMap<ServiceId, Member>,
    /// The services that have yet to start.
    queue: VecDeque<(Arc<Service>, LanStatus, Option<Listener>)>,
    /// Whether a member may be in an earlier stage than `stage`.
    has_outdated_members: bool,
    /// Advances the outdated members, and empties `queue`.
    starter: JoinSet<()>,
    /// Whether the services are published, and none carries trips.
    is_batched: bool,
    /// See [`crate::config::ServiceGroup::compute_digests`].
    digests: [u32; 2],
    stage: Stage,
}

pub(crate) struct RunningGroup {
    pub flow: Arc<OutgoingFlow>,
    pub supervision: Supervision,
    pub alarms: Arc<Alarms>,
    endpoint: Arc<str>,
    state: Mutex<State>,
}

impl RunningGroup {
    /// Starts in [`Stage::Standby`].
    pub(crate) fn start(
        entry: &GroupEntry,
        transition: &mut Transition,
        endpoint: Arc<str>,
        alarms: Arc<Alarms>,
    ) -> Arc<Self> {
        let group = &entry.group;
        // A file does not say whether the peers send.
        let is_receiver = group.flow.is_none() || !group.protocol.is_one_way();
        let running = Arc::new(Self {
            flow: OutgoingFlow::new(group.clone(), alarms.clone()),
            supervision: Supervision::new(&group.peers, group.is_published && is_receiver),
            alarms,
            endpoint,
            state: Mutex::default(),
        });
        running.apply_entry(entry, transition);
        running
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Stops the services that `entry` lacks or has changed, and starts its others.
    pub(crate) fn apply_entry(
        self: &Arc<Self>,
        GroupEntry { group, statuses }: &GroupEntry,
        transition: &mut Transition,
    ) {
        self.flow.set_group(group.clone());
        let state = &mut *self.lock_state();
        let mut previous =
            std::mem::replace(&mut state.members, HashMap::with_capacity(statuses.len()));
        state.queue.clear();
        for (service, lan) in group.services.iter().zip(statuses) {
            let is_same = |member: &Member| Arc::ptr_eq(&member.service.uplink.service, service);
            let member = previous.remove(&service.id);
            if member.as_ref().is_some_and(is_same) {
                state.members.extend(member.map(|member| (service.id, member)));
                continue;
            }
            match member {
                Some(member) if may_run_until_replaced(&member.service.uplink.service, service) => {
                    state.members.insert(service.id, member);
                }
                member => transition.retire_members(member.into_iter()),
            }
            let listener =
                transition.listeners.remove(&service.id).filter(|other| other.may_pass_to(service));
            let (service, lan) = (service.clone(), lan.clone());
            match !transition.is_batched(&service) || !group.is_published {
                true => self.start_member(state, service, lan, listener),
                false => state.queue.push_back((service, lan, listener)),
            }
        }
        transition.retire_members(previous.into_values());
        state.digests = group.compute_digests();
        state.is_batched =
            group.is_published && !group.services.iter().any(|service| service.carries_trips);
        self.restart_starter(state);
    }

    /// Adds the listeners of the running and the queued services to `listeners`.
    pub(crate) fn collect_listeners(&self, listeners: &mut OwnedListeners) {
        if self.flow.get_group().protocol != Protocol::Tcp {
            let State { members, queue, .. } = &*self.lock_state();
            let queued = queue.iter().map(|(service, _, listener)| (service, listener.clone()));
            let uplinks = members.values().map(|member| &member.service.uplink);
            let running = uplinks.map(|uplink| (&uplink.service, uplink.get_listener()));
            listeners.extend(queued.chain(running).filter_map(|(service, listener)| {
                Some((service.id, (service.clone(), listener?)))
            }));
        }
    }

    /// Identifies the running services with trips.
    pub(crate) fn list_trip_services(&self) -> Vec<*const Service> {
        let state = self.lock_state();
        let services = state.members.values().map(|member| &member.service.uplink.service);
        services.filter(|service| service.carries_trips).map(Arc::as_ptr).collect()
    }

    fn start_member(
        &self,
        state: &mut State,
        service: Arc<Service>,
        lan: LanStatus,
        listener: Option<Listener>,
    ) {
        let running = RunningService::new(service.clone(), self.flow.clone(), lan, &self.alarms);
        running.uplink.replace_listener(listener);
        let mut member = Member { service: running, stage: None, tasks: JoinSet::new() };
        self.advance_member(&mut member, state.stage);
        state.members.insert(service.id, member);
    }

    fn restart_starter(self: &Arc<Self>, state: &mut State) {
        state.starter = JoinSet::new();
        if state.has_outdated_members || !state.queue.is_empty() {
            let has_trips = state.queue.iter().any(|(service, ..)| service.carries_trips);
            let queue = &BATCH_QUEUES[usize::from(has_trips)];
            state.starter.spawn(Self::start_queued_services(
                Arc::downgrade(self),
                queue,
                state.stage,
            ));
        }
    }

    async fn start_queued_services(group: Weak<Self>, queue: &BatchQueue, stage: Stage) {
        let mut outdated_ids = None;
        let mut start_service = || {
            let group = group.upgrade()?;
            let state = &mut *group.lock_state();
            if state.has_outdated_members {
                let ids = outdated_ids
                    .get_or_insert_with(|| Vec::from_iter(state.members.keys().copied()));
                if let Some(member) = ids.pop().and_then(|id| state.members.get_mut(&id)) {
                    group.advance_member(member, stage);
                }
                state.has_outdated_members = !ids.is_empty();
            } else if let Some((service, lan, listener)) = state.queue.pop_front() {
                group.start_member(state, service, lan, listener);
            }
            Some(state.has_outdated_members || !state.queue.is_empty())
        };
        queue.run_batches(stage, || start_service() == Some(true)).await;
    }

    /// Opens the sockets of `stage`. For services without trips it only starts to do so.
    pub(crate) fn advance_stage(self: &Arc<Self>, stage: Stage) {
        let state = &mut *self.lock_state();
        (state.stage, state.has_outdated_members) = (stage, state.is_batched);
        if !state.is_batched {
            state.members.values_mut().for_each(|member| self.advance_member(member, stage));
        }
        self.restart_starter(state);
    }

    fn advance_member(&self, member: &mut Member, stage: Stage) {
        let previous = member.stage.replace(stage);
        let is_entered = |first_stage| previous < Some(first_stage) && first_stage <= stage;
        let (Member { service, tasks, .. }, protocol) = (member, self.flow.get_group().protocol);
        let socket_stage = match service.uplink.service.device {
            Device::Goose { .. } | Device::Multicast(_) => Stage::Standby,
            Device::Udp { .. } => Stage::Overlap,
            _ => Stage::Active,
        };
        if let Some(activation) =
            self.flow.gate.get_activation().filter(|_| is_entered(Stage::Active))
        {
            service.uplink.report_takeover_losses(activation);
        }
        if is_entered(socket_stage) {
            tasks.spawn(service.clone().maintain_adapter(self.endpoint.clone()));
            if protocol != Protocol::Tcp {
                tasks.spawn(service.clone().report_lan_losses());
            }
        }
    }

    pub(crate) fn has_queued_services(&self) -> bool {
        let state = self.lock_state();
        state.has_outdated_members || !state.queue.is_empty()
    }

    /// Stops the services of a group that the table no longer has.
    pub(crate) fn retire_services(&self, transition: &Transition) {
        transition.retire_members(std::mem::take(&mut self.lock_state().members).into_values());
    }

    /// Closes the sockets, although a task or a reader of the samples may still hold the group.
    pub(crate) fn stop_services(&self) {
        *self.lock_state() = State::default();
    }

    /// Fails if no service takes the message.
    pub(crate) fn dispatch_delivery(&self, delivery: &Delivery) -> anyhow::Result<Injection> {
        let group = self.flow.get_group();
        ensure!(group.peers.contains(&delivery.flow.source), "that is not a peer");
        let message = Message::decode(&delivery.payload).context("it has no gateway's header")?;
        if let Message::Probe(probe) = message {
            return Ok(Injection::Complete(self.handle_probe(delivery, probe)));
        }
        let (id, body) = group.select_service(message)?;
        Ok(self.find_service(id).context(UNKNOWN_SERVICE_CAUSE)?.inject_message(delivery, &body))
    }

    fn find_service(&self, id: ServiceId) -> Option<Arc<RunningService>> {
        self.lock_state().members.get(&id).map(|member| member.service.clone())
    }

    pub(crate) fn get_digests(&self) -> [u32; 2] {
        self.lock_state().digests
    }

    /// Returns whether each service can put a message on its LAN.
    pub(crate) fn can_deliver(&self) -> bool {
        self.lock_state().members.values().all(|member| member.service.can_deliver())
    }

    /// Names a service whose LAN is down, or whose publisher or stream is silent.
    pub(crate) fn find_service_fault(&self) -> Option<String> {
        self.find_service_cause(RunningService::find_fault)
    }

    /// Names a service that has yet to open its socket, or to hear its publisher or stream.
    pub(crate) fn find_pending_service(&self) -> Option<String> {
        self.find_service_cause(|service| service.find_missing_evidence().map(str::to_owned))
    }

    fn find_service_cause(
        &self,
        find_cause: fn(&RunningService) -> Option<String>,
    ) -> Option<String> {
        self.lock_state().members.values().find_map(|Member { service, .. }| {
            let cause = find_cause(service)?;
            Some(format!("{SERVICE_CAUSE_PREFIX}{}: {cause}", service.uplink.service.name))
        })
    }

    /// Lists the clients of the UDP services.
    pub(crate) fn list_clients(&self) -> Vec<(ServiceId, u32)> {
        let mut clients = Vec::new();
        if self.flow.get_group().protocol == Protocol::Udp {
            for (&id, Member { service, .. }) in &self.lock_state().members {
                let keys = service.get_adapter().map(|adapter| adapter.list_clients());
                clients.extend(keys.into_iter().flatten().map(|client| (id, client)));
            }
        }
        clients
    }

    pub(crate) fn restore_client(&self, id: ServiceId, peer: &str, client: u32) {
        if let Some(adapter) = self.find_service(id).and_then(|service| service.get_adapter()) {
            adapter.restore_client(peer, client);
        }
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::Profile;

    use super::*;
    use crate::config::ServiceGroup;

    #[tokio::test(start_paused = true)]
    async fn standby_starts_thousands_of_services_without_a_pause() {
        let create_service = |id: ServiceId| Service {
            name: format!("rtu-{id}"),
            id,
            row_id: None,
            peers: Vec::new(),
            flow: None,
            carries_trips: false,
            profile: Profile::Iec104,
            device: Device::TcpConnect(([192, 0, 2, 1], 2404).into()),
            incoming: None,
        };
        let group = ServiceGroup {
            name: "control".into(),
            peers: Vec::new(),
            protocol: Protocol::Tcp,
            flow: None,
            is_published: true,
            services: (0..12_000).map(create_service).map(Arc::new).collect(),
            row_indices: HashMap::new(),
        };
        let statuses = vec![LanStatus::create_working(); group.services.len()];
        let entry = GroupEntry { group: group.into(), statuses };
        let running =
            RunningGroup::start(&entry, &mut Transition::default(), "west".into(), Alarms::new());
        // The paused clock advances only when no task can run.
        tokio::time::sleep(BATCH_INTERVAL).await;
        assert_eq!(running.lock_state().members.len(), 12_000);
        running.advance_stage(Stage::Overlap);
        tokio::time::sleep(BATCH_INTERVAL).await;
        assert!(!running.has_queued_services());
    }
}
