//! Passes the listeners of the rows that a version changes to the rows that select their packets afterwards.

use std::collections::HashMap;
use std::hash::Hash;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use crate::alarm::{AlarmKind, Alarms};
use crate::config::{Device, Service};
use crate::device_socket::Listener;
use crate::goose::Subscription;
use crate::group::{BATCH_INTERVAL, BATCH_SIZE};
use crate::message::ServiceId;

/// Each listener, with the version of the service that has it.
pub(crate) type OwnedListeners = HashMap<ServiceId, (Arc<Service>, Listener)>;

/// The packets that a service takes from its listener, whatever its name.
#[derive(PartialEq, Eq, Hash)]
enum Selection<'a> {
    Frames(&'a str, &'a [[u8; 6]], Option<u16>, Option<&'a str>),
    Multicast(&'a str, SocketAddr, Option<IpAddr>),
    Datagrams(Option<SocketAddr>, Option<SocketAddr>),
    Packets(&'a str),
}

fn get_selection(service: &Service) -> Option<Selection<'_>> {
    Some(match &service.device {
        Device::Goose { interface, filter } => {
            let reference = filter.control_block.as_deref();
            Selection::Frames(interface, &filter.groups, filter.app_id, reference)
        }
        Device::Multicast(group) => {
            Selection::Multicast(&group.interface, group.address, group.publisher)
        }
        &Device::Udp { listen, connect } => Selection::Datagrams(listen, connect),
        Device::Ip(subnets) => Selection::Packets(&subnets.interface),
        Device::TcpListen(_) | Device::TcpConnect(_) => return None,
    })
}

/// Returns the selection of the kernel's socket, from which `service` selects its own packets. A `connect`
/// device has a socket for each client instead.
fn get_socket_selection(service: &Service) -> Option<Selection<'_>> {
    match get_selection(service)? {
        Selection::Frames(interface, groups, ..) => {
            (!groups.is_empty()).then_some(Selection::Frames(interface, groups, None, None))
        }
        Selection::Multicast(interface, address, _) => {
            service.flow.is_some().then_some(Selection::Multicast(interface, address, None))
        }
        selection @ Selection::Datagrams(_, None) => Some(selection),
        _ => None,
    }
}

/// Returns a key that two multicast, IP or `connect` services share if they may have common packets.
fn get_overlap_key(service: &Service) -> Option<Selection<'_>> {
    match get_selection(service)? {
        Selection::Frames(..) => None,
        Selection::Packets(_) => Some(Selection::Packets("")),
        selection @ Selection::Datagrams(..) => Some(selection),
        Selection::Multicast(..) => get_socket_selection(service),
    }
}

/// Returns whether some packets of `previous` are those of `next`, which has the same overlap key.
fn has_common_packets(previous: &Service, next: &Service) -> bool {
    match (&previous.device, &next.device) {
        (Device::Multicast(old), Device::Multicast(new)) => {
            old.publisher.zip(new.publisher).is_none_or(|(old, new)| old == new)
        }
        (Device::Ip(old), Device::Ip(new)) => old
            .peer_prefixes
            .iter()
            .any(|old| new.peer_prefixes.iter().any(|new| old.contains(new) || new.contains(old))),
        _ => previous.peers.iter().any(|peer| next.peers.contains(peer)),
    }
}

/// Raises an alarm for each of `successors` that has no listener for packets of one of `predecessors`.
fn report_gaps(predecessors: &[&Arc<Service>], successors: &[&Arc<Service>], alarms: &Arc<Alarms>) {
    let mut candidates = HashMap::<_, Vec<_>>::new();
    for (key, old) in predecessors.iter().filter_map(|old| Some((get_overlap_key(old)?, old))) {
        candidates.entry(key).or_default().push(*old);
    }
    let gaps = Vec::from_iter(successors.iter().filter_map(|&service| {
        let mut others = candidates.get(&get_overlap_key(service)?)?.iter();
        Some(((*others.find(|old| has_common_packets(old, service))?).clone(), service.clone()))
    }));
    let alarms = alarms.clone();
    tokio::spawn(async move {
        for batch in gaps.chunks(BATCH_SIZE) {
            for (old, service) in batch {
                let detail =
                    format_args!("the change from row {:?} may have lost messages", old.name);
                alarms.raise_for_device(
                    &service.name,
                    AlarmKind::MessageFailed,
                    &service.device,
                    detail,
                );
            }
            tokio::time::sleep(BATCH_INTERVAL).await;
        }
    });
}

struct Assignment<'a> {
    /// The previous services whose listeners no service has got yet.
    predecessors: Vec<(&'a Arc<Service>, &'a Listener)>,
    /// The next services that have no listener yet.
    successors: Vec<&'a Arc<Service>>,
    listeners: HashMap<ServiceId, Listener>,
}

