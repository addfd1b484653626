//! A link's state for one run of its neighbor, and the feedback that it owes the neighbor.

use std::ops::Range;

use arrayvec::ArrayVec;
use flatwire_model::timing::{FILTER_ERROR_NS, SEND_JITTER_NS, compute_status_interval_ns};
use flatwire_model::{AgeExcess, BudgetIndex, HOP_ENTRY_BYTES, NS_PER_MS, NS_PER_S, Schedule};

use super::LinkConfig;
use crate::clock_filter::{ClockFilter, DeclaredDelay};
use crate::health::LinkHealth;
use crate::queue::SendQueue;
use crate::route_source::StatedRevision;
use crate::wire::link_message::{LinkMessage, Status};
use crate::wire::record::Timing;
use crate::wire::timeline::Timeline;

/// Frequent acknowledgements keep the send history of a fast link within the CPU cache.
const STATUS_INTERVAL_CELLS: u64 = 48;
/// Those acknowledgements are this many bytes of the control share apart, so they take an eighth of it at most.
const STATUS_INTERVAL_SHARE_BYTES: u64 = 256;
/// A retransmission request is sent in this many consecutive slots, since it can be lost too.
const REQUEST_REPEAT_COUNT: u8 = 3;
const MAX_PENDING_REQUESTS: usize = 32;
/// For this long after an overtaken cell, a missing cell is requested only once it counts as lost.
const REORDERING_TIMEOUT_NS: u64 = 10 * NS_PER_S;
/// For this long after a lost cell, no cell waits for an earlier one, unless the link reorders cells.
const LOSS_TIMEOUT_NS: u64 = 10 * NS_PER_S;

/// A record of a backlog counts as this much later than its remaining budgets, which exceeds what the
/// allowances of its remaining hops can make up.
const BACKLOG_LATENESS_NS: u64 = 500 * NS_PER_MS;

/// The position of a new cell among those that have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    Latest,
    Overtaken,
}

#[derive(Debug)]
pub(crate) struct Peer {
    timeline: Timeline,
    /// That of the overtaken cells before the first slot of `timeline`.
    previous_timeline: Timeline,
    /// The schedule on which the neighbor really sends.
    pub schedule: Schedule,
    /// Every earlier cell has been read, or counts as lost.
    pub next_cell_index: u64,
    /// The index after the highest one that has arrived.
    end_cell_index: u64,
    /// No missing cell below this index needs a further request.
    requested_end_index: u64,
    /// Until this time, the link counts as one that reorders cells.
    reordering_end_ns: u64,
    /// The latest cells that count as lost.
    lost_cells: Range<u64>,
    /// Until this time, the link counts as one that loses cells.
    loss_end_ns: u64,
    pub last_arrival_ns: u64,
    /// The neighbor's next cell is overdue.
    pub is_inbound_interrupted: bool,
    /// The neighbor's latest status reports that this relay's next cell is overdue.
    pub is_outbound_interrupted: bool,
    pub filter: ClockFilter,
    /// The neighbor's latest status reports that it receives this relay's cells.
    pub is_receiving: bool,
    /// The neighbor's latest status reports that this relay's cells exceed the latency limit.
    pub is_delayed: bool,
    /// The serialization time of one of the neighbor's cells.
    pub cell_ns: u64,
    /// `Status::acknowledged_cell_index` of the latest status that reported it. Once it is set, the neighbor
    /// can compute the ages of guaranteed records.
    pub acknowledged_cell_index: Option<u64>,
    /// The neighbor announces its timeline and waits for a status.
    pub needs_status: bool,
    pub stated_revision: StatedRevision,
    /// Cells that arrive until this time may belong to the backlog that the latest step of the mapping has shown.
    backlog_end_ns: u64,
    /// The slot time of the latest such cell.
    backlog_slot_time_ns: u64,
    /// From the mapped deadline to the next nominal start.
    jitter_ns: i64,
    /// The latest status queued for the neighbor, and when.
    sent_status: Option<(Status, u64)>,
    /// Lost cells, and how many more times to request them.
    requests: ArrayVec<(Range<u64>, u8), MAX_PENDING_REQUESTS>,
}

impl Peer {
    pub(crate) fn new(timeline: Timeline, next_cell_index: u64, filter: ClockFilter) -> Self {
        Self {
            timeline,
            previous_timeline: timeline,
            schedule: Schedule { cell_bytes: 0, period_us: 0, cells_per_slot: 0 },
            next_cell_index,
            end_cell_index: next_cell_index,
            requested_end_index: 0,
            reordering_end_ns: 0,
            lost_cells: 0..0,
            loss_end_ns: 0,
            last_arrival_ns: 0,
            is_inbound_interrupted: false,
            is_outbound_interrupted: false,
            filter,
            is_receiving: false,
            is_delayed: false,
            cell_ns: 0,
            acknowledged_cell_index: None,
            needs_status: true,
            stated_revision: StatedRevision::default(),
            backlog_end_ns: 0,
            backlog_slot_time_ns: 0,
            jitter_ns: 0,
            sent_status: None,
            requests: ArrayVec::new(),
        }
    }

