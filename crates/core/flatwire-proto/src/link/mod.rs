//! Both directions of one link, as one of its relays sees them.

mod backlog;
mod blockage;
mod config;
mod handshake_replay;
mod keys;
mod peer;
mod receive;
mod reorder;
mod send;

use backlog::Backlog;
pub(crate) use config::LinkConfig;
use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_model::{ClockPause, ClockPauses, NS_PER_US, PortIndex, Schedule};
use handshake_replay::HandshakeReplayFilter;
use keys::HandshakeState;
use peer::Peer;
pub(crate) use receive::RoutedRecord;
use reorder::ReorderBuffer;

use crate::event_queue::EventQueue;
use crate::health::LinkHealth;
use crate::queue::SendQueue;
use crate::reassembly::Reassembler;
use crate::route_source::KnownRevision;
use crate::session::SessionTable;
use crate::slot_clock::SlotClock;
use crate::slot_offsets::LinkSlots;
use crate::wire::cell::Stream;
use crate::{ForwarderEvent, LinkState, LinkStatistics};

/// The interval of 200,000 cells a second, the rate that a relay is designed for. A link reads an announced
/// schedule up to that rate also above its declared capacity, which a later network version may have raised.
const MIN_ANNOUNCED_CELL_NS: u64 = 5 * NS_PER_US;

#[derive(Debug)]
pub(crate) struct Link {
    pub clock: SlotClock,
    pub queue: SendQueue,
    pub statistics: LinkStatistics,
    pub sessions: SessionTable,
    /// Records up to this origin may have waited through a pause of the local clock.
    pub clock_pause_ns: u64,
    /// A saturating count of valid cells less other datagrams. It is negative during a flood.
    pub valid_cell_surplus: i8,
    /// Whether spare copies avoid the link.
    pub is_blocked: bool,
    port: PortIndex,
    config: LinkConfig,
    /// `clock` gets `config` just after its next slot, so that the new offset shortens a period and
    /// leaves no gap in the supply.
    is_offset_pending: bool,
    handshake: HandshakeState,
    handshake_replays: HandshakeReplayFilter,
    backlog: Backlog,
    /// The parts of the pauses that no link has shown. The clock filter adds the
    /// other parts to the ages of arriving records.
    unmeasured_pauses: ClockPauses,
    health: LinkHealth,
    /// The value of the latest [`ForwarderEvent::SlowLink`].
    is_only_slow: bool,
    reorder_buffer: ReorderBuffer,
    reassemblers: [Reassembler; Stream::ALL.len()],
    peer_boot_id: Option<u64>,
    /// `None` until the first cell from the neighbor's present run.
    peer: Option<Peer>,
    last_fill_ns: u64,
    /// The end of this relay's latest stall.
    resume_ns: u64,
}

impl Link {
    pub(crate) fn new(
        now_ns: u64,
        port: PortIndex,
        config: LinkConfig,
        clock_pauses: ClockPauses,
    ) -> Self {
        let mut queue = SendQueue::default();
        queue.clock_pauses = clock_pauses;
        queue.raise_limit(config.schedule);
        Self {
            clock: SlotClock::new(now_ns, port, &config),
            queue,
            statistics: LinkStatistics::default(),
            sessions: SessionTable::new(),
            clock_pause_ns: 0,
            valid_cell_surplus: 0,
            is_blocked: false,
            port,
            config,
            is_offset_pending: false,
            handshake: HandshakeState::default(),
            handshake_replays: HandshakeReplayFilter::default(),
            backlog: Backlog::default(),
            unmeasured_pauses: clock_pauses,
            is_only_slow: false,
            health: LinkHealth::default(),
            reorder_buffer: ReorderBuffer::default(),
            reassemblers: Default::default(),
            peer_boot_id: None,
            peer: None,
            last_fill_ns: now_ns,
            resume_ns: now_ns,
        }
    }

    /// Applies `config` from the next slot on, or with a new offset from the one after it. The session
    /// and the queues are kept.
    pub(crate) fn set_config(&mut self, config: LinkConfig) {
        self.is_offset_pending |= config.offset_ns != self.config.offset_ns;
        if config.schedule != self.config.schedule {
            self.queue.raise_limit(config.schedule);
        }
        self.config = config;
        if !self.is_offset_pending {
            self.clock.set_config(&config, self.clock.next_slot().slot_time_ns);
        }
        if let Some(peer) = &mut self.peer {
            peer.set_schedule(peer.schedule, &config);
        }
    }

    /// Does one step of the allocation of the link's memory, which makes the storage of `record_count`
    /// records resident. Returns `false` once nothing is left to do.
    pub(crate) fn advance_reservation(&mut self, record_count: usize) -> bool {
        let cell_count = self.count_inbound_burst_cells() as usize;
        self.queue.advance_reservation(record_count)
            || self
                .reorder_buffer
                .advance_reservation(cell_count, self.config.inbound_schedule.cell_bytes)
    }

    pub(crate) fn get_schedules(&self) -> [Schedule; 2] {
        [self.config.schedule, self.config.inbound_schedule]
    }

    pub(crate) fn get_slots(&self) -> LinkSlots {
        self.config.get_slots()
    }

