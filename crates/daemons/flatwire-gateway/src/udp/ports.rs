//! The ports from which the clients of the peers reach their devices.
//!
//! A device may keep sending to a port after its socket has closed, also through a restart of the gateway. A port therefore
//! stays reserved for its owner, in a file too, and another gets it only if no other port is left, the longest unused first.
//! Reservations expire, since a client whose derived port is reserved gets one that the partner of a pair does not know.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Instant;

use aws_lc_rs::digest::{SHA256, digest};
use flatwire_config::file::replace_file;

use super::clients::SUBSCRIPTION_DURATION;
use crate::alarm::{AlarmKind, Alarms};
use crate::message::hash_text;

/// Above the range from which Linux chooses a port.
const DERIVED_PORTS: RangeInclusive<u16> = 61_000..=u16::MAX;
const PORT_CANDIDATE_COUNT: u32 = 8;

/// The table of this process.
pub(super) static PORTS: LazyLock<Arc<PortTable>> = LazyLock::new(Arc::default);

/// Iterates over the ports that a socket with `label` prefers, in order.
pub(super) fn iter_derived_ports(label: &str) -> impl Iterator<Item = u16> {
    (0..PORT_CANDIDATE_COUNT).map(move |index| {
        let offset = hash_text(&format!("{label}/{index}")) % DERIVED_PORTS.len() as u32;
        DERIVED_PORTS.start() + offset as u16
    })
}

#[derive(Clone, Copy, Default)]
struct Entry {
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

struct State {
    /// One for each of `DERIVED_PORTS`.
    entries: Vec<Entry>,
    use_count: u64,
    /// Wakes the thread that writes the file.
    changes: Option<SyncSender<()>>,
}

impl State {
    fn get_entry(&mut self, port: u16) -> &mut Entry {
        &mut self.entries[usize::from(port - DERIVED_PORTS.start())]
    }

    fn record_use(&mut self, port: u16, owner: Option<u64>, is_open: bool) {
        self.use_count += 1;
        let reservation_end =
            (owner.is_some() && !is_open).then(|| Instant::now() + SUBSCRIPTION_DURATION);
        *self.get_entry(port) =
            Entry { owner, is_open, use_number: self.use_count, reservation_end };
    }
}

pub(super) struct PortTable(Mutex<State>);

impl Default for PortTable {
    fn default() -> Self {
        let entries = vec![Entry::default(); DERIVED_PORTS.len()];
        Self(Mutex::new(State { entries, use_count: 0, changes: None }))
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
                    if let Some(changes) = state.changes.as_ref().filter(|_| !is_stored) {
                        let _ = changes.try_send(());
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
    fn list_owners(&self) -> Vec<(u16, u64)> {
        let (entries, now) = (self.lock_state().entries.clone(), Instant::now());
        let mut entries = Vec::from_iter(std::iter::zip(entries, DERIVED_PORTS));
        entries.retain(|(entry, _)| entry.is_reserved(now));
        entries.sort_by_key(|(entry, _)| (entry.is_open, entry.use_number));
        entries.into_iter().filter_map(|(entry, port)| Some((port, entry.owner?))).collect()
    }

    fn restore_owners(&self, owners: Vec<(u16, u64)>) {
        let mut state = self.lock_state();
        for (port, owner) in owners.into_iter().filter(|(port, _)| DERIVED_PORTS.contains(port)) {
            state.record_use(port, Some(owner), false);
        }
    }
}

fn read_owners(path: &Path) -> io::Result<Vec<(u16, u64)>> {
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
    #[should_panic(expected = "known issue 20.3")]
    fn partner_opens_the_same_ports_in_any_order() {
        let [table, partner] = [(); 2].map(|()| Arc::<PortTable>::default());
        let ports = Vec::from_iter((0..256).map(|client| bind_client(&table, client).0));
        for (client, port) in ports.into_iter().enumerate().rev() {
            assert_eq!(bind_client(&partner, client).0, port, "known issue 20.3");
        }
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
