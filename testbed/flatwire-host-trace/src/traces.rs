//! A recording on one common clock, and its assignment to the relays and links of a network.

use std::path::Path;

use flatwire_model::{DirectedLinkId, NS_PER_MS, NS_PER_US, Network, RelayId};
use flatwire_text::FileError;

use crate::clocks::{ClockOffset, iter_raw_delays_us};
use crate::ladder::{CLIENT_HOST, RELAY_HOST_COUNT};
use crate::recording::{HostRecording, SLOT_PERIOD_US};
use crate::series::{Delays, Stalls};

/// The parts at the start and the end of a recording in which not every host may have run.
const START_MARGIN_US: i64 = 500_000;
const END_MARGIN_US: i64 = 1_000_000;
const MIN_CYCLE_US: i64 = 500_000;
/// A wake-up that is less late is the timer's usual latency, for which a pacer wakes early.
const MIN_STALL_US: i64 = 200;
/// Separates the relays that replay the same host.
const REUSE_SHIFT_NS: u64 = 1_777 * NS_PER_MS;
/// Makes the stalls of a host's two cores independent, but keeps them in the same busy period.
const EVENT_LOOP_SHIFT_NS: u64 = 333 * NS_PER_MS;
/// Stands for the client host if that was not recorded.
const SUBSTITUTE_CLIENT_HOST: usize = RELAY_HOST_COUNT / 2;

/// The delays between the client host and one relay.
#[derive(Clone, Debug)]
pub(crate) struct ClientPath {
    pub to_relay: Delays,
    pub to_client: Delays,
}

/// What each part of a network replays.
#[derive(Clone, Debug)]
pub struct NetworkTraces {
    /// Indexed by [`RelayId`].
    pub relay_stalls: Vec<Stalls>,
    /// Those of a second core, for which the same host's series at another time stands.
    pub event_loop_stalls: Vec<Stalls>,
    /// What a cell takes beyond its link's least latency, indexed by [`DirectedLinkId`].
    pub link_delays: Vec<Delays>,
    /// All clients run on one host.
    pub(crate) client_stalls: Stalls,
    /// Indexed by [`RelayId`].
    pub(crate) client_paths: Vec<ClientPath>,
}

/// The recordings of all hosts. Time 0 is the end of the start margin, on the clock of host 0.
#[derive(Debug)]
pub struct HostTraces {
    pub(crate) hosts: Vec<HostRecording>,
    /// The length of the usable part.
    pub(crate) cycle_us: i64,
    offsets: Vec<ClockOffset>,
    stalls: Vec<Stalls>,
    /// For each host, in the order of its `inbound`.
    inbound_delays: Vec<Vec<Delays>>,
}

impl HostTraces {
    /// Reads the files of all hosts from `directory`.
    pub fn read(directory: &Path) -> Result<Self, FileError> {
        let hosts = HostRecording::read_all(directory)?;
        let duration_us = hosts[0].lateness_us.len() as i64 * SLOT_PERIOD_US;
        let cycle_us = duration_us - START_MARGIN_US - END_MARGIN_US;
        if cycle_us < MIN_CYCLE_US {
            let min_us = START_MARGIN_US + MIN_CYCLE_US + END_MARGIN_US;
            let cause = format!("the recording lasts {duration_us} µs, less than {min_us} µs");
            return Err(FileError::new(directory, cause));
        }
        let links = Vec::from_iter(hosts.iter().enumerate().map(|(receiver, recording)| {
            let senders = recording.inbound.iter().map(|cells| cells.sender);
            Vec::from_iter(
                senders.map(|sender| (sender, ClockOffset::fit_link(&hosts, sender, receiver))),
            )
        }));
        let offsets = ClockOffset::fit_hosts(&links);
        let mut traces =
            Self { hosts, cycle_us, offsets, stalls: Vec::new(), inbound_delays: Vec::new() };
        for (host, links) in links.iter().enumerate() {
            let delays =
                links.iter().map(|&(sender, offset)| traces.convert_delays(sender, host, offset));
            traces.inbound_delays.push(delays.collect());
            traces.stalls.push(traces.convert_stalls(host));
        }
        Ok(traces)
    }

    /// Converts a reading of the clock of `host`.
    pub(crate) fn to_common_us(&self, host: usize, local_us: i64) -> i64 {
        local_us - self.offsets[host].get_offset_us(local_us) - START_MARGIN_US
    }

    /// A late wake-up shows only the end of a stall, whose start lies between two slots.
    fn convert_stalls(&self, host: usize) -> Stalls {
        let slots = self.hosts[host].lateness_us.iter().map(|&lateness_us| i64::from(lateness_us));
        let late_slots = slots.zip(0..).filter(|&(lateness_us, _)| lateness_us >= MIN_STALL_US);
        let intervals_us = late_slots.map(|(lateness_us, slot)| {
            let slot_time_us = self.to_common_us(host, slot * SLOT_PERIOD_US);
            slot_time_us - lateness_us.min(SLOT_PERIOD_US / 2)..slot_time_us + lateness_us
        });
        Stalls::new(intervals_us, self.cycle_us)
    }

