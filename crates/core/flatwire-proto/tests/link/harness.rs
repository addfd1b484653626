//! A deterministic driver for a line of relays.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::timing::{HopTiming, compute_reverse_cell_ns};
use flatwire_model::*;
use flatwire_proto::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) const MS: u64 = NS_PER_MS;
pub(crate) const LATENCY_NS: u64 = 2 * MS;

pub(crate) fn create_private_key(relay: usize) -> PrivateKey {
    PrivateKey::from_bytes([relay as u8 + 1; 32])
}

/// Creates the line `0 - 1 - ... - (relay_count - 1)`.
pub(crate) fn create_line(relay_count: usize, schedule: Schedule, capacity_bps: u64) -> Network {
    let mut network = Network::default();
    for index in 0..relay_count {
        let relay = network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
        network.relays[index].public_key = create_private_key(index).to_public_key();
        if index > 0 {
            let link = Link::new([RelayId(relay.0 - 1), relay], LATENCY_NS, capacity_bps);
            network.add_link(Link { schedules: [schedule; 2], ..link }).unwrap();
        }
    }
    network
}

#[expect(clippy::disallowed_methods, reason = "no test depends on the result")]
pub(crate) fn add_real_time<T>(total_ns: &mut u64, work: impl FnOnce() -> T) -> T {
    let start = std::time::Instant::now();
    let result = work();
    *total_ns += start.elapsed().as_nanos() as u64;
    result
}

/// The real behavior of one link direction.
#[derive(Clone, Default)]
pub(crate) struct Channel {
    /// Added to the declared latency.
    pub extra_latency_ns: i64,
    /// The carrier transmits at this rate instead of the declared capacity.
    pub rate_bps: Option<u64>,
    pub loss_rate: f64,
    /// Each cell takes a random time of up to this much longer, and may be overtaken.
    pub reordering_ns: u64,
    /// Every cell sent, with its send time.
    pub capture: Vec<(u64, Vec<u8>)>,
    busy_until_ns: u64,
    last_arrival_ns: u64,
}

/// A guaranteed record at the end of its path.
#[derive(Clone, Debug)]
pub(crate) struct Delivery {
    pub tag: u64,
    pub true_age_ns: u64,
    pub reported_age_ns: u64,
    pub age_excess: AgeExcess,
}

pub(crate) struct Node {
    pub forwarder: Forwarder,
    pub exchange: LinkKeyExchange,
    pub paused_until_ns: u64,
    /// No slot is released sooner than this after its time.
    pub lateness_ns: u64,
    /// If set, the cells that waited through a stall are read at this count for each slot.
    pub cell_budget: Option<usize>,
    /// Whether `cell_budget` applies to all cells, and not only after a stall.
    pub reads_only_at_slots: bool,
    pub backlog: Vec<(PortIndex, Vec<u8>)>,
    pub clock_offset_ns: u64,
    pub drift_ppm: i64,
    pub clock_pauses: ClockPauses,
    pub deliveries: Vec<Delivery>,
    pub control_records: Vec<(ControlPriority, RecordBody)>,
    pub bulk_records: Vec<RecordBody>,
    pub state_changes: Vec<(u64, LinkState)>,
    /// The value of the latest `SlowLink` event of any port.
    pub is_only_slow: bool,
    /// The real time spent in `handle_cell` and in `fill_slot`, for `examples/copy_cost.rs`.
    pub busy_ns: [u64; 2],
}

impl Node {
    pub(crate) fn to_local_ns(&self, time_ns: u64) -> u64 {
        (self.clock_offset_ns + time_ns)
            .strict_add_signed(time_ns as i64 * self.drift_ppm / 1_000_000)
    }

