//! All links of one relay, and the forwarding of records between them.

use arrayvec::ArrayVec;
use flatwire_model::timing::{CLOCK_DRIFT_PPM, HOST_LATENCY_NS, MAX_BOUND_NS, PAUSE_BACKLOG_NS};
use flatwire_model::{
    AgeExcess, BudgetIndex, ClockPause, ClockPauses, HOP_ENTRY_BYTES, InboundRecord,
    MAX_CONTROL_HOP_COUNT, MAX_HOP_COUNT, NS_PER_S, Network, OutboundRecord, PortIndex, RecordBody,
    RelayId, Schedule,
};

use crate::clock_filter::scale_by_ppm;
use crate::copies::{CopyRouter, CopyTimes, FloodTable, SpareCopy};
use crate::event_queue::EventQueue;
use crate::link::{Link, LinkConfig, RoutedRecord};
use crate::pause_backlog::{MAX_FALSE_PAUSE_NS, PauseBacklog};
use crate::queue::{BulkClass, CONTROL_EXPIRY_NS, HopTimes, RecordClass};
use crate::route_source::KnownRevision;
use crate::session::PlaintextBuffer;
use crate::slot_clock::has_slot_expired;
use crate::slot_offsets::{
    LinkSlots, compute_window_share, list_window_schedules, select_offset_ns,
};
use crate::wire::copy_route::CopyRoute;
use crate::wire::record::{Record, Timing};
use crate::{ForwarderCommand, ForwarderEvent, LinkStatistics, RouteSource, Slot};

const REVISION_CHECK_INTERVAL_NS: u64 = 100 * flatwire_model::NS_PER_MS;
const MIN_RESIDENT_RECORDS: usize = 256;
/// Gives room for 40 ms of cells with three records each.
const CELL_RATE_PER_RESIDENT_RECORD: usize = 8;
/// The driver takes the events after each read, which covers at most about 5 ms of cells.
const RESIDENT_RECORDS_PER_EVENT: usize = 8;
/// Time after which a queued bulk record is dropped.
const BULK_EXPIRY_NS: u64 = NS_PER_S;
/// The offsets of all links also fall by this much when their hosts get faster.
const MIN_PAUSE_NS: u64 = 2 * HOST_LATENCY_NS;
/// A link's socket holds the cells of at least this time.
const MIN_SOCKET_BUFFER_NS: u64 = 10 * flatwire_model::NS_PER_MS;

/// The links of a relay, indexed by port. Removed links leave `None`.
#[derive(Debug, Default)]
pub(crate) struct LinkTable(Vec<Option<Box<Link>>>);

impl LinkTable {
    pub(crate) fn get_link(&self, port: PortIndex) -> Option<&Link> {
        self.0.get(port.to_index())?.as_deref()
    }

    pub(crate) fn get_link_mut(&mut self, port: PortIndex) -> Option<&mut Link> {
        self.0.get_mut(port.to_index())?.as_deref_mut()
    }

