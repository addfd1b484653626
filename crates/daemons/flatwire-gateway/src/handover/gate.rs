//! Decides for each packet of a group whether this gateway or its partner forwards it.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use tokio::sync::watch;

use super::position::{
    MAX_RECORD_COUNT, PacketIdentity, PacketList, PositionFilter, TimeRange, Timeline, Verdict,
};
use crate::device_socket::PacketInfo;

/// The gate's state, without a clock.
#[derive(Default)]
pub(super) enum Mode {
    #[default]
    Open,
    /// The predecessor lists what it reads, with the times of arrival. It may itself have just become active, so its
    /// previous mode still decides.
    Recording(VecDeque<(PacketIdentity, Instant)>, Box<Mode>),
    /// The successor continues after the listed packets.
    Continuing(Box<PositionFilter>),
    /// After a takeover, the partner may have forwarded any packet until this gateway's session fenced it.
    /// Before that time is known, the flow is not open, and rejects each packet with an alarm.
    Fencing(Option<Instant>),
}

impl Mode {
    pub(super) fn continue_after(packets: PacketList, timeline: Timeline) -> Self {
        Self::Continuing(Box::new(PositionFilter::new(packets, timeline)))
    }

    pub(super) fn start_recording(&mut self) {
        *self = Self::Recording(VecDeque::new(), Box::new(std::mem::take(self)));
    }

    pub(super) fn classify_packet(
        &mut self,
        identify_packet: &dyn Fn() -> PacketIdentity,
        arrival: TimeRange,
    ) -> Verdict {
        match self {
            Self::Recording(arrivals, previous) => {
                if arrivals.len() == MAX_RECORD_COUNT {
                    arrivals.pop_front();
                }
                arrivals.push_back((identify_packet(), arrival.latest));
                previous.classify_packet(identify_packet, arrival)
            }
            Self::Continuing(filter) => filter.classify_packet(identify_packet, arrival),
            Self::Fencing(Some(time)) if arrival.earliest < *time => Verdict::Uncertain,
            Self::Open | Self::Fencing(_) => Verdict::Forward,
        }
    }

    pub(super) fn record_open_flow(&mut self, now: Instant) {
        match self {
            Self::Fencing(time @ None) => *time = Some(now),
            Self::Recording(_, previous) => previous.record_open_flow(now),
            _ => {}
        }
    }

    pub(super) fn list_packets(&self, export_time: Instant) -> PacketList {
        let Self::Recording(arrivals, _) = self else { return PacketList::new() };
        let compute_age_us = |time: Instant| (export_time - time).as_micros() as u32;
        arrivals.iter().map(|&(packet, time)| (packet, compute_age_us(time))).collect()
    }
}

/// When a gateway became active.
#[derive(Clone, Copy)]
pub(crate) struct Activation {
    pub time: Instant,
    /// No gateway may have been active for this long before.
    pub gap_duration: Duration,
}

/// Precedes the flow of one group.
#[derive(Default)]
pub(crate) struct PacketGate {
    /// While it is true, packets stay in their sockets.
    is_closed: watch::Sender<bool>,
    mode: Mutex<Mode>,
    activation: OnceLock<Activation>,
}

impl PacketGate {
    fn lock_mode(&self) -> MutexGuard<'_, Mode> {
        self.mode.lock().expect("no holder of the lock panics")
    }

    /// Waits while the gate is closed, and adds that time to the age in `info`.
    pub(crate) async fn classify_packet(
        &self,
        info: &mut PacketInfo,
        identify_packet: impl Fn() -> PacketIdentity,
    ) -> Verdict {
        let now = Instant::now();
        let arrival = info.arrival.unwrap_or(TimeRange { earliest: now, latest: now });
        if self.is_closed() {
            let start_ns = flatwire_sys::clock::read_unslewed_time_ns();
            let _ = self.is_closed.subscribe().wait_for(|is_closed| !is_closed).await;
            info.age +=
                Duration::from_nanos(flatwire_sys::clock::read_unslewed_time_ns() - start_ns);
        }
        self.lock_mode().classify_packet(&identify_packet, arrival)
    }

    pub(crate) fn start_recording(&self) {
        self.lock_mode().start_recording();
    }

    pub(crate) fn close(&self) {
        self.is_closed.send_replace(true);
    }

    pub(crate) fn is_closed(&self) -> bool {
        *self.is_closed.borrow()
    }

    pub(crate) fn list_packets(&self, export_time: Instant) -> PacketList {
        self.lock_mode().list_packets(export_time)
    }

    /// Makes the gate pass only what follows the predecessor's `packets`.
    pub(crate) fn continue_after(&self, packets: PacketList, timeline: Timeline) {
        *self.lock_mode() = Mode::continue_after(packets, timeline);
    }

    /// Makes the gate pass only what arrives after [`Self::record_open_flow`].
    pub(crate) fn start_fencing(&self) {
        *self.lock_mode() = Mode::Fencing(None);
    }

    pub(crate) fn record_open_flow(&self) {
        self.lock_mode().record_open_flow(Instant::now());
    }

    /// Ends the standby of all services of the group, and opens the gate.
    pub(crate) fn activate(&self, activation: Activation) {
        self.activation.get_or_init(|| activation);
        self.is_closed.send_replace(false);
    }

    /// Returns `None` on standby.
    pub(crate) fn get_activation(&self) -> Option<Activation> {
        self.activation.get().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mode after a predecessor has forwarded packet 1 of service 1, and the time of that packet.
    fn create_successor(has_later_table: bool) -> (Mode, TimeRange) {
        let offer = Instant::now();
        let [arrival, ready] = [80, 100].map(|time_ms| offer + Duration::from_millis(time_ms));
        let export = TimeRange { earliest: ready, latest: ready };
        let timeline = Timeline { offer, overlap_start: offer, ready, export, has_later_table };
        let mode =
            Mode::continue_after(vec![(PacketIdentity::new(1, &[], &[1]), 20_000)], timeline);
        (mode, TimeRange { earliest: arrival, latest: arrival })
    }

    #[test]
    fn gateway_that_stops_right_after_becoming_active_repeats_no_packet() {
        let (successor, arrival) = create_successor(false);
        let after_takeover = Mode::Fencing(Some(arrival.latest + Duration::from_millis(1)));
        for (mut mode, expected) in
            [(successor, Verdict::Skip), (after_takeover, Verdict::Uncertain)]
        {
            mode.start_recording();
            assert_eq!(
                mode.classify_packet(&|| PacketIdentity::new(1, &[], &[1]), arrival),
                expected
            );
        }
    }

    #[test]
    fn row_that_a_later_table_has_renamed_repeats_no_packet() {
        let (mut mode, arrival) = create_successor(true);
        let verdicts = [(2, 1), (1, 1), (1, 2)].map(|(id, byte)| {
            mode.classify_packet(&|| PacketIdentity::new(id, &[], &[byte]), arrival)
        });
        assert_eq!(verdicts, [Verdict::Uncertain, Verdict::Skip, Verdict::Forward]);
    }
}
