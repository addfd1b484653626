//! The receive path of a link.

use flatwire_model::timing::{PAUSE_BACKLOG_NS, SEND_JITTER_NS};
use flatwire_model::{AgeExcess, ControlPriority, Schedule};

use super::Link;
use super::peer::{Arrival, Peer};
use super::reorder::CellHeader;
use crate::RouteSource;
use crate::clock_filter::ClockFilter;
use crate::copies::{CopyTimes, FloodKey, SpareCopy};
use crate::event_queue::EventQueue;
use crate::reassembly::Reassembler;
use crate::session::{KeyRole, OpenedCell, PlaintextBuffer};
use crate::wire::Malformed;
use crate::wire::cell::{read_segment, read_send_delay_ns};
use crate::wire::link_message::LinkMessage;
use crate::wire::record::{OUTDATED_SLACK_NS, Record};
use crate::wire::timeline::Timeline;

/// A record with times on the local clock. `path` starts with the next hop, or is empty.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RoutedRecord<'a> {
    Guaranteed {
        nominal_start_ns: u64,
        origin_ns: u64,
        included_pause_ns: u64,
        age_excess: AgeExcess,
        source: RouteSource,
        path: &'a [u8],
        body: &'a [u8],
    },
    Copy(SpareCopy<'a>),
    Control {
        priority: ControlPriority,
        path: &'a [u8],
        body: &'a [u8],
    },
    Bulk {
        path: &'a [u8],
        body: &'a [u8],
    },
}