    pub(crate) fn iter_links_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.0.iter_mut().filter_map(Option::as_deref_mut)
    }

    fn list_slots(&self) -> Vec<LinkSlots> {
        self.0.iter().flatten().map(|link| link.get_slots()).collect()
    }

    /// Sets the `offset_ns` of each port's next configuration. A link whose outbound schedule stays
    /// the same keeps its slot times.
    fn assign_offsets(&self, configs: &mut [Option<LinkConfig>]) {
        let mut changed_indices = Vec::new();
        for (index, config) in configs.iter_mut().enumerate() {
            let Some(config) = config else { continue };
            let previous = self.0[index].as_ref().map(|link| link.get_slots());
            config.offset_ns = previous.map_or(0, |slots| slots.offset_ns);
            if previous.is_none_or(|slots| slots.schedules[0] != config.schedule) {
                changed_indices.push(index);
            }
        }
        for index in changed_indices.into_iter().rev() {
            let Some(config) = configs[index].take() else { continue };
            let others = Vec::from_iter(configs.iter().flatten().map(LinkConfig::get_slots));
            let offset_ns = select_offset_ns(config.get_slots(), &others);
            configs[index] = Some(LinkConfig { offset_ns, ..config });
        }
    }

    /// Queues `record` on the first port of its path. Returns `false` if there is no such link.
    fn forward_record(&mut self, now_ns: u64, record: RoutedRecord, was_held: bool) -> bool {
        let (port, record, class) = match record {
            RoutedRecord::Guaranteed {
                nominal_start_ns: eligible_ns,
                origin_ns,
                included_pause_ns,
                age_excess,
                source,
                path: [port, budget, path @ ..],
                body,
            } => {
                let Some(link) = self.get_link(PortIndex(*port)) else { return false };
                let class = RecordClass::Guaranteed(HopTimes {
                    eligible_ns,
                    budget: BudgetIndex(*budget),
                    was_held,
                    shifted_origin_ns: link.queue.shift_origin(origin_ns, included_pause_ns),
                    age_excess,
                    source,
                });
                let is_stored = source != RouteSource::Leader;
                (
                    port,
                    Record::Guaranteed { timing: Timing::default(), is_stored, path, body },
                    class,
                )
            }
            RoutedRecord::Control { priority, path: [port, path @ ..], body } => {
                let class =
                    RecordClass::Control { priority, expiry_ns: now_ns + CONTROL_EXPIRY_NS };
                (port, Record::Control { priority, path, body }, class)
            }
            RoutedRecord::Bulk { path: [port, path @ ..], body } => {
                let class = RecordClass::Bulk(BulkClass::new(body, now_ns + BULK_EXPIRY_NS));
                (port, Record::Bulk { path, body }, class)
            }
            _ => return false,
        };
        let link = self.get_link_mut(PortIndex(*port));
        link.map(|link| link.queue.push_record(&record, class)).is_some()
    }
}

/// Seals, opens, schedules and forwards the cells of one relay.
#[derive(Debug)]
pub struct Forwarder {
    relay: RelayId,
    links: LinkTable,
    copies: CopyRouter,
    events: EventQueue,
    /// `None` only while a cell is handled.
    plaintext: Option<Box<PlaintextBuffer>>,
    /// Records up to this origin may have waited while the local clock stood still, so their age is
    /// unknown.
    clock_pause_ns: u64,
    /// The reported pauses. The queue of each link has a copy.
    clock_pauses: ClockPauses,
    /// Until this time, a further fall of the offsets belongs to the latest pause.
    pause_window_end_ns: u64,
    /// The `until_ns` of the latest pause.
    reported_until_ns: u64,
    pause_backlog: PauseBacklog,
    /// False while a backlog may hide a pause. No record with an age then leaves the forwarder.
    is_clock_verified: bool,
    /// A link shows a pause that the others have not confirmed.
    is_pause_suspected: bool,
    /// The time of the latest [`Self::finish_read`].
    last_read_ns: u64,
    /// The next event, which precedes the queued ones.
    unreported_pause: Option<ClockPause>,
    /// The source of the routes that start here.
    route_source: RouteSource,
    /// The highest revision of the circuit table that was announced here.
    announced_revision: u32,
    /// The highest of that and the neighbors' statements.
    known_revision: KnownRevision,
    /// The time at which `known_revision` is derived again, since a neighbor may have fallen silent.
    revision_check_ns: u64,
    /// See [`Self::take_released_bytes`].
    released_bytes: u64,
}

