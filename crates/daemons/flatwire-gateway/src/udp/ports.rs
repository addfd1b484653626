//! The ports from which the clients of the peers reach their devices.
//!
//! A device may keep sending to a port after its socket has closed, also through a restart of the gateway. A port therefore
//! stays reserved for its owner, in a file too, and another gets it only if no other port is left, the longest unused first.
//! The active gateway of a pair sends its reservations to its standby, since two clients can derive the same port.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Instant;

use aws_lc_rs::digest::{SHA256, digest};
use flatwire_config::file::replace_file;
use serde::{Deserialize, Serialize};

use super::clients::SUBSCRIPTION_DURATION;
use crate::alarm::{AlarmKind, Alarms};
use crate::message::hash_text;

/// Above the range from which Linux chooses a port.
const DERIVED_PORTS: RangeInclusive<u16> = 61_000..=u16::MAX;
const PORT_CANDIDATE_COUNT: u32 = 8;
/// A change of the encoding of [`Reservation`] needs another prefix.
const PAGE_PREFIX: &[u8] = b"flatwire-ports 1 ";
/// A page fits a datagram of the heartbeats.
const MAX_PAGE_COUNT: usize = 36;
/// While no reservation changes, every fifth heartbeat has a page.
const IDLE_POLLS_PER_PAGE: u32 = 5;

/// The table of this process.
pub(crate) static PORTS: LazyLock<Arc<PortTable>> = LazyLock::new(Arc::default);

/// Iterates over the ports that a socket with `label` prefers, in order.
pub(super) fn iter_derived_ports(label: &str) -> impl Iterator<Item = u16> {
    (0..PORT_CANDIDATE_COUNT).map(move |index| {
        let offset = hash_text(&format!("{label}/{index}")) % DERIVED_PORTS.len() as u32;
        DERIVED_PORTS.start() + offset as u16
    })
}

/// A client to which a device has sent unsolicited datagrams: the hash of its service's label, and its `ClientId`.
pub(super) type Subscriber = [u32; 3];

/// A port, its owner, and that owner's client if it is a subscriber. The file of release 0.13.0 lacks the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Reservation(u16, u64, #[serde(default)] Option<Subscriber>);

#[derive(Clone, Copy, Default)]
struct Entry {
    subscriber: Option<Subscriber>,
    /// The hash of a label.
    owner: Option<u64>,
    is_open: bool,
    /// Higher for a port that was used later.
    use_number: u64,
    /// Until this time, the port is reserved for `owner` even if it is closed.
    reservation_end: Option<Instant>,
}

impl Entry {
    fn is_reserved(&self, now: Instant) -> bool {
        self.is_open || self.reservation_end > Some(now)
    }
}

#[derive(Default)]
struct State {
    /// One for each of `DERIVED_PORTS`.
    entries: Vec<Entry>,
    use_count: u64,
    /// Wakes the thread that writes the file.
    changes: Option<SyncSender<()>>,
    /// The ports that the next pages have first.
    unsent_ports: BTreeSet<u16>,
    /// The index in `entries` at which the repetition of the others continues.
    page_index: usize,
    idle_poll_count: u32,
}

impl State {
    fn get_entry(&mut self, port: u16) -> &mut Entry {
        &mut self.entries[usize::from(port - DERIVED_PORTS.start())]
    }

    fn record_use(&mut self, port: u16, owner: Option<u64>, is_open: bool) {
        self.use_count += 1;
        let reservation_end =
            (owner.is_some() && !is_open).then(|| Instant::now() + SUBSCRIPTION_DURATION);
        let (use_number, entry) = (self.use_count, self.get_entry(port));
        let subscriber = entry.subscriber.filter(|_| entry.owner == owner);
        *entry = Entry { subscriber, owner, is_open, use_number, reservation_end };
    }

    /// Has the entry of `port` stored, and sent to the partner.
    fn record_change(&mut self, port: u16) {
        self.unsent_ports.insert(port);
        self.changes.as_ref().inspect(|changes| _ = changes.try_send(()));
    }

