//! The sockets that the GOOSE services of one interface share.
//!
//! The kernel runs the filter of every receiving raw socket for each frame of the interface, so their number is limited.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Weak, mpsc};
use std::time::{Duration, Instant};

use flatwire_sys::ethernet::{
    MAX_FILTER_GROUP_COUNT, Membership, get_bound_interface, open_sending_socket, set_membership,
};
use nix::net::if_::if_nametoindex;
use socket2::Socket;

use super::receiver::Receiver;
use super::taps::Taps;
use crate::alarm::log_warning;
use crate::device_socket::RawSocket;
use crate::lan::LanStatus;

/// Up to this many different sets of groups have a socket each, so that a flood fills no other's buffer.
const RECEIVER_COUNT: usize = 16;
/// For how long the services share the result of one check.
const CHECK_VALIDITY: Duration = Duration::from_millis(5);

/// By the name of the interface.
static PORTS: Mutex<BTreeMap<String, Weak<Port>>> = Mutex::new(BTreeMap::new());

pub(super) struct Port {
    interface: String,
    pub index: u32,
    /// Holds the memberships, and has the mark of all of the port's senders.
    socket: Arc<RawSocket>,
    receivers: Mutex<Vec<Weak<Receiver>>>,
    taps: Mutex<Taps>,
    /// When the interface last had `index`, and the sockets were emptied.
    check_time: Mutex<Option<Instant>>,
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

impl Port {
    /// Returns the port of `interface`, which is open while any service has it.
    pub(super) fn open(interface: &str) -> io::Result<Arc<Self>> {
        let mut ports = lock(&PORTS);
        if let Some(port) =
            ports.get(interface).and_then(Weak::upgrade).filter(|port| port.is_current())
        {
            return Ok(port);
        }
        let index = if_nametoindex(interface)?;
        let port = Arc::new(Self {
            interface: interface.to_owned(),
            index,
            socket: Arc::new(open_sending_socket(index, None)?.into()),
            receivers: Mutex::default(),
            taps: Mutex::default(),
            check_time: Mutex::default(),
        });
        ports.retain(|_, port| port.strong_count() > 0);
        ports.insert(interface.to_owned(), Arc::downgrade(&port));
        Ok(port)
    }

    pub(super) fn has_name(&self, interface: &str) -> bool {
        self.interface == interface
    }

    pub(super) fn get_socket(&self) -> &Socket {
        &self.socket
    }

    pub(super) fn lock_taps(&self) -> MutexGuard<'_, Taps> {
        lock(&self.taps)
    }

    fn is_checked(&self) -> bool {
        lock(&self.check_time).is_some_and(|time| time.elapsed() < CHECK_VALIDITY)
    }

    /// Returns false once the interface has been deleted or renamed.
    pub(super) fn is_current(&self) -> bool {
        get_bound_interface(&self.socket).is_ok_and(|index| index == Some(self.index))
            && (self.is_checked() || if_nametoindex(self.interface.as_str()) == Ok(self.index))
    }

    /// Opens and empties the sockets that watch the physical ports and the origins of frames.
    pub(super) fn update_monitors(&self, lan: &LanStatus) -> io::Result<()> {
        let mut taps = self.lock_taps();
        let result = taps.update_ports(lan.list_port_groups(), &self.socket);
        if !self.is_checked() && self.is_current() {
            taps.read_copies();
            self.list_receivers().iter().for_each(|receiver| receiver.remove_old_origins());
            *lock(&self.check_time) = Some(Instant::now());
        }
        result
    }

    fn list_receivers(&self) -> Vec<Arc<Receiver>> {
        let mut receivers = lock(&self.receivers);
        receivers.retain(|receiver| receiver.strong_count() > 0);
        receivers.iter().filter_map(Weak::upgrade).collect()
    }

    /// Returns the receiver that should read the frames for all of `groups`, so that they keep their order.
    pub(super) fn select_receiver(
        self: &Arc<Self>,
        groups: &[[u8; 6]],
    ) -> io::Result<Arc<Receiver>> {
        let receivers = self.list_receivers();
        if let Some(receiver) = receivers.iter().find(|receiver| receiver.has_selection(groups)) {
            return Ok(receiver.clone());
        }
        let smallest = receivers.iter().min_by_key(|receiver| receiver.count_groups());
        if let Some(receiver) = smallest.filter(|receiver| {
            receivers.len() >= RECEIVER_COUNT
                && receiver.count_groups() + groups.len() <= MAX_FILTER_GROUP_COUNT
        }) {
            return Ok(receiver.clone());
        }
        let receiver = Receiver::open(self.clone())?;
        match receivers.is_empty() {
            // Until then, an adapter's VLAN filter discards the tagged frames.
            true => set_membership(&self.socket, self.index, Membership::Promiscuous, true)?,
            false => self.queue_membership(Membership::Promiscuous, true),
        }
        lock(&self.receivers).push(Arc::downgrade(&receiver));
        Ok(receiver)
    }

    /// Adds or removes one reference to `membership` on another thread, since that waits for the kernel's
    /// lock of all network configuration.
    pub(super) fn queue_membership(&self, membership: Membership, is_added: bool) {
        type Change = (Weak<RawSocket>, u32, Membership, bool);
        static QUEUE: LazyLock<mpsc::Sender<Change>> = LazyLock::new(|| {
            let (queue, changes) = mpsc::channel::<Change>();
            let _ = std::thread::Builder::new().spawn(move || {
                let _ = flatwire_sys::thread::set_normal_priority();
                for (socket, index, membership, is_added) in changes {
                    if let Some(socket) = socket.upgrade()
                        && let Err(error) = set_membership(&socket, index, membership, is_added)
                    {
                        log_warning(format!(
                            "cannot change a membership of interface {index}: {error}"
                        ));
                    }
                }
            });
            queue
        });
        let _ = QUEUE.send((Arc::downgrade(&self.socket), self.index, membership, is_added));
    }
}