impl Forwarder {
    /// Creates the links of `relay`.
    pub fn new(now_ns: u64, network: &Network, relay: RelayId) -> Self {
        let mut forwarder = Self {
            relay,
            links: LinkTable::default(),
            copies: CopyRouter::new(relay),
            events: EventQueue::default(),
            plaintext: Some(Box::new([0; _])),
            clock_pause_ns: 0,
            clock_pauses: ClockPauses::default(),
            pause_window_end_ns: 0,
            reported_until_ns: 0,
            pause_backlog: PauseBacklog::default(),
            is_clock_verified: true,
            is_pause_suspected: false,
            last_read_ns: now_ns,
            unreported_pause: None,
            route_source: RouteSource::Leader,
            announced_revision: 0,
            known_revision: KnownRevision::default(),
            revision_check_ns: 0,
            released_bytes: 0,
        };
        forwarder.set_network(now_ns, network);
        forwarder.copies.set_flood_table(FloodTable::new(network, relay).into());
        forwarder
    }

    /// Reserves address space for full queues on all present links, and makes the part resident that
    /// 40 ms of full cells need. Afterwards only [`ForwarderCommand::SetNetwork`] allocates.
    pub fn reserve_memory(&mut self) {
        self.copies.reserve_memory();
        while self.advance_reservation() {}
    }

    /// Does one step, of some tens of microseconds, of [`Self::reserve_memory`] for the links that
    /// [`ForwarderCommand::SetNetwork`] has added or changed. Returns whether more may be pending.
    pub fn advance_reservation(&mut self) -> bool {
        let mut inbound_count = 0;
        for link in self.links.iter_links_mut() {
            let record_counts = link.get_schedules().map(|schedule| {
                let cell_rate =
                    schedule.count_standard_cells() * 1_000_000 / schedule.period_us as usize;
                MIN_RESIDENT_RECORDS.max(cell_rate / CELL_RATE_PER_RESIDENT_RECORD)
            });
            if link.advance_reservation(record_counts[0]) {
                return true;
            }
            inbound_count += record_counts[1];
        }
        self.events.advance_reservation(inbound_count / RESIDENT_RECORDS_PER_EVENT)
    }

    /// Iterates over the published outbound and inbound schedule of each link.
    pub fn iter_schedules(&self) -> impl Iterator<Item = [Schedule; 2]> {
        self.links.0.iter().flatten().map(|link| link.get_schedules())
    }

    /// Returns the outbound and inbound schedules of the links in the relay's fullest window. If there
    /// are several windows, no outbound period exceeds the time between two.
    pub fn list_window_schedules(&self) -> Vec<[Schedule; 2]> {
        list_window_schedules(&self.links.list_slots())
    }

    /// Returns the largest fraction of the shortest periods of [`Self::list_window_schedules`] that have a window.
    pub fn compute_window_share(&self) -> f64 {
        compute_window_share(&self.links.list_slots())
    }

    /// Handles a request from the rest of the relay. A record for a removed link is dropped.
    pub fn handle_command(&mut self, now_ns: u64, command: ForwarderCommand) {
        match command {
            ForwarderCommand::Send(record) => {
                self.send_record(now_ns, &record, self.route_source, false)
            }
            ForwarderCommand::SendHeld(record, source) => {
                self.send_record(now_ns, &record, source, true)
            }
            ForwarderCommand::SendOverdue(record, source) => {
                self.send_record(now_ns, &record, source, false)
            }
            ForwarderCommand::KeyExchange(command) => {
                if let Some(link) = self.links.get_link_mut(command.port) {
                    link.handle_key_action(now_ns, command.action, &mut self.events);
                }
            }
            ForwarderCommand::SetNetwork(network) => self.set_network(now_ns, &network),
            ForwarderCommand::SetFloodTable(table) => self.copies.set_flood_table(table),
            ForwarderCommand::SetRouteSource(source) => self.route_source = source,
            ForwarderCommand::AnnounceRevision(revision) => {
                self.announced_revision = self.announced_revision.max(revision);
                self.revision_check_ns = 0;
            }
            ForwarderCommand::SetLinkDown(link, is_down) => {
                self.copies.set_link_down(link, is_down)
            }
            ForwarderCommand::ReportStatistics => {
                for port in (0..self.links.0.len()).map(PortIndex::from_index) {
                    if let Some(statistics) = self.get_statistics(port) {
                        self.events.push_event(ForwarderEvent::Statistics { port, statistics });
                    }
                }
            }
        }
    }