    fn get_reservation(&mut self, port: u16, now: Instant) -> Option<Reservation> {
        let entry = Some(self.get_entry(port)).filter(|entry| entry.is_reserved(now))?;
        Some(Reservation(port, entry.owner?, entry.subscriber))
    }
}

pub(crate) struct PortTable(Mutex<State>);

impl Default for PortTable {
    fn default() -> Self {
        let entries = vec![Entry::default(); DERIVED_PORTS.len()];
        Self(Mutex::new(State { entries, ..State::default() }))
    }
}

/// Marks a port as open until it is dropped.
pub(super) struct PortLease {
    table: Arc<PortTable>,
    port: u16,
}

impl PortLease {
    /// Reserves the port until `end` after the drop, instead of for [`SUBSCRIPTION_DURATION`].
    pub(super) fn set_reservation_end(&self, end: Instant) {
        self.table.lock_state().get_entry(self.port).reservation_end = Some(end);
    }

    /// The next gateway opens the port of a `subscriber` without a request.
    pub(super) fn set_subscriber(&self, subscriber: Option<Subscriber>) {
        let mut state = self.table.lock_state();
        if std::mem::replace(&mut state.get_entry(self.port).subscriber, subscriber) != subscriber {
            state.record_change(self.port);
        }
    }
}

impl Drop for PortLease {
    fn drop(&mut self) {
        let mut state = self.table.lock_state();
        let Entry { owner, reservation_end, .. } = *state.get_entry(self.port);
        state.record_use(self.port, owner, false);
        if reservation_end.is_some() {
            state.get_entry(self.port).reservation_end = reservation_end;
        }
    }
}

impl PortTable {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Calls `bind` with the port of `label`, or else with free ones until it succeeds, and last with port 0.
    pub(super) fn bind_port<T>(
        self: &Arc<Self>,
        label: &str,
        bind: impl Fn(u16) -> io::Result<T>,
    ) -> io::Result<(T, Option<PortLease>)> {
        let hash = digest(&SHA256, label.as_bytes());
        let owner =
            Some(u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes")));
        let (state, now) = (&mut *self.lock_state(), Instant::now());
        let find_port = |state: &State, rank: &dyn Fn(&Entry) -> Option<u64>| {
            let entries = std::iter::zip(&state.entries, DERIVED_PORTS);
            entries
                .filter_map(|(entry, port)| Some((rank(entry)?, port)))
                .min()
                .map(|(_, port)| port)
        };
        let own_port = find_port(state, &|entry| (entry.owner == owner).then_some(0));
        if own_port.is_some_and(|port| state.get_entry(port).is_open) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let free_ports =
            iter_derived_ports(label).filter(|&port| !state.get_entry(port).is_reserved(now));
        let mut candidates = Vec::from_iter(own_port.into_iter().chain(free_ports)).into_iter();
        for _ in 0..2 * PORT_CANDIDATE_COUNT {
            let find_oldest =
                || find_port(state, &|entry| (!entry.is_open).then_some(entry.use_number));
            let Some(port) = candidates.next().or_else(find_oldest) else { break };
            match bind(port) {
                Ok(socket) => {
                    let is_stored =
                        own_port == Some(port) && state.get_entry(port).is_reserved(now);
                    state.record_use(port, owner, true);
                    if !is_stored {
                        state.record_change(port);
                    }
                    return Ok((socket, Some(PortLease { table: self.clone(), port })));
                }
                // Another program, or a multicast service, has the port.
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                    state.record_use(port, None, false)
                }
                Err(error) => return Err(error),
            }
        }
        Ok((bind(0)?, None))
    }

    /// Lists the reserved ports and their owners, the longest unused first.
    fn list_owners(&self) -> Vec<Reservation> {
        let (entries, now) = (self.lock_state().entries.clone(), Instant::now());
        let mut entries = Vec::from_iter(std::iter::zip(entries, DERIVED_PORTS));
        entries.retain(|(entry, _)| entry.is_reserved(now));
        entries.sort_by_key(|(entry, _)| (entry.is_open, entry.use_number));
        entries
            .into_iter()
            .filter_map(|(entry, port)| Some(Reservation(port, entry.owner?, entry.subscriber)))
            .collect()
    }