    /// Gives each slot period the delay of the first cell that was due in or after it, and arrived.
    fn convert_delays(&self, sender: usize, receiver: usize, offset: ClockOffset) -> Delays {
        let mut delays_us = Vec::new();
        let period_count = (self.cycle_us / SLOT_PERIOD_US) as usize;
        for (slot, raw_us) in iter_raw_delays_us(&self.hosts, sender, receiver) {
            let local_us = slot as i64 * SLOT_PERIOD_US;
            let index = self.to_common_us(sender, local_us).div_euclid(SLOT_PERIOD_US);
            let end = ((index + 1).max(0) as usize).clamp(delays_us.len(), period_count);
            delays_us.resize(end, (raw_us - offset.get_offset_us(local_us)).max(0) as u32);
        }
        delays_us.resize(period_count, delays_us.last().copied().unwrap_or(0));
        Delays::new(delays_us.into())
    }

    fn find_delays(&self, sender: usize, receiver: usize) -> Option<&Delays> {
        let mut inbound = self.hosts.get(receiver)?.inbound.iter();
        Some(&self.inbound_delays[receiver][inbound.position(|cells| cells.sender == sender)?])
    }

    /// Returns whether the recording includes a host for the clients.
    pub fn has_client_host(&self) -> bool {
        self.hosts.len() > CLIENT_HOST
    }

    /// Returns the host that the clients replay, and the shift of its series. A substitute is
    /// shifted, so that it does not stall together with the relay that replays it.
    fn select_client_host(&self) -> (usize, u64) {
        if self.has_client_host() {
            (CLIENT_HOST, 0)
        } else {
            (SUBSTITUTE_CLIENT_HOST, self.cycle_us as u64 / 2 * NS_PER_US)
        }
    }

    pub(crate) fn create_client_stalls(&self) -> Stalls {
        let (client_host, shift_ns) = self.select_client_host();
        self.stalls[client_host].shift_by(shift_ns)
    }

    pub(crate) fn create_client_path(&self, relay_index: usize, start_shift_ns: u64) -> ClientPath {
        let (client_host, shift_ns) = self.select_client_host();
        let inbound = &self.hosts[client_host].inbound;
        let own = inbound.iter().find(|cells| cells.sender == relay_index && shift_ns == 0);
        let host = own.unwrap_or(&inbound[relay_index % inbound.len()]).sender;
        let [to_relay, to_client] = [(client_host, host), (host, client_host)].map(|(from, to)| {
            self.find_delays(from, to)
                .expect("links have two directions")
                .shift_by(shift_ns + start_shift_ns)
        });
        ClientPath { to_relay, to_client }
    }

    /// Assigns host `i % 27` to relay `i`. A link replays the link between its relays' hosts or, if
    /// there is none, another link into its receiver's host. The recording begins at `start_ns`.
    pub fn assign_to_network(&self, network: &Network, start_ns: u64) -> NetworkTraces {
        let cycle_ns = self.cycle_us as u64 * NS_PER_US;
        let start_shift_ns = cycle_ns - start_ns % cycle_ns;
        let locate_relay = |relay: RelayId| {
            let index = relay.to_index();
            (
                index % RELAY_HOST_COUNT,
                start_shift_ns + (index / RELAY_HOST_COUNT) as u64 * REUSE_SHIFT_NS,
            )
        };
        let relay_links = self.inbound_delays[..RELAY_HOST_COUNT].iter().flatten();
        let least_ns = relay_links.map(Delays::compute_least_ns).min().unwrap_or(0);
        let assign_direction = |direction: DirectedLinkId| {
            let (sender, _) = locate_relay(network.get_sender(direction));
            let (receiver, shift_ns) = locate_relay(network.get_receiver(direction));
            let inbound = &self.inbound_delays[receiver];
            let port_index = network.get_port(direction.to_reverse()).to_index();
            let delays = self.find_delays(sender, receiver);
            delays
                .unwrap_or(&inbound[port_index % inbound.len()])
                .shift_by(shift_ns)
                .reduce_by(least_ns)
        };
        let relays = 0..network.relays.len();
        let list_stalls = |extra_shift_ns| {
            let locations = relays.clone().map(RelayId::from_index).map(locate_relay);
            locations
                .map(|(host, shift_ns)| self.stalls[host].shift_by(shift_ns + extra_shift_ns))
                .collect()
        };
        NetworkTraces {
            relay_stalls: list_stalls(0),
            event_loop_stalls: list_stalls(EVENT_LOOP_SHIFT_NS),
            link_delays: network.iter_directions().map(assign_direction).collect(),
            client_stalls: self.create_client_stalls().shift_by(start_shift_ns),
            client_paths: relays
                .map(|index| self.create_client_path(index, start_shift_ns))
                .collect(),
        }
    }
}