    /// Handles a datagram that arrived on `port` at or before `arrival_ns`. The closer that time is
    /// to the real arrival, the tighter the clock filter. Invalid input is counted and dropped.
    pub fn handle_cell(&mut self, arrival_ns: u64, port: PortIndex, cell: &[u8]) {
        let Some(link) = self.links.get_link_mut(port) else { return };
        let mut buffer = self.plaintext.take().expect("each call returns the buffer");
        let received_count = link.statistics.received_cells;
        let stated_revision = link.find_stated_revision();
        let opened = link.open_cell(arrival_ns, cell, &mut buffer, &mut self.events);
        let increment = if link.statistics.received_cells > received_count { 1 } else { -1 };
        link.valid_cell_surplus = link.valid_cell_surplus.saturating_add(increment);
        if self.pause_backlog.is_length_unknown() {
            // After a further stall, the cells that were sent during the pause look merely late.
            self.clock_pause_ns = self.clock_pause_ns.max(arrival_ns + PAUSE_BACKLOG_NS);
        }
        // The link adds a pause to the cell's records, so one that is reported later counts twice.
        self.check_clock(arrival_ns, port);
        if let Some(opened) = opened {
            self.handle_segments(arrival_ns, port, opened);
            self.check_clock(arrival_ns, port);
        }
        self.plaintext = Some(buffer);
        self.release_cells(arrival_ns, port);
        if self.links.get_link(port).and_then(Link::find_stated_revision) != stated_revision {
            self.revision_check_ns = 0;
        }
    }

    /// Handles the held cells of `port` that wait no longer, once every cell that arrived by `now_ns` is opened.
    fn release_cells(&mut self, now_ns: u64, port: PortIndex) {
        let mut buffer = self.plaintext.take().expect("each call returns the buffer");
        while let Some(link) = self.links.get_link_mut(port).filter(|link| link.has_held_cells())
            && let Some(opened) = link.release_cell(now_ns, &mut buffer, &mut self.events)
        {
            self.released_bytes += opened.1.len() as u64;
            self.handle_segments(now_ns, port, opened);
            self.check_clock(now_ns, port);
            self.revision_check_ns = 0;
        }
        self.plaintext = Some(buffer);
    }

    /// Calls [`Self::release_cells`] for each link whose socket has been read to its end.
    fn release_expired_cells(&mut self, now_ns: u64) {
        for port in (0..self.links.0.len()).map(PortIndex::from_index) {
            let link = self.links.get_link(port);
            if link.is_some_and(|link| link.has_held_cells() && !link.has_unread_cells()) {
                self.release_cells(now_ns, port);
            }
        }
    }