    fn read_backlog(&mut self, time_ns: u64, port: PortIndex) {
        let Some(cell_budget) = self.cell_budget else { return };
        let now_ns = self.to_local_ns(time_ns);
        for (_, cell) in self.backlog.extract_if(.., |cell| cell.0 == port).take(cell_budget) {
            self.forwarder.handle_cell(now_ns, port, &cell);
        }
        self.forwarder.finish_read(now_ns, self.backlog.iter().map(|cell| cell.0));
    }

    fn to_global_ns(&self, local_ns: u64) -> u64 {
        let elapsed_ns = local_ns.saturating_sub(self.clock_offset_ns);
        (elapsed_ns * 1_000_000).div_ceil((1_000_000 + self.drift_ppm) as u64)
    }
}

pub(crate) struct Harness {
    pub network: Arc<Network>,
    pub nodes: Vec<Node>,
    pub now_ns: u64,
    /// Whether a delivered body must be that of `create_body`.
    pub verifies_bodies: bool,
    /// Whether a reported age must be at least the true one.
    pub verifies_ages: bool,
    channels: BTreeMap<(usize, usize), Channel>,
    /// Keyed by arrival time and sequence number.
    in_flight: BTreeMap<(u64, u64), (usize, PortIndex, Vec<u8>)>,
    sequence: u64,
    rng: ChaCha8Rng,
}