    /// Reserves the ports of `owners`, unless that concerns an open socket.
    fn restore_owners(&self, owners: Vec<Reservation>) {
        let (state, now) = (&mut *self.lock_state(), Instant::now());
        for reservation @ Reservation(port, owner, subscriber) in owners {
            if !DERIVED_PORTS.contains(&port) || state.get_entry(port).is_open {
                continue;
            }
            if state.get_reservation(port, now) != Some(reservation) {
                match state.entries.iter_mut().find(|entry| entry.owner == Some(owner)) {
                    Some(entry) if entry.is_open => continue,
                    Some(entry) => *entry = Entry::default(),
                    None => {}
                }
                state.record_change(port);
            }
            state.record_use(port, Some(owner), false);
            state.get_entry(port).subscriber = subscriber;
        }
    }

    /// Lists the subscribers of the service whose label has `label_hash`.
    pub(super) fn list_subscribers(&self, label_hash: u32) -> Vec<Subscriber> {
        let (state, now) = (self.lock_state(), Instant::now());
        let entries = state
            .entries
            .iter()
            .filter(|entry| entry.subscriber.is_some_and(|[hash, ..]| hash == label_hash));
        entries
            .filter(|entry| entry.is_reserved(now))
            .filter_map(|entry| entry.subscriber)
            .collect()
    }

    /// Returns the next reservations for the standby, if any are due with this heartbeat.
    pub(crate) fn poll_page(&self) -> Option<Vec<u8>> {
        let (state, now) = (&mut *self.lock_state(), Instant::now());
        state.idle_poll_count += 1;
        if state.use_count == 0
            || state.unsent_ports.is_empty() && state.idle_poll_count < IDLE_POLLS_PER_PAGE
        {
            return None;
        }
        let mut page = Vec::new();
        for _ in 0..DERIVED_PORTS.len() {
            let port = state.unsent_ports.pop_first().unwrap_or_else(|| {
                state.page_index = (state.page_index + 1) % DERIVED_PORTS.len();
                DERIVED_PORTS.start() + state.page_index as u16
            });
            page.extend(state.get_reservation(port, now));
            if page.len() == MAX_PAGE_COUNT {
                break;
            }
        }
        state.idle_poll_count = 0;
        Some([PAGE_PREFIX, &postcard::to_vec(&page).expect("numbers are serializable")].concat())
    }

    /// Ignores a `payload` of the partner that is not a page.
    pub(crate) fn handle_page(&self, payload: &[u8]) {
        let page = payload
            .strip_prefix(PAGE_PREFIX)
            .and_then(|bytes| postcard::from_bytes_exact(bytes).ok());
        page.into_iter().for_each(|owners| self.restore_owners(owners));
    }
}

fn read_owners(path: &Path) -> io::Result<Vec<Reservation>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => Ok(serde_json::from_slice(&result?)?),
    }
}