    /// Returns the size of the cells that were handled after a wait for an earlier one, since the previous call.
    pub fn take_released_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.released_bytes)
    }

    /// Forwards or queues the records of a cell that the link of `port` has opened.
    fn handle_segments(&mut self, arrival_ns: u64, port: PortIndex, opened: (u64, &[u8])) {
        // While the link is out of the table, a record cannot return through its arrival port.
        let Some(mut link) = self.links.0.get_mut(port.to_index()).and_then(Option::take) else {
            return;
        };
        let (mut dropped_count, mut unroutable_count) = (0, 0);
        let route_record = |record: RoutedRecord, events: &mut EventQueue| {
            if let RoutedRecord::Copy(copy) = record {
                if !(self.copies.handle_copy(&mut self.links, arrival_ns, &copy)
                    && events.has_space_for_copy())
                {
                    return;
                }
            } else if let RoutedRecord::Guaranteed {
                origin_ns,
                age_excess: AgeExcess::NONE,
                path: [],
                body,
                ..
            } = record
            {
                self.copies.record_booked_fragment(body, arrival_ns.saturating_sub(origin_ns));
            }
            match convert_to_inbound(record, arrival_ns, port) {
                Some((inbound, included_pause_ns)) => {
                    dropped_count += u64::from(!events.push_record(inbound, included_pause_ns));
                }
                None => {
                    unroutable_count +=
                        u64::from(!self.links.forward_record(arrival_ns, record, false))
                }
            }
        };
        link.handle_segments(arrival_ns, opened, &mut self.events, route_record);
        link.statistics.dropped_records += dropped_count;
        link.statistics.unroutable_records += unroutable_count;
        self.links.0[port.to_index()] = Some(link);
    }

    /// Acts on what the latest cell or status of `port` shows of a pause.
    fn check_clock(&mut self, now_ns: u64, port: PortIndex) {
        let Some(link) = self.links.get_link(port) else { return };
        self.clock_pause_ns = self.clock_pause_ns.max(link.clock_pause_ns);
        if self.is_pause_suspected || link.compute_shown_pause_ns(now_ns) > 0 {
            self.detect_clock_pause(now_ns, link.clock_pause_ns >= now_ns + PAUSE_BACKLOG_NS);
        }
    }

    /// Reports the longest pause of the local clock that a link shows, if `is_proven` or as far as all
    /// links permit. That is indistinguishable from links that all get faster at once.
    #[cold]
    fn detect_clock_pause(&mut self, now_ns: u64, is_proven: bool) {
        let links = self.links.0.iter().flatten();
        let shown_ns =
            links.clone().map(|link| link.compute_shown_pause_ns(now_ns)).max().unwrap_or(0);
        self.is_pause_suspected = shown_ns > 0;
        let max_pauses_ns = links.clone().filter_map(|link| link.compute_max_pause_ns(now_ns));
        // Once a pause is too long for jitter, the link that shows the most of it counts.
        let is_certain = is_proven || self.clock_pauses.get_lost_ns(now_ns) > MAX_FALSE_PAUSE_NS;
        let length_ns = if is_certain { shown_ns } else { max_pauses_ns.fold(shown_ns, u64::min) };
        let is_first_sign = now_ns >= self.pause_window_end_ns;
        if length_ns <= if is_first_sign { MIN_PAUSE_NS } else { 0 } {
            return;
        }
        self.pause_backlog.add_pause(length_ns);
        let mut margin_ns = 0;
        if is_first_sign {
            self.pause_window_end_ns = now_ns + PAUSE_BACKLOG_NS;
            let limits_ns = links.filter_map(|link| {
                let max_pause_ns = link.compute_max_pause_ns(now_ns);
                let link_ns = Some(link.compute_shown_pause_ns(now_ns)).filter(|&ns| ns > 0);
                Some(max_pause_ns.or(link_ns)? + link.compute_pause_margin_ns())
            });
            margin_ns = limits_ns.min().unwrap_or(0).saturating_sub(length_ns);
        }
        let pause = ClockPause {
            until_ns: now_ns + PAUSE_BACKLOG_NS,
            length_ns: length_ns + margin_ns,
            proven_ns: if is_proven { length_ns } else { 0 },
        };
        self.report_pause(now_ns, pause, length_ns);
    }

    fn report_pause(&mut self, now_ns: u64, pause: ClockPause, shown_ns: u64) {
        self.clock_pauses.add_pause(pause);
        self.links.iter_links_mut().for_each(|link| link.add_clock_pause(now_ns, pause, shown_ns));
        let earlier = self.unreported_pause.unwrap_or_default();
        self.unreported_pause = Some(ClockPause {
            until_ns: pause.until_ns,
            length_ns: earlier.length_ns + pause.length_ns,
            proven_ns: earlier.proven_ns + pause.proven_ns,
        });
        self.reported_until_ns = pause.until_ns;
    }

    /// Ends a read of all ports. A driver that limits its reads must call it before
    /// [`Self::poll_event`]. Cells may still wait on `backlog_ports`.
    pub fn finish_read(
        &mut self,
        now_ns: u64,
        backlog_ports: impl Iterator<Item = PortIndex> + Clone,
    ) {
        let has_stalled = now_ns > self.last_read_ns + MIN_SOCKET_BUFFER_NS;
        self.last_read_ns = now_ns;
        let (mut has_backlog, mut may_hide_pause) = (false, false);
        let mut has_current_cell = false;
        for (index, link) in self.links.0.iter_mut().enumerate() {
            let Some(link) = link else { continue };
            link.finish_read(
                backlog_ports.clone().any(|port| port.to_index() == index),
                has_stalled,
            );
            has_backlog |= link.has_unread_cells();
            may_hide_pause |= link.may_hide_pause();
            has_current_cell |= link.has_current_cell(now_ns);
        }
        self.release_expired_cells(now_ns);
        if self.is_pause_suspected {
            self.detect_clock_pause(now_ns, false);
        }
        // A pause shows on every link, so the backlog of one link delays no flow of the others.
        self.is_clock_verified = !may_hide_pause || has_current_cell;
        if self.is_clock_verified {
            self.links.iter_links_mut().for_each(Link::confirm_clock);
        }
        if self.pause_backlog.finish_read(has_backlog) {
            // This length expires every message that the edge and its clients hold.
            let until_ns = self.reported_until_ns;
            self.clock_pause_ns = self.clock_pause_ns.max(until_ns);
            self.report_pause(now_ns, ClockPause::new(until_ns, MAX_BOUND_NS), 0);
        }
    }

    /// Returns the next unfilled slot of `port`, or `None` if the port has no link.
    pub fn get_next_slot(&self, port: PortIndex) -> Option<Slot> {
        self.links.get_link(port).map(|link| link.clock.next_slot())
    }

    /// Iterates over the next unfilled slot of each link.
    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.links.0.iter().flatten().map(|link| link.clock.next_slot())
    }

    /// Returns the unfilled slot with the earliest prepare time.
    pub fn poll_slot(&self) -> Option<Slot> {
        self.iter_slots().min_by_key(|slot| slot.prepare_ns)
    }

    /// Replaces the content of `buffer` with the sealed cells of the next slot of `port`. Call it at
    /// or after the slot's prepare time. The cells state `release_ns`, so that the neighbor's clock
    /// filter sees only the link: send them soon after it, and never before.
    ///
    /// Returns `None` if the port has no link, or if a stall made it skip to a slot not yet due.
    pub fn fill_slot(
        &mut self,
        release_ns: u64,
        port: PortIndex,
        buffer: &mut Vec<u8>,
    ) -> Option<Slot> {
        let prepare_ns = self.get_next_slot(port)?.prepare_ns;
        self.release_expired_cells(prepare_ns);
        self.copies.detect_blockages(&mut self.links, prepare_ns);
        if prepare_ns >= self.revision_check_ns {
            let statements =
                self.links.0.iter().flatten().filter_map(|link| link.find_stated_revision());
            self.known_revision = KnownRevision::select(self.announced_revision, statements);
            self.revision_check_ns = prepare_ns + REVISION_CHECK_INTERVAL_NS;
        }
        let link = self.links.get_link_mut(port)?;
        link.queue.clock_pause_ns = self.clock_pause_ns;
        link.queue.are_ages_unverified = !self.is_clock_verified;
        link.queue.set_known_revision(self.known_revision);
        link.fill_slot(release_ns, buffer, &mut self.events)
    }

    /// Does one step, of a few microseconds, of the routing of spare copies around blocked links, and
    /// returns whether more may be pending. The step count depends on the load, so call this only
    /// while no send call is near.
    pub fn advance_rerouting(&mut self, now_ns: u64) -> bool {
        self.copies.advance_rerouting(&mut self.links, now_ns)
    }

    /// Returns whether the filled `slots` of one link have expired in a stall. They then count as
    /// skipped, their records are queued again, and their cells must not be sent.
    pub fn discard_expired_slots(&mut self, now_ns: u64, slots: &[Slot]) -> bool {
        let expired = slots.first().filter(|slot| has_slot_expired(slot, now_ns));
        let link = expired.and_then(|slot| self.links.get_link_mut(slot.port));
        link.map(|link| link.discard_slots(slots)).is_some()
    }

    /// Moves the prepare time of the next slot of `port` to `time_ns`, because earlier cells still wait
    /// for the line. The link then catches up, or skips slots, as after a stall.
    pub fn defer_slot(&mut self, port: PortIndex, time_ns: u64) {
        if let Some(link) = self.links.get_link_mut(port) {
            link.clock.defer_slot(time_ns);
        }
    }

    /// Updates the statistics with the real send time of a filled slot and the socket's result.
    pub fn record_send(&mut self, slot: &Slot, sent_ns: u64, has_error: bool) {
        if let Some(link) = self.links.get_link_mut(slot.port) {
            let counted_ns = slot.release_ns - slot.slot_time_ns;
            link.record_lateness(counted_ns, sent_ns.saturating_sub(slot.slot_time_ns));
            link.statistics.send_errors += u64::from(has_error);
        }
    }

    /// Counts a slot in which the driver stopped reading from `port` at its receive limit.
    pub fn record_receive_limit(&mut self, port: PortIndex) {
        if let Some(link) = self.links.get_link_mut(port) {
            link.statistics.receive_limited_slots += 1;
        }
    }

    /// Returns how many cells the neighbor on `port` sends during one local slot, rounded up.
    pub fn count_inbound_cells_per_slot(&self, port: PortIndex) -> u64 {
        self.links.get_link(port).map_or(0, Link::count_inbound_cells_per_slot)
    }

    /// Returns the most cells that can become readable on `port` during one local slot while both
    /// relays and the link keep their timing limits.
    pub fn count_inbound_burst_cells(&self, port: PortIndex) -> u64 {
        self.links.get_link(port).map_or(0, Link::count_inbound_burst_cells)
    }

    /// Returns the next event. First pass the waiting cells of all ports to [`Self::handle_cell`]:
    /// they show whether the local clock has stood still since a record arrived.
    pub fn poll_event(&mut self) -> Option<ForwarderEvent> {
        if let Some(pause) = self.unreported_pause.take() {
            return Some(ForwarderEvent::ClockPause(pause));
        }
        let event = self.events.pop_event();
        if event.is_some() || !self.is_clock_verified {
            return event;
        }
        let Some((mut event, included_pause_ns)) = self.events.pop_fragment() else {
            return self.events.pop_bulk_record();
        };
        if let ForwarderEvent::Record(InboundRecord::Guaranteed { origin_ns, .. }) = &mut event {
            let corrected_ns = self.clock_pauses.correct_origin(*origin_ns, included_pause_ns);
            *origin_ns = if *origin_ns <= self.clock_pause_ns { 0 } else { corrected_ns };
        }
        Some(event)
    }

    /// Returns the counters of `port`, or `None` if the port has no link.
    pub fn get_statistics(&self, port: PortIndex) -> Option<LinkStatistics> {
        self.links.get_link(port).map(Link::get_statistics)
    }

    /// `was_held` is set for the record of a [`ForwarderCommand::SendHeld`].
    fn send_record(
        &mut self,
        now_ns: u64,
        record: &OutboundRecord,
        source: RouteSource,
        was_held: bool,
    ) {
        match *record {
            OutboundRecord::Guaranteed {
                ref path,
                origin_ns,
                included_pause_ns,
                nominal_start_ns,
                ref body,
            } => {
                let path: &ArrayVec<u8, { MAX_HOP_COUNT * HOP_ENTRY_BYTES }> =
                    &path.iter().flat_map(|hop| [hop.port.0, hop.budget.0]).collect();
                let record = RoutedRecord::Guaranteed {
                    nominal_start_ns,
                    origin_ns,
                    included_pause_ns,
                    age_excess: AgeExcess::NONE,
                    source,
                    path,
                    body,
                };
                self.links.forward_record(now_ns, record, was_held);
            }
            OutboundRecord::Copy { header, origin_ns, included_pause_ns, max_age_ns, ref body } => {
                let (age_excess, expiry_ns) = (AgeExcess::NONE, origin_ns + max_age_ns);
                let times = CopyTimes { origin_ns, age_excess, included_pause_ns, expiry_ns };
                let copy = SpareCopy { times, route: CopyRoute::new(header), body };
                self.copies.send_copy(&mut self.links, now_ns, &copy);
            }
            OutboundRecord::Control { ref path, priority, ref body } => {
                let path: &ArrayVec<u8, MAX_CONTROL_HOP_COUNT> =
                    &path.iter().map(|port| port.0).collect();
                self.links.forward_record(
                    now_ns,
                    RoutedRecord::Control { priority, path, body },
                    false,
                );
            }
            OutboundRecord::Bulk { ref path, ref body } => {
                let path: &ArrayVec<u8, MAX_HOP_COUNT> = &path.iter().map(|port| port.0).collect();
                self.links.forward_record(now_ns, RoutedRecord::Bulk { path, body }, false);
            }
        }
    }

    fn set_network(&mut self, now_ns: u64, network: &Network) {
        self.copies.set_network(network);
        let directions = &network.get_relay(self.relay).ports;
        self.links.0.resize_with(directions.len(), || None);
        let mut configs = Vec::from_iter(directions.iter().map(|&id| LinkConfig::new(network, id)));
        self.links.assign_offsets(&mut configs);
        for (index, config) in configs.into_iter().enumerate() {
            let (port, entry) = (PortIndex::from_index(index), &mut self.links.0[index]);
            match (entry.as_mut(), config) {
                (Some(link), Some(config)) => link.set_config(config),
                (None, Some(config)) => {
                    *entry = Some(Box::new(Link::new(now_ns, port, config, self.clock_pauses)));
                }
                (Some(_), None) => {
                    *entry = None;
                    self.events.push_removal(port);
                }
                (None, None) => {}
            }
        }
    }
}