impl Link {
    /// Authenticates `cell` and handles its header. Returns the slot time and the segments of the next
    /// cell of the session, for [`Self::handle_segments`]. A cell that follows a missing one waits for
    /// [`Self::release_cell`].
    pub(crate) fn open_cell<'a>(
        &mut self,
        arrival_ns: u64,
        cell: &[u8],
        buffer: &'a mut PlaintextBuffer,
        events: &mut EventQueue,
    ) -> Option<(u64, &'a [u8])> {
        match self.sessions.open_cell(cell, buffer) {
            None => self.statistics.rejected_cells += 1,
            Some(OpenedCell::Handshake { cell_index, message }) => {
                // While the session works, the neighbor has no reason to send a handshake cell.
                if self.handshake_replays.insert_cell(cell_index, &message)
                    && !self.is_bidirectional()
                {
                    self.handle_handshake_message(arrival_ns, message, events);
                } else {
                    self.statistics.replayed_cells += 1;
                }
            }
            Some(OpenedCell::Session { role, cell_index, mut plaintext }) => {
                if role == KeyRole::Next {
                    self.confirm_session(events);
                }
                if self.peer.as_ref().is_some_and(|peer| cell_index < peer.next_cell_index)
                    || self.reorder_buffer.contains_cell(cell_index)
                {
                    self.statistics.replayed_cells += 1;
                    self.peer.as_mut()?.record_replay(cell_index);
                    return None;
                }
                let Ok((slot_time_ns, deadline_ns)) =
                    self.read_header(arrival_ns, cell_index, cell.len() as u16, &mut plaintext)
                else {
                    self.record_malformed_cell();
                    return None;
                };
                let session_number =
                    (role != KeyRole::Previous).then_some(self.statistics.handshakes);
                let header = CellHeader { cell_index, slot_time_ns, session_number };
                if self.peer.as_mut()?.advance_to_used_cell() == cell_index {
                    self.advance_sequence(header, events);
                    return Some((slot_time_ns, plaintext));
                }
                self.reorder_buffer.insert_cell(header, plaintext, deadline_ns);
            }
        }
        None
    }

    pub(crate) fn has_held_cells(&self) -> bool {
        !self.reorder_buffer.is_empty()
    }

    /// Like [`Self::open_cell`], for a held cell whose predecessors have arrived, or are lost if all cells
    /// that arrived by `now_ns` have been opened.
    pub(crate) fn release_cell<'a>(
        &mut self,
        now_ns: u64,
        buffer: &'a mut PlaintextBuffer,
        events: &mut EventQueue,
    ) -> Option<(u64, &'a [u8])> {
        let peer = self.peer.as_mut()?;
        let time_ns = if peer.expects_missing_cells() { now_ns } else { u64::MAX };
        let (header, segments) =
            self.reorder_buffer.pop_cell(peer.advance_to_used_cell(), time_ns)?;
        let buffer = &mut buffer[..segments.len()];
        buffer.copy_from_slice(segments);
        self.advance_sequence(header, events);
        Some((header.slot_time_ns, buffer))
    }

    /// Makes the cell of `header` the latest one that is read. The missing cells before it are lost.
    fn advance_sequence(&mut self, header: CellHeader, events: &mut EventQueue) {
        let peer = self.peer.as_mut().expect("read_header creates the peer");
        let lost_count = header.cell_index.saturating_sub(peer.next_cell_index);
        if lost_count > 0 {
            peer.record_loss(peer.next_cell_index..header.cell_index);
            self.reassemblers.iter_mut().for_each(Reassembler::discard_partial);
            self.statistics.lost_cells = self.statistics.lost_cells.saturating_add(lost_count);
        }
        peer.next_cell_index = header.cell_index + 1;
        self.health.record_sequence(peer.schedule, lost_count);
        // No later cell has the previous keys.
        if header.session_number == Some(self.statistics.handshakes) {
            self.set_session(KeyRole::Previous, None, events);
        }
    }

    /// Passes the records that end in `segments` to `route_record`.
    pub(crate) fn handle_segments(
        &mut self,
        arrival_ns: u64,
        (slot_time_ns, segments): (u64, &[u8]),
        events: &mut EventQueue,
        route_record: impl FnMut(RoutedRecord, &mut EventQueue),
    ) {
        if self.read_records(arrival_ns, slot_time_ns, segments, events, route_record).is_err() {
            self.record_malformed_cell();
        }
    }

    fn record_malformed_cell(&mut self) {
        self.statistics.malformed_cells += 1;
        self.reassemblers.iter_mut().for_each(Reassembler::discard_partial);
    }

    /// Removes the send delay and any timeline from `plaintext`, and updates the clock filter. Returns the
    /// cell's slot time on the neighbor's clock, and the local time by which all earlier cells arrive.
    fn read_header(
        &mut self,
        arrival_ns: u64,
        cell_index: u64,
        cell_bytes: u16,
        plaintext: &mut &[u8],
    ) -> Result<(u64, u64), Malformed> {
        let send_delay_ns = read_send_delay_ns(plaintext)?;
        let announced = read_timeline(plaintext)?;
        let known = self.peer.as_ref().map(|peer| peer.get_timeline(cell_index));
        let timeline = announced.or(known).ok_or(Malformed)?;
        let slot_time_ns = timeline.compute_slot_time_ns(cell_index)?;
        let send_ns = slot_time_ns + send_delay_ns;
        let peer = self.peer.get_or_insert_with(|| {
            Peer::new(timeline, cell_index, ClockFilter::new(arrival_ns, send_ns))
        });
        peer.last_arrival_ns = arrival_ns;
        self.statistics.received_cells += 1;
        self.backlog.record_cell();
        // An overtaken cell is slower than the one that overtook it, so it adds nothing to the filter.
        if peer.record_arrival(arrival_ns, cell_index, timeline) == Arrival::Overtaken {
            let deadline_ns =
                peer.compute_reorder_deadline_ns(cell_index, slot_time_ns, send_delay_ns);
            return Ok((slot_time_ns, deadline_ns));
        }
        peer.needs_status |= announced.is_some();
        let Timeline { period_us, cells_per_slot, .. } = timeline;
        let schedule = Schedule { cell_bytes, period_us, cells_per_slot };
        if schedule != peer.schedule {
            peer.set_schedule(schedule, &self.config);
        }
        let verdict = peer.filter.add_sample(arrival_ns, slot_time_ns, send_delay_ns);
        let gap_ns = self.config.schedule.period_ns().max(self.config.inbound_schedule.period_ns())
            + SEND_JITTER_NS;
        peer.track_backlog(slot_time_ns, verdict.has_mapping_step, gap_ns);
        if verdict.shows_clock_pause {
            self.clock_pause_ns = self.clock_pause_ns.max(arrival_ns + PAUSE_BACKLOG_NS);
        }
        // A cell waits for those before it in its slot.
        let queueing_ns = cell_index % u64::from(cells_per_slot) * peer.cell_ns;
        let limit_ns = self.config.latency.limit_ns.max(self.config.latency.floor_ns) + queueing_ns;
        self.statistics.delayed_cells += u64::from(verdict.estimated_latency_ns > limit_ns);
        self.health.record_lateness(send_delay_ns);
        self.health.record_cell(verdict.is_timely);
        let deadline_ns = peer.compute_reorder_deadline_ns(cell_index, slot_time_ns, send_delay_ns);
        Ok((slot_time_ns, deadline_ns.min(arrival_ns + self.config.latency.jitter_ns())))
    }

    fn read_records(
        &mut self,
        arrival_ns: u64,
        slot_time_ns: u64,
        mut plaintext: &[u8],
        events: &mut EventQueue,
        mut route_record: impl FnMut(RoutedRecord, &mut EventQueue),
    ) -> Result<(), Malformed> {
        let peer = self.peer.as_mut().expect("read_header creates the peer");
        let (mut handshake_message, mut is_rolled_back) = (None, false);
        let total_pause_ns = self.queue.clock_pauses.get_total_ns();
        let compute_included_ns =
            |origin_ns| total_pause_ns - self.unmeasured_pauses.get_lost_ns(origin_ns);
        let mut handle_record = |record: Record, start_ns| {
            match record {
                Record::Guaranteed { mut timing, is_stored, path, body } => {
                    let source = if !is_stored {
                        RouteSource::Leader
                    } else if timing.slack_ns == OUTDATED_SLACK_NS {
                        timing.slack_ns = 0;
                        RouteSource::Outdated
                    } else {
                        peer.stated_revision.get_source(start_ns)
                    };
                    let nominal_start_ns = peer.compute_nominal_start_ns(timing, start_ns, path);
                    let (origin_ns, age_excess) = peer.compute_origin_ns(timing, start_ns);
                    route_record(
                        RoutedRecord::Guaranteed {
                            nominal_start_ns,
                            origin_ns,
                            included_pause_ns: compute_included_ns(origin_ns),
                            age_excess,
                            source,
                            path,
                            body,
                        },
                        events,
                    );
                }
                Record::Copy { timing, route, body } => {
                    self.statistics.received_copies += 1;
                    let (origin_ns, age_excess) = peer.compute_origin_ns(timing, start_ns);
                    // No bound allows for the links of a copy's path.
                    let age_excess = age_excess.add_ns(self.config.latency.compute_mapping_ns());
                    let expiry_ns = origin_ns + timing.slack_ns.max(0) as u64;
                    let included_pause_ns = compute_included_ns(origin_ns);
                    let times = CopyTimes { origin_ns, age_excess, included_pause_ns, expiry_ns };
                    if let Some(key) = FloodKey::new(route.header, body) {
                        self.queue.get_copies_mut().record_neighbor_key(key);
                    }
                    route_record(RoutedRecord::Copy(SpareCopy { times, route, body }), events);
                }
                Record::Control { priority, path, body } => {
                    route_record(RoutedRecord::Control { priority, path, body }, events);
                }
                Record::Bulk { path, body } => {
                    route_record(RoutedRecord::Bulk { path, body }, events);
                }
                Record::Link { body } => match LinkMessage::decode(body)? {
                    LinkMessage::Status(status)
                        if status.acknowledged_cell_index > self.clock.next_cell_index() =>
                    {
                        is_rolled_back = true
                    }
                    LinkMessage::Status(status) => {
                        peer.handle_status(status, start_ns);
                        let Schedule { cells_per_slot, .. } = self.config.schedule;
                        let cell_count = self
                            .clock
                            .next_cell_index()
                            .saturating_sub(status.acknowledged_cell_index);
                        let round_trip_ns = (cell_count / u64::from(cells_per_slot))
                            .saturating_mul(self.config.schedule.period_ns());
                        self.health.record_round_trip(
                            peer.schedule,
                            round_trip_ns.saturating_sub(self.config.compute_reply_time_ns()),
                        );
                        self.queue.acknowledge_cells(status.acknowledged_cell_index);
                    }
                    LinkMessage::Retransmit(cells) => self.queue.retransmit_cells(cells),
                    LinkMessage::Handshake(message) => handshake_message = Some(message),
                    LinkMessage::RekeyRequest => self.handshake.request_rekey(),
                },
            }
            Ok(())
        };
        while let Some(segment) = read_segment(&mut plaintext)? {
            let reassembler = &mut self.reassemblers[segment.stream.ok_or(Malformed)? as usize];
            reassembler.read_segment(&segment, slot_time_ns, &mut handle_record)?;
        }
        if is_rolled_back {
            self.restart_link(events);
        } else if let Some(message) = handshake_message {
            self.handle_handshake_message(arrival_ns, message, events);
        }
        Ok(())
    }
}

/// Removes the first segment from `plaintext` if it is a timeline.
fn read_timeline(plaintext: &mut &[u8]) -> Result<Option<Timeline>, Malformed> {
    let mut remaining = *plaintext;
    match read_segment(&mut remaining)? {
        Some(segment) if segment.stream.is_none() => {
            *plaintext = remaining;
            Timeline::decode(segment.content).map(Some)
        }
        _ => Ok(None),
    }
}