impl Harness {
    pub(crate) fn new(network: Network) -> Self {
        let mut harness = Self {
            network: Arc::new(network),
            nodes: Vec::new(),
            now_ns: 0,
            verifies_bodies: true,
            verifies_ages: true,
            channels: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            sequence: 0,
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        harness.nodes =
            (0..harness.network.relays.len()).map(|relay| harness.create_node(relay)).collect();
        harness
    }

    /// Starts `network` and waits until its links are in service.
    pub(crate) fn connect_network(network: Network) -> Self {
        let mut harness = Self::new(network);
        harness.run_for(200 * MS);
        (1..harness.nodes.len()).for_each(|relay| harness.assert_in_service(relay - 1, relay));
        harness.nodes.iter_mut().for_each(|node| node.state_changes.clear());
        harness
    }

    pub(crate) fn connect_line(relay_count: usize) -> Self {
        Self::connect_network(create_line(relay_count, Schedule::default(), 100_000_000))
    }

    pub(crate) fn restart_relay(&mut self, relay: usize) {
        self.nodes[relay] = self.create_node(relay);
    }

    /// Stops `relay` and its clock for `duration_ns`, as when a virtual machine is paused.
    pub(crate) fn pause_with_clock(&mut self, relay: usize, duration_ns: u64) {
        self.nodes[relay].paused_until_ns = self.now_ns + duration_ns;
        self.nodes[relay].clock_offset_ns -= duration_ns;
    }

    pub(crate) fn send_command(&mut self, relay: usize, command: ForwarderCommand) {
        let now_ns = self.nodes[relay].to_local_ns(self.now_ns);
        self.nodes[relay].forwarder.handle_command(now_ns, command);
    }

    pub(crate) fn get_channel(&mut self, sender: usize, receiver: usize) -> &mut Channel {
        self.channels.entry((sender, receiver)).or_default()
    }

    pub(crate) fn get_statistics(&self, relay: usize, neighbor: usize) -> LinkStatistics {
        self.nodes[relay].forwarder.get_statistics(self.get_port(relay, neighbor)).unwrap()
    }

    #[track_caller]
    pub(crate) fn assert_in_service(&self, a: usize, b: usize) {
        let states = [self.get_statistics(a, b).state, self.get_statistics(b, a).state];
        assert_eq!(states, [LinkState::InService; 2]);
    }

    /// Passes `cell` to `receiver` as if it came from `sender`.
    pub(crate) fn inject_cell(&mut self, sender: usize, receiver: usize, cell: &[u8]) {
        let (port, now_ns) =
            (self.get_port(receiver, sender), self.nodes[receiver].to_local_ns(self.now_ns));
        self.nodes[receiver].forwarder.handle_cell(now_ns, port, cell);
        self.process_events(receiver);
    }

    /// Sends a record along `relays` with one budget for every hop, and returns its delay bound.
    pub(crate) fn send_record(
        &mut self,
        relays: &[usize],
        budget_ns: u64,
        tag: u64,
        body_bytes: usize,
    ) -> u64 {
        let budget = BudgetIndex(BUDGET_GRID_NS.binary_search(&budget_ns).unwrap() as u8);
        let directions = relays.windows(2).map(|pair| self.get_direction(pair[0], pair[1]));
        let bound_ns = directions
            .clone()
            .map(|hop| {
                let reverse_cell_ns = compute_reverse_cell_ns(&self.network, hop);
                HopTiming::new(&self.network, hop).total_ns() + reverse_cell_ns + budget_ns
            })
            .sum();
        let path =
            directions.map(|hop| HopEntry { port: self.network.get_port(hop), budget }).collect();
        let body = self.create_body(tag, body_bytes);
        let now_ns = self.nodes[relays[0]].to_local_ns(self.now_ns);
        let record = OutboundRecord::Guaranteed {
            path,
            origin_ns: now_ns,
            included_pause_ns: self.nodes[relays[0]].clock_pauses.get_total_ns(),
            nominal_start_ns: now_ns + 1,
            body,
        };
        self.nodes[relays[0]].forwarder.handle_command(now_ns, ForwarderCommand::Send(record));
        bound_ns
    }

    /// Creates a body that states `tag` and the current time.
    pub(crate) fn create_body(&self, tag: u64, body_bytes: usize) -> RecordBody {
        let header = [tag, self.now_ns].map(u64::to_be_bytes).into_iter().flatten();
        header.chain(std::iter::repeat(tag as u8)).take(body_bytes).collect()
    }

    /// Sends a spare copy from relay 0.
    pub(crate) fn send_copy(&mut self, header: CopyHeader, max_age_ms: u64, body: RecordBody) {
        let origin_ns = self.nodes[0].to_local_ns(self.now_ns);
        let record = OutboundRecord::Copy {
            header,
            origin_ns,
            included_pause_ns: 0,
            max_age_ns: max_age_ms * MS,
            body,
        };
        self.nodes[0].forwarder.handle_command(origin_ns, ForwarderCommand::Send(record));
    }

    pub(crate) fn send_control(
        &mut self,
        relays: &[usize],
        priority: ControlPriority,
        body: &[u8],
    ) {
        let path = relays.windows(2).map(|pair| self.get_port(pair[0], pair[1])).collect();
        let record = OutboundRecord::Control { path, priority, body: body.try_into().unwrap() };
        self.send_command(relays[0], ForwarderCommand::Send(record));
    }

    /// Sends one record of varying size per `interval_ns`, and returns their delay bound.
    pub(crate) fn send_stream(
        &mut self,
        relays: &[usize],
        tags: std::ops::Range<u64>,
        interval_ns: u64,
    ) -> u64 {
        let mut bound_ns = 0;
        for tag in tags {
            let body_bytes = 16 + tag as usize * 37 % (MAX_RECORD_BODY_BYTES - 15);
            bound_ns = self.send_record(relays, 4 * MS, tag, body_bytes);
            self.run_for(interval_ns);
        }
        bound_ns
    }

    /// Checks that `relay` received each of the tags `0..record_count` once, within `bound_ns`.
    #[track_caller]
    pub(crate) fn assert_delivered(&mut self, relay: usize, record_count: u64, bound_ns: u64) {
        self.run_for(200 * MS);
        let mut deliveries = std::mem::take(&mut self.nodes[relay].deliveries);
        deliveries.sort_by_key(|delivery| delivery.tag);
        assert_eq!(deliveries.len() as u64, record_count);
        for (tag, delivery) in (0..).zip(deliveries) {
            assert!(
                delivery.tag == tag && delivery.reported_age_ns <= bound_ns,
                "{delivery:?}, {bound_ns}"
            );
        }
    }

    pub(crate) fn run_for(&mut self, duration_ns: u64) {
        let end_ns = self.now_ns + duration_ns;
        loop {
            let arrival_ns = self.in_flight.first_key_value().map_or(u64::MAX, |(key, _)| key.0);
            let slots = self.nodes.iter().enumerate().filter_map(|(relay, node)| {
                let slot = node.forwarder.poll_slot()?;
                Some((
                    node.to_global_ns(slot.prepare_ns).max(node.paused_until_ns),
                    relay,
                    slot.port,
                ))
            });
            let (fill_ns, relay, port) = slots.min().unwrap();
            self.now_ns = self.now_ns.max(arrival_ns.min(fill_ns).min(end_ns));
            if arrival_ns <= self.now_ns {
                self.deliver_cell();
            } else if fill_ns <= self.now_ns {
                self.send_slot(relay, port);
            } else {
                return;
            }
        }
    }

    fn create_node(&mut self, relay: usize) -> Node {
        let (id, clock_offset_ns) =
            (RelayId::from_index(relay), self.rng.random_range(1 << 40..1 << 50));
        Node {
            forwarder: Forwarder::new(clock_offset_ns + self.now_ns, &self.network, id),
            exchange: LinkKeyExchange::new(self.network.clone(), id, create_private_key(relay)),
            paused_until_ns: 0,
            lateness_ns: 0,
            cell_budget: None,
            reads_only_at_slots: false,
            backlog: Vec::new(),
            clock_offset_ns,
            drift_ppm: 0,
            clock_pauses: ClockPauses::default(),
            deliveries: Vec::new(),
            control_records: Vec::new(),
            bulk_records: Vec::new(),
            state_changes: Vec::new(),
            is_only_slow: false,
            busy_ns: [0; 2],
        }
    }

    fn get_direction(&self, sender: usize, receiver: usize) -> DirectedLinkId {
        self.network
            .find_direction(RelayId::from_index(sender), RelayId::from_index(receiver))
            .unwrap()
    }

    pub(crate) fn get_port(&self, sender: usize, receiver: usize) -> PortIndex {
        self.network.get_port(self.get_direction(sender, receiver))
    }

    fn deliver_cell(&mut self) {
        let ((_, sequence), (relay, port, cell)) = self.in_flight.pop_first().unwrap();
        let node = &mut self.nodes[relay];
        if node.cell_budget.is_some()
            && (node.paused_until_ns > self.now_ns
                || node.reads_only_at_slots
                || node.backlog.iter().any(|cell| cell.0 == port))
        {
            return node.backlog.push((port, cell));
        } else if node.paused_until_ns > self.now_ns {
            self.in_flight.insert((node.paused_until_ns, sequence), (relay, port, cell));
            return;
        }
        let now_ns = node.to_local_ns(self.now_ns);
        add_real_time(&mut node.busy_ns[0], || node.forwarder.handle_cell(now_ns, port, &cell));
        // Like the pacer, the harness reads all waiting cells before it takes the events.
        let mut waiting = self.in_flight.range(..(self.now_ns + 1, 0));
        if !waiting.any(|(_, (receiver, ..))| *receiver == relay) {
            self.process_events(relay);
        }
    }

    fn send_slot(&mut self, relay: usize, port: PortIndex) {
        self.nodes[relay].read_backlog(self.now_ns, port);
        self.process_events(relay);
        let (node, mut cells) = (&mut self.nodes[relay], Vec::new());
        let now_ns = node.to_local_ns(self.now_ns);
        let is_due = |slot: &Slot| slot.prepare_ns <= now_ns + 1;
        let Some(slot) = node.forwarder.get_next_slot(port).filter(is_due) else { return };
        let masking_ns = self.rng.random_range(0..(slot.schedule.period_ns() / 4).min(MS / 4));
        let release_ns = now_ns.max(slot.slot_time_ns + node.lateness_ns) + masking_ns;
        let fill_slot = || node.forwarder.fill_slot(release_ns, port, &mut cells);
        let Some(slot) = add_real_time(&mut node.busy_ns[1], fill_slot) else { return };
        // Like the pacer, the harness reroutes copies only after the last slot of a window.
        if !node.forwarder.iter_slots().any(|slot| is_due(&slot)) {
            while node.forwarder.advance_rerouting(now_ns) {}
        }
        let send_ns = node.to_global_ns(slot.release_ns);
        let direction = self.network.relays[relay].ports[port.to_index()];
        let (link, receiver) =
            (self.network.get_link(direction), self.network.get_receiver(direction).to_index());
        let channel = self.channels.entry((relay, receiver)).or_default();
        let cell_ns = Schedule { cells_per_slot: 1, ..slot.schedule }.slot_wire_bits() * NS_PER_S
            / channel.rate_bps.unwrap_or(link.capacity_bps);
        for cell in cells.chunks(slot.schedule.cell_bytes.into()) {
            channel.capture.push((send_ns, cell.to_vec()));
            channel.busy_until_ns = channel.busy_until_ns.max(send_ns) + cell_ns;
            let mut arrival_ns = (channel.busy_until_ns + link.latency_ns)
                .strict_add_signed(channel.extra_latency_ns)
                .max(channel.last_arrival_ns);
            channel.last_arrival_ns = arrival_ns;
            if channel.reordering_ns > 0 {
                arrival_ns += self.rng.random_range(0..=channel.reordering_ns);
            }
            self.sequence += 1;
            if !self.rng.random_bool(channel.loss_rate) {
                let port = self.network.get_port(direction.to_reverse());
                self.in_flight.insert((arrival_ns, self.sequence), (receiver, port, cell.to_vec()));
            }
        }
    }

    /// Also checks, in every test, that no record is corrupted or reported with too low an age.
    fn process_events(&mut self, relay: usize) {
        let node = &mut self.nodes[relay];
        let local_ns = node.to_local_ns(self.now_ns);
        while let Some(event) = node.forwarder.poll_event() {
            match event {
                ForwarderEvent::KeyExchange(event) => node.exchange.handle_event(event),
                ForwarderEvent::SlowLink { is_only_slow, .. } => node.is_only_slow = is_only_slow,
                ForwarderEvent::LinkState { state, .. } => {
                    node.state_changes.push((self.now_ns, state))
                }
                ForwarderEvent::Record(InboundRecord::Control { priority, body, .. }) => {
                    node.control_records.push((priority, body));
                }
                ForwarderEvent::Record(InboundRecord::Guaranteed {
                    origin_ns,
                    age_excess,
                    body,
                }) => {
                    let [tag, sent_ns] =
                        [0, 1].map(|index| u64::from_be_bytes(body.as_chunks().0[index]));
                    let (true_age_ns, reported_age_ns) =
                        (self.now_ns - sent_ns, local_ns - origin_ns);
                    assert!(
                        !self.verifies_bodies || body[16..].iter().all(|byte| *byte == tag as u8)
                    );
                    assert!(
                        !self.verifies_ages || reported_age_ns >= true_age_ns,
                        "age {reported_age_ns} < {true_age_ns} at now_ns = {}",
                        self.now_ns
                    );
                    node.deliveries.push(Delivery {
                        tag,
                        true_age_ns,
                        reported_age_ns,
                        age_excess,
                    });
                }
                ForwarderEvent::Record(InboundRecord::Bulk { body }) => {
                    node.bulk_records.push(body)
                }
                ForwarderEvent::ClockPause(pause) => node.clock_pauses.add_pause(pause),
                ForwarderEvent::Statistics { .. } => {}
            }
        }
        while let Some(command) = node.exchange.poll_command() {
            node.forwarder.handle_command(local_ns, command);
        }
    }
}