/// Returns the event for `record`, and its `included_pause_ns`, if it ends at this relay.
fn convert_to_inbound(
    record: RoutedRecord,
    now_ns: u64,
    port: PortIndex,
) -> Option<(InboundRecord, u64)> {
    let copy_body = |body| RecordBody::try_from(body).expect("the decoder limits the body length");
    match record {
        RoutedRecord::Guaranteed {
            origin_ns,
            age_excess,
            included_pause_ns,
            path: [],
            body,
            ..
        }
        | RoutedRecord::Copy(SpareCopy {
            times: CopyTimes { origin_ns, age_excess, included_pause_ns, .. },
            body,
            ..
        }) => {
            // Each relay measured its part of the age on a clock that may be slower than this one.
            let drift_ns = scale_by_ppm(now_ns.saturating_sub(origin_ns), 2 * CLOCK_DRIFT_PPM);
            let origin_ns = origin_ns.saturating_sub(drift_ns as u64);
            let body = copy_body(body);
            Some((InboundRecord::Guaranteed { origin_ns, age_excess, body }, included_pause_ns))
        }
        RoutedRecord::Control { priority, path: [], body } => {
            Some((InboundRecord::Control { port, priority, body: copy_body(body) }, 0))
        }
        RoutedRecord::Bulk { path: [], body } => {
            Some((InboundRecord::Bulk { body: copy_body(body) }, 0))
        }
        _ => None,
    }
}