/// Reads the owners of the ports from `path`, and starts a thread that stores each change there.
pub(crate) fn persist_ports(path: PathBuf, alarms: Arc<Alarms>) {
    let raise_alarm = move |cause: &dyn std::fmt::Display| {
        let detail = format_args!("UDP clients may exchange their ports in a restart: {cause}");
        alarms.raise(AlarmKind::DeviceError, detail);
    };
    match read_owners(&path) {
        Ok(owners) => PORTS.restore_owners(owners),
        Err(error) => raise_alarm(&format_args!("cannot read {path:?}: {error}")),
    }
    let (sender, changes) = sync_channel(1);
    PORTS.lock_state().changes = Some(sender);
    std::thread::spawn(move || {
        let mut has_failed = false;
        for () in changes {
            let content = serde_json::to_vec(&PORTS.list_owners()).expect("numbers are valid JSON");
            let result = replace_file(&path, &content);
            if let (Err(error), false) =
                (&result, std::mem::replace(&mut has_failed, result.is_err()))
            {
                raise_alarm(error);
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bind_client(table: &Arc<PortTable>, client: usize) -> (u16, Option<PortLease>) {
        table.bind_port(&client.to_string(), Ok).unwrap()
    }

    #[test]
    fn client_keeps_its_port_after_a_restart_in_any_order_and_beside_new_clients() {
        let [table, restarted] = [(); 2].map(|()| Arc::<PortTable>::default());
        let sockets = Vec::from_iter((0..1_000).map(|client| bind_client(&table, client)));
        restarted.restore_owners(table.list_owners());
        for client in (0..2_000).rev() {
            let (port, _) = bind_client(&restarted, client);
            let owner = sockets.iter().position(|(other, _)| *other == port);
            assert_eq!(owner, (client < sockets.len()).then_some(client));
        }
    }

    #[test]
    fn partner_derives_the_same_port_after_many_expired_clients() {
        let [table, restarted, partner] = [(); 3].map(|()| Arc::<PortTable>::default());
        for client in 100..100 + DERIVED_PORTS.len() {
            bind_client(&table, client).1.unwrap().set_reservation_end(Instant::now());
        }
        restarted.restore_owners(table.list_owners());
        let [ports, restarted_ports, expected] = [table, restarted, partner]
            .map(|table| Vec::from_iter((0..100).map(|client| bind_client(&table, client).0)));
        assert_eq!([ports, restarted_ports], [expected.clone(), expected]);
    }

    #[test]
    fn partner_opens_the_same_ports_in_any_order() {
        let [table, partner] = [(); 2].map(|()| Arc::<PortTable>::default());
        let ports = Vec::from_iter((0..256).map(|client| bind_client(&table, client).0));
        // The pages that follow the changes are lost.
        for index in 0..100 {
            if let Some(page) = table.poll_page().filter(|_| index >= 10) {
                partner.handle_page(&page);
            }
        }
        for (client, port) in ports.into_iter().enumerate().rev() {
            assert_eq!(bind_client(&partner, client).0, port);
        }
    }

    #[test]
    #[should_panic(expected = "known issue 20.3")]
    fn partner_without_a_page_opens_the_same_ports() {
        let [table, partner] = [(); 2].map(|()| Arc::<PortTable>::default());
        let ports = Vec::from_iter((0..256).map(|client| bind_client(&table, client).0));
        for (client, port) in ports.into_iter().enumerate().rev() {
            assert_eq!(bind_client(&partner, client).0, port, "known issue 20.3");
        }
    }

    #[test]
    fn subscribers_reach_the_file_and_the_partner() {
        let [table, restarted, partner] = [(); 3].map(|()| Arc::<PortTable>::default());
        table.restore_owners(serde_json::from_str("[[61000, 7]]").unwrap());
        let leases = [0, 1].map(|client| bind_client(&table, client).1.unwrap());
        leases[1].set_subscriber(Some([1, 2, 3]));
        let file = serde_json::to_vec(&table.list_owners()).unwrap();
        restarted.restore_owners(serde_json::from_slice(&file).unwrap());
        partner.handle_page(&table.poll_page().unwrap());
        for other in [restarted, partner] {
            assert_eq!([1, 2].map(|hash| other.list_subscribers(hash)), [vec![[1, 2, 3]], vec![]]);
            assert_eq!(other.list_owners().len(), 3);
        }
    }

    #[test]
    fn page_keeps_its_encoding_and_fits_a_heartbeat() {
        flatwire_formats::assert_recorded_since::<Vec<Reservation>>(
            flatwire_model::ClusterVersion::V5,
            "port-page",
        );
        let page = [Reservation(u16::MAX, u64::MAX, Some([u32::MAX; 3])); MAX_PAGE_COUNT];
        assert!(PAGE_PREFIX.len() + postcard::to_vec(&page[..]).unwrap().len() <= 1_100);
    }

    #[test]
    fn port_of_a_closed_socket_is_the_last_that_another_client_gets() {
        let table = Arc::<PortTable>::default();
        let (open_port, _lease) = bind_client(&table, 0);
        let closed_port = bind_client(&table, 1).0;
        let ports =
            Vec::from_iter((2..=DERIVED_PORTS.len()).map(|client| bind_client(&table, client).0));
        assert_eq!(ports.iter().position(|&port| port == closed_port), Some(ports.len() - 1));
        assert!(!ports.contains(&open_port));
    }
}