impl<'a> Assignment<'a> {
    /// Gives each successor the listener of one predecessor with the same key.
    fn assign_by_key<K: Eq + Hash>(&mut self, get_key: impl Fn(&'a Service) -> Option<K>) {
        if self.successors.is_empty() {
            return;
        }
        let mut candidates = HashMap::<_, Vec<_>>::new();
        for predecessor in self.predecessors.drain(..) {
            candidates.entry(get_key(predecessor.0)).or_default().push(predecessor);
        }
        self.successors.retain(|&service| {
            let candidates = get_key(service).and_then(|key| candidates.get_mut(&Some(key)));
            let Some((_, listener)) = candidates.and_then(Vec::pop) else { return true };
            self.listeners.insert(service.id, listener.clone());
            false
        });
        self.predecessors.extend(candidates.into_values().flatten());
    }

    /// Moves the frames of each group whose rows now select differently to new subscriptions in one step,
    /// since the services themselves stop and start in batches.
    fn replace_subscriptions(&mut self, alarms: Option<&Arc<Alarms>>) {
        let mut sockets =
            HashMap::<_, (HashMap<ServiceId, (&Service, &Subscription)>, bool)>::new();
        for &(service, listener) in &self.predecessors {
            if let (Listener::Frames(frames), Some(key)) = (listener, get_socket_selection(service))
            {
                sockets.entry(key).or_default().0.insert(service.id, (service, frames));
            }
        }
        self.successors.retain(|service| {
            let socket = get_socket_selection(service).and_then(|key| sockets.get_mut(&key));
            let (Some((previous, is_replaced)), Device::Goose { filter, .. }) =
                (socket, &service.device)
            else {
                return true;
            };
            let own = previous.get(&service.id);
            let (_, other) = own.or(previous.values().next()).expect("each entry has a service");
            let frames = other.open_successor(filter, own.is_some());
            self.listeners.insert(service.id, Listener::Frames(frames));
            *is_replaced = true;
            false
        });
        let replaced = sockets.into_values().filter(|&(_, is_replaced)| is_replaced);
        for (service, frames) in replaced.flat_map(|(previous, _)| previous.into_values()) {
            if let (count @ 1.., Some(alarms)) = (frames.stop_selecting() as u64, alarms) {
                let (name, kind) = (&service.name, AlarmKind::MessageRejected);
                let detail = format_args!("the change of the row dropped {count} unread frames");
                alarms.raise_with_count(name, kind, count, &service.device, detail);
            }
        }
    }
}

/// Returns the listener that each of `services` inherits from `previous`. A service that may miss packets which
/// both versions select raises an alarm in `alarms`, which is `None` on standby.
pub(crate) fn assign_listeners<'a>(
    previous: &'a OwnedListeners,
    services: impl Iterator<Item = &'a Arc<Service>>,
    alarms: Option<&Arc<Alarms>>,
) -> HashMap<ServiceId, Listener> {
    let (mut listeners, mut successors) = (HashMap::with_capacity(previous.len()), Vec::new());
    for service in services {
        match (get_selection(service), previous.get(&service.id)) {
            (None, _) => {}
            (selection, Some((old, listener))) if get_selection(old) == selection => {
                listeners.insert(service.id, listener.clone());
            }
            _ => successors.push(service),
        }
    }
    if successors.is_empty() {
        return listeners;
    }
    let predecessors = previous.iter().filter(|(id, _)| !listeners.contains_key(id));
    let predecessors = predecessors.map(|(_, (service, listener))| (service, listener)).collect();
    let mut assignment = Assignment { predecessors, successors, listeners };
    assignment.assign_by_key(|service| {
        // The ports from which clients reach a `connect` device belong to the row's name.
        let selection =
            get_selection(service).filter(|key| !matches!(key, Selection::Datagrams(_, Some(_))));
        Some((selection?, &service.peers))
    });
    assignment.replace_subscriptions(alarms);
    let changed_services = Vec::from_iter(assignment.predecessors.iter().map(|entry| entry.0));
    let get_socket_key = |service: &'a Service| {
        get_socket_selection(service).filter(|key| !matches!(key, Selection::Frames(..)))
    };
    assignment.assign_by_key(|service| Some((get_socket_key(service)?, service.id)));
    assignment.assign_by_key(get_socket_key);
    alarms.inspect(|alarms| report_gaps(&changed_services, &assignment.successors, alarms));
    // That keeps the sockets of the interface open.
    assignment.assign_by_key(|service| Some(service.id));
    assignment.listeners
}