    /// Recomputes the allowances for a neighbor that sends on `schedule`.
    pub(crate) fn set_schedule(&mut self, schedule: Schedule, config: &LinkConfig) {
        // A schedule above the capacity belongs to a network version that has raised the capacity.
        let inbound_slot_ns = config.compute_serialization_ns(schedule).min(schedule.period_ns());
        let inbound_cell_ns = inbound_slot_ns.div_ceil(schedule.cells_per_slot.max(1).into());
        let outbound_cell_ns =
            config.compute_serialization_ns(Schedule { cells_per_slot: 1, ..config.schedule });
        self.schedule = schedule;
        self.cell_ns = inbound_cell_ns;
        // The filter's minimum includes the least latency and the first cell's serialization.
        let latency = config.latency;
        let serialization_ns = inbound_slot_ns - inbound_cell_ns;
        self.jitter_ns =
            (SEND_JITTER_NS + serialization_ns + latency.jitter_ns() + FILTER_ERROR_NS) as i64;
        self.filter.set_declared_delay(DeclaredDelay {
            latency,
            inbound_cell_ns,
            inbound_slot_ns,
            outbound_cell_ns,
            report_interval_ns: compute_status_interval_ns(schedule),
            credits_serialization: config.credits_serialization,
        });
    }

    /// Returns the timeline of `cell_index`, whose cell announces none.
    pub(super) fn get_timeline(&self, cell_index: u64) -> Timeline {
        if cell_index < self.timeline.first_cell_index() {
            self.previous_timeline
        } else {
            self.timeline
        }
    }

    /// Notes a new cell of `timeline`. Unless the link reorders cells, those that it follows are requested at once.
    pub(super) fn record_arrival(
        &mut self,
        arrival_ns: u64,
        cell_index: u64,
        timeline: Timeline,
    ) -> Arrival {
        if cell_index < self.end_cell_index {
            if self.reordering_end_ns <= arrival_ns {
                let next_cell_index = self.next_cell_index;
                self.requests.retain(|(cells, _)| cells.start < next_cell_index);
                self.requested_end_index = next_cell_index;
            }
            self.reordering_end_ns = arrival_ns + REORDERING_TIMEOUT_NS;
            return Arrival::Overtaken;
        }
        if timeline != self.timeline {
            self.previous_timeline = std::mem::replace(&mut self.timeline, timeline);
        }
        if self.reordering_end_ns <= arrival_ns {
            self.request_cells(timeline.skip_unused_cells(self.end_cell_index)..cell_index);
        }
        self.end_cell_index = cell_index + 1;
        Arrival::Latest
    }

    /// Notes that `cells` count as lost, and requests them.
    pub(super) fn record_loss(&mut self, cells: Range<u64>) {
        self.request_cells(cells.clone());
        (self.lost_cells, self.loss_end_ns) = (cells, self.last_arrival_ns + LOSS_TIMEOUT_NS);
    }

    /// Notes a cell that is dropped as a replay. If it has counted as lost, it was only overtaken.
    pub(super) fn record_replay(&mut self, cell_index: u64) {
        if self.lost_cells.contains(&cell_index) {
            self.loss_end_ns = 0;
        }
    }

    /// Returns whether a missing cell may still arrive. On a link that loses cells and keeps their order, a
    /// wait would only delay the retransmissions of earlier losses, and the requests of the other direction.
    pub(super) fn expects_missing_cells(&self) -> bool {
        self.last_arrival_ns >= self.loss_end_ns || self.last_arrival_ns < self.reordering_end_ns
    }

    /// Moves `next_cell_index` past the indices that a change of the schedule has left unused, and returns it.
    pub(super) fn advance_to_used_cell(&mut self) -> u64 {
        self.next_cell_index = self.timeline.skip_unused_cells(self.next_cell_index);
        self.next_cell_index
    }

    /// Returns the local time by which the predecessor of `cell_index` arrives, if it keeps the link's limits
    /// or is as late as that cell. For a timely cell, no record in it has an earlier nominal start.
    pub(super) fn compute_reorder_deadline_ns(
        &self,
        cell_index: u64,
        slot_time_ns: u64,
        send_delay_ns: u64,
    ) -> u64 {
        let previous_ns = self.timeline.compute_slot_time_ns(cell_index.saturating_sub(1));
        let send_ns =
            previous_ns.unwrap_or(slot_time_ns) + send_delay_ns.saturating_sub(SEND_JITTER_NS);
        (self.filter.map_to_arrival_ns(send_ns) + self.jitter_ns).max(0) as u64
    }

    /// Notes the latest cell. If it `has_step`, further cells of a backlog follow within `gap_ns`.
    pub(super) fn track_backlog(&mut self, slot_time_ns: u64, has_step: bool, gap_ns: u64) {
        if has_step {
            self.backlog_end_ns = self.last_arrival_ns + gap_ns;
        }
        if self.last_arrival_ns <= self.backlog_end_ns {
            self.backlog_slot_time_ns = slot_time_ns;
        }
    }