    pub(crate) fn get_statistics(&self) -> LinkStatistics {
        let mut statistics = self.statistics;
        if let Some(Peer { filter, .. }) = &self.peer {
            statistics.round_trip_ns = filter.round_trip_ns().unwrap_or(0) as u64;
            statistics.floor_latency_ns = filter.compute_floor_latency_ns().unwrap_or(0);
        }
        self.queue.update_statistics(&mut statistics);
        statistics
    }

    /// Returns the revision of the circuit table that the neighbor has stated, unless it is silent.
    pub(crate) fn find_stated_revision(&self) -> Option<KnownRevision> {
        self.peer.as_ref().filter(|_| !self.is_silent()).map(|peer| peer.stated_revision.revision)
    }

    /// Returns the length of the unreported pause of the local clock that the link's cells show.
    pub(crate) fn compute_shown_pause_ns(&self, now_ns: u64) -> u64 {
        self.peer.as_ref().map_or(0, |peer| peer.filter.compute_shown_pause_ns(now_ns))
    }

    /// Returns the longest pause of the local clock that the link's cells permit, or `None` if it has
    /// no current cell to judge by.
    pub(crate) fn compute_max_pause_ns(&self, now_ns: u64) -> Option<u64> {
        let peer = self.peer.as_ref().filter(|peer| peer.filter.is_settled())?;
        self.has_current_cell(now_ns).then(|| peer.filter.compute_max_pause_ns(now_ns))
    }

    /// Returns how much of a pause the link's cells may not show yet: it may have lasted until just
    /// before the next cell, and jitter may have delayed the latest.
    pub(crate) fn compute_pause_margin_ns(&self) -> u64 {
        self.config.inbound_schedule.period_ns()
            + self.peer.as_ref().map_or(0, |peer| peer.filter.get_tolerance_ns())
    }

    /// Records `pause`, of which some link has shown `shown_ns`.
    pub(crate) fn add_clock_pause(&mut self, now_ns: u64, pause: ClockPause, shown_ns: u64) {
        self.queue.clock_pauses.add_pause(pause);
        if pause.length_ns > shown_ns {
            let length_ns = pause.length_ns - shown_ns;
            self.unmeasured_pauses.add_pause(ClockPause::new(pause.until_ns, length_ns));
        }
        if let Some(peer) = self.peer.as_mut().filter(|_| shown_ns > 0) {
            peer.filter.add_pause(now_ns, shown_ns);
        }
    }

    pub(crate) fn count_inbound_cells_per_slot(&self) -> u64 {
        self.count_inbound_cells(self.config.schedule.period_ns())
    }

    pub(crate) fn count_inbound_burst_cells(&self) -> u64 {
        // The neighbor's send and the local read each have the send jitter.
        let jitter_ns = 2 * SEND_JITTER_NS + self.config.latency.jitter_ns();
        self.count_inbound_cells(self.config.schedule.period_ns() + jitter_ns)
            + u64::from(self.get_inbound_schedule().cells_per_slot)
    }

    fn get_inbound_schedule(&self) -> Schedule {
        self.peer.as_ref().map_or(self.config.inbound_schedule, |peer| peer.schedule)
    }

    /// Returns how many cells the neighbor sends in `duration_ns` on average, rounded up.
    fn count_inbound_cells(&self, duration_ns: u64) -> u64 {
        let schedule = self.get_inbound_schedule();
        let cell_count = (duration_ns * u64::from(schedule.cells_per_slot))
            .div_ceil(schedule.period_ns().max(1));
        let cell_ns =
            self.config.compute_serialization_ns(Schedule { cells_per_slot: 1, ..schedule });
        cell_count.min(duration_ns.div_ceil(cell_ns.min(MIN_ANNOUNCED_CELL_NS)))
    }

    /// Discards the state for the neighbor's present run.
    fn clear_peer(&mut self) {
        self.peer = None;
        self.reorder_buffer.clear_cells();
        self.reassemblers.iter_mut().for_each(Reassembler::discard_partial);
    }

    fn is_silent(&self) -> bool {
        self.peer.as_ref().is_none_or(|peer| self.health.is_silent(peer.schedule.period_ns()))
    }

    /// Returns whether each relay receives the other's cells.
    fn is_bidirectional(&self) -> bool {
        !self.is_silent() && self.peer.as_ref().is_some_and(|peer| peer.is_receiving)
    }

    fn update_state(&mut self, events: &mut EventQueue) {
        let peer = self
            .peer
            .as_ref()
            .filter(|peer| peer.acknowledged_cell_index.is_some() && peer.filter.is_settled());
        let failure = match peer {
            None => Some(LinkState::Connecting),
            Some(_) if self.is_silent() => Some(LinkState::Silent),
            Some(peer) if !peer.is_receiving => Some(LinkState::OneWay),
            Some(peer) if peer.is_delayed || self.health.is_delayed() => {
                Some(LinkState::HighLatency)
            }
            Some(_) => None,
        };
        let state = self.health.update_state(failure);
        // If the event queue is full, the next slot reports the state.
        let is_only_slow = self.health.is_only_slow();
        if is_only_slow != self.is_only_slow
            && events.push_event(ForwarderEvent::SlowLink { port: self.port, is_only_slow })
        {
            self.is_only_slow = is_only_slow;
        }
        if state != self.statistics.state
            && events.push_event(ForwarderEvent::LinkState { port: self.port, state })
        {
            self.statistics.state = state;
        }
    }
}
