//! The running services of one flow name, and the dispatch of the peers' messages to them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, ensure};
use flatwire_client::Delivery;
use flatwire_model::Protocol;
use tokio::task::JoinSet;

use crate::alarm::Alarms;
use crate::catalog::GroupEntry;
use crate::flow::OutgoingFlow;
use crate::message::{Message, ServiceId};
use crate::receipt::Injection;
use crate::service::RunningService;
use crate::supervision::Supervision;

struct Member {
    service: Arc<RunningService>,
    /// Dropping it closes the service's sockets.
    tasks: JoinSet<()>,
}

#[derive(Default)]
struct State {
    members: HashMap<ServiceId, Member>,
    /// See [`crate::config::ServiceGroup::compute_digests`].
    digests: [u32; 2],
    is_active: bool,
}

pub(crate) struct RunningGroup {
    pub flow: Arc<OutgoingFlow>,
    pub supervision: Supervision,
    pub alarms: Arc<Alarms>,
    endpoint: Arc<str>,
    state: Mutex<State>,
}

impl RunningGroup {
    /// Opens only the sockets that receive GOOSE frames, which both gateways of a pair can have.
    pub(crate) fn start(entry: &GroupEntry, endpoint: Arc<str>, alarms: Arc<Alarms>) -> Arc<Self> {
        let group = &entry.group;
        // A file does not say whether the peers send.
        let is_receiver = group.flow.is_none() || group.protocol != Protocol::Goose;
        let running = Self {
            flow: OutgoingFlow::new(group.clone(), alarms.clone()),
            supervision: Supervision::new(&group.peers, group.is_published && is_receiver),
            alarms,
            endpoint,
            state: Mutex::default(),
        };
        running.apply_entry(entry);
        Arc::new(running)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Stops the services that `entry` lacks or has changed, and starts its others.
    pub(crate) fn apply_entry(&self, GroupEntry { group, statuses }: &GroupEntry) {
        self.flow.set_group(group.clone());
        let state = &mut *self.lock_state();
        let mut previous = std::mem::take(&mut state.members);
        for (service, lan) in group.services.iter().zip(statuses) {
            let is_same = |member: &Member| Arc::ptr_eq(&member.service.uplink.service, service);
            let member = previous.remove(&service.id).filter(is_same).unwrap_or_else(|| {
                let running = RunningService::new(
                    service.clone(),
                    self.flow.clone(),
                    lan.clone(),
                    &self.alarms,
                );
                let mut member = Member { service: running, tasks: JoinSet::new() };
                if service.selects_frames() {
                    member
                        .tasks
                        .spawn(member.service.clone().maintain_adapter(self.endpoint.clone()));
                }
                if state.is_active {
                    self.activate_member(&mut member, Duration::ZERO);
                }
                member
            });
            state.members.insert(service.id, member);
        }
        state.digests = group.compute_digests();
    }

    /// Opens the other sockets. No gateway may have been active for `gap_duration`.
    pub(crate) fn activate_services(&self, gap_duration: Duration) {
        let state = &mut *self.lock_state();
        state.is_active = true;
        state.members.values_mut().for_each(|member| self.activate_member(member, gap_duration));
    }

    fn activate_member(&self, Member { service, tasks }: &mut Member, gap_duration: Duration) {
        service.uplink.end_standby(gap_duration);
        tasks.spawn(service.clone().report_lan_losses());
        if !service.uplink.service.selects_frames() {
            tasks.spawn(service.clone().maintain_adapter(self.endpoint.clone()));
        }
    }

    /// Closes the sockets, although a task or a reader of the samples may still hold the group.
    pub(crate) fn stop_services(&self) {
        self.lock_state().members.clear();
    }

    /// Fails if no service takes the message.
    pub(crate) fn dispatch_delivery(&self, delivery: &Delivery) -> anyhow::Result<Injection> {
        let group = self.flow.get_group();
        ensure!(group.peers.contains(&delivery.flow.source), "that is not a peer");
        let message = Message::decode(&delivery.payload).context("it has no gateway's header")?;
        let (protocol, id, body) = match message {
            Message::Probe(probe) => {
                return Ok(Injection::Complete(self.handle_probe(delivery, probe)));
            }
            Message::Frame(frame) => {
                let service = group.services.iter().find(|service| service.takes_frame(&frame));
                (Protocol::Goose, service.map(|service| service.id), frame)
            }
            Message::Segment(id, body) => (Protocol::Tcp, Some(id), body),
            Message::Datagram(id, body) => (Protocol::Udp, Some(id), body),
        };
        ensure!(protocol == group.protocol, "its protocol is {protocol}, not {}", group.protocol);
        let service = id.and_then(|id| self.find_service(id));
        Ok(service
            .context("the peer has other services on this flow")?
            .inject_message(delivery, &body))
    }

    fn find_service(&self, id: ServiceId) -> Option<Arc<RunningService>> {
        self.lock_state().members.get(&id).map(|member| member.service.clone())
    }

    pub(crate) fn get_digests(&self) -> [u32; 2] {
        self.lock_state().digests
    }

    /// Returns whether some service can put a message on its LAN.
    pub(crate) fn has_lan(&self) -> bool {
        self.lock_state().members.values().any(|member| member.service.has_lan())
    }

    /// Names a service whose LAN is down, or whose publisher or stream is silent.
    pub(crate) fn find_service_fault(&self) -> Option<String> {
        self.lock_state().members.values().find_map(|Member { service, .. }| {
            Some(format!("service {}: {}", service.uplink.service.name, service.find_fault()?))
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