    /// Returns the nominal start on the next hop of a record that started in `slot_time_ns`.
    ///
    /// Each cell of a backlog lowers the mapping, and so looks timely. Together they are a burst that no
    /// flow has booked, so their records are overdue on all of their remaining `path`.
    pub(crate) fn compute_nominal_start_ns(
        &self,
        timing: Timing,
        slot_time_ns: u64,
        path: &[u8],
    ) -> u64 {
        let mut start_ns =
            self.filter.map_to_arrival_ns(slot_time_ns) + timing.slack_ns + self.jitter_ns;
        if slot_time_ns <= self.backlog_slot_time_ns {
            let budgets =
                path.as_chunks::<HOP_ENTRY_BYTES>().0.iter().map(|hop| BudgetIndex(hop[1]));
            let lateness_ns = BACKLOG_LATENESS_NS + budgets.map(BudgetIndex::to_ns).sum::<u64>();
            start_ns = start_ns.min(self.last_arrival_ns.saturating_sub(lateness_ns) as i64);
        }
        start_ns.max(0) as u64
    }

    /// Returns a lower bound of the local time at which the record's age was zero, or 0, and
    /// the excess of that age.
    pub(crate) fn compute_origin_ns(&self, timing: Timing, slot_time_ns: u64) -> (u64, AgeExcess) {
        let times = self.filter.map_to_lower_bound_ns(slot_time_ns).zip(timing.age_ns);
        let Some((local_ns, age_ns)) = times else { return (0, AgeExcess::UNKNOWN) };
        // An age is charged from the outbound direction, so each fault of that direction counts.
        let age_excess = if self.is_receiving && !self.is_delayed && self.filter.is_settled() {
            timing.age_excess.add_ns(self.filter.compute_age_excess_ns(slot_time_ns, local_ns))
        } else {
            AgeExcess::UNKNOWN
        };
        ((local_ns - age_ns).max(0) as u64, age_excess)
    }

    /// Handles a status that the neighbor sent at `peer_time_ns`.
    pub(crate) fn handle_status(&mut self, status: Status, peer_time_ns: u64) {
        self.filter.add_report(
            status.offset_ns,
            status.corrections,
            peer_time_ns,
            status.is_receiving && !status.is_interrupted,
        );
        self.stated_revision.add_statement(status.known_revision, peer_time_ns);
        self.is_receiving = status.is_receiving;
        self.is_delayed = status.is_delayed;
        self.is_outbound_interrupted = status.is_interrupted;
        if status.is_receiving {
            self.acknowledged_cell_index = Some(status.acknowledged_cell_index);
        }
    }

    /// Requests those of `cells` that have not been requested yet.
    pub(crate) fn request_cells(&mut self, cells: Range<u64>) {
        let cells = cells.start.max(self.requested_end_index)..cells.end;
        if cells.is_empty() {
            return;
        }
        self.requested_end_index = cells.end;
        if self.requests.is_full() {
            self.requests.remove(0);
        }
        self.requests.push((cells, REQUEST_REPEAT_COUNT));
    }

    /// Queues the status and the retransmission requests that are due in this slot.
    pub(crate) fn queue_feedback(
        &mut self,
        now_ns: u64,
        schedule: Schedule,
        health: &LinkHealth,
        queue: &mut SendQueue,
    ) {
        // Link messages precede other control records, so they must not build a backlog.
        if queue.has_link_message() {
            return;
        }
        let is_receiving = !health.is_silent(self.schedule.period_ns()) && self.filter.has_report();
        let status = Status {
            is_receiving,
            is_delayed: is_receiving && health.is_delayed(),
            is_interrupted: self.is_inbound_interrupted,
            offset_ns: self.filter.compute_report_ns(now_ns),
            corrections: self.filter.get_correction_sums(),
            acknowledged_cell_index: self
                .requests
                .first()
                .map_or(self.next_cell_index, |(cells, _)| cells.start.min(self.next_cell_index)),
            known_revision: queue.get_known_revision(),
        };
        let interval_ns = compute_status_interval_ns(schedule);
        let min_interval_ns = STATUS_INTERVAL_SHARE_BYTES / schedule.slot_control_bytes().max(1)
            * schedule.period_ns();
        let is_due = self.sent_status.is_none_or(|(sent, sent_ns)| {
            now_ns >= sent_ns + interval_ns
                || status.acknowledged_cell_index
                    >= sent.acknowledged_cell_index + STATUS_INTERVAL_CELLS
                    && now_ns >= sent_ns + min_interval_ns
                || (sent.is_receiving, sent.is_delayed) != (status.is_receiving, status.is_delayed)
                || sent.is_interrupted != status.is_interrupted
                || sent.corrections != status.corrections
                || sent.known_revision != status.known_revision
                || sent.offset_ns.abs_diff(status.offset_ns) > FILTER_ERROR_NS
        });
        if std::mem::take(&mut self.needs_status) || is_due {
            self.sent_status = Some((status, now_ns));
            queue.push_link_message(&LinkMessage::Status(status));
        }
        self.requests.retain(|(cells, repeat_count)| {
            queue.push_link_message(&LinkMessage::Retransmit(cells.clone()));
            *repeat_count -= 1;
            *repeat_count > 0
        });
    }
}
