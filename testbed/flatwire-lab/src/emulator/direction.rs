//! The sockets around one direction's [`DelayQueue`].

use std::io::IoSlice;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use flatwire_model::NS_PER_MS;
use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use serde::{Deserialize, Serialize};

use super::queue::{Batch, DelayQueue, TICK_NS};
use crate::capture::DatagramTap;
use crate::clock::{read_clock_ns, read_wall_clock_ns};
use crate::receive::receive_packet;

/// Bounds what accumulates in a socket buffer on a link with a long latency.
const MAX_POLL_INTERVAL_NS: u64 = 5 * NS_PER_MS;
/// Keeps a flooded direction from starving the others of its thread.
const MAX_RECEIVE_COUNT: usize = 1_024;

/// How faithfully the emulator kept its model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmulatorStatistics {
    /// The packets that it passed on.
    pub forwarded_count: u64,
    /// Packets forwarded more than 1 ms after their modelled time.
    pub late_count: u64,
    /// The longest time by which one left after it was due.
    pub max_lateness_ns: u64,
    /// Packets dropped because the sender exceeded the link's capacity.
    pub overrun_count: u64,
    /// Receive buffer overflows and failed send calls.
    pub error_count: u64,
}

impl std::iter::Sum for EmulatorStatistics {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            forwarded_count: total.forwarded_count + part.forwarded_count,
            late_count: total.late_count + part.late_count,
            max_lateness_ns: total.max_lateness_ns.max(part.max_lateness_ns),
            overrun_count: total.overrun_count + part.overrun_count,
            error_count: total.error_count + part.error_count,
        })
    }
}

pub(super) struct Direction {
    pub input: Arc<UdpSocket>,
    pub output: Arc<UdpSocket>,
    pub queue: DelayQueue,
    pub tap: Option<DatagramTap>,
    pub statistics: EmulatorStatistics,
    pub overflow_count: u32,
    /// When the input socket was last drained.
    pub received_ns: u64,
}

impl Direction {
    /// Sends what is due, refills an empty queue from the socket, and returns the time of the next call.
    ///
    /// The kernel timestamps each arrival, and nothing that arrives from now on is due before the
    /// latency has passed. So no thread has to wake when a packet arrives.
    pub(crate) fn forward_packets(&mut self, buffer: &mut [u8]) -> u64 {
        let poll_ns = read_clock_ns();
        self.send_due_batches();
        if self.queue.get_next_release_ns().is_none()
            || self.received_ns + MAX_POLL_INTERVAL_NS <= poll_ns
        {
            self.received_ns = poll_ns;
            self.receive_packets(buffer);
            self.send_due_batches();
        }
        let interval_ns = self.queue.get_least_latency_ns().max(TICK_NS);
        let next_poll_ns = (poll_ns + interval_ns) / TICK_NS * TICK_NS;
        self.queue
            .get_next_release_ns()
            .unwrap_or(next_poll_ns)
            .min((self.received_ns + MAX_POLL_INTERVAL_NS).next_multiple_of(TICK_NS))
    }

    fn send_due_batches(&mut self) {
        let now_ns = read_clock_ns();
        self.queue.release_batches(now_ns, |batch| {
            let packet_count = (batch.data.len() / batch.segment_bytes) as u64;
            let lateness_ns = now_ns - batch.release_ns;
            let statistics = &mut self.statistics;
            statistics.forwarded_count += packet_count;
            statistics.late_count += if lateness_ns > NS_PER_MS { packet_count } else { 0 };
            statistics.max_lateness_ns = statistics.max_lateness_ns.max(lateness_ns);
            statistics.error_count += u64::from(send_batch(&self.output, batch).is_err());
        });
    }

    pub(crate) fn take_statistics(&mut self) -> EmulatorStatistics {
        EmulatorStatistics {
            overrun_count: std::mem::take(&mut self.queue.overrun_count),
            ..std::mem::take(&mut self.statistics)
        }
    }

    fn receive_packets(&mut self, buffer: &mut [u8]) {
        for _ in 0..MAX_RECEIVE_COUNT {
            let Some(received) = receive_packet(&self.input, buffer) else { return };
            let age_ns = read_wall_clock_ns().saturating_sub(received.timestamp_ns);
            let arrival_ns = read_clock_ns().saturating_sub(age_ns);
            self.statistics.error_count +=
                u64::from(received.overflow_count.wrapping_sub(self.overflow_count));
            self.overflow_count = received.overflow_count;
            for packet in received.data.chunks(received.segment_bytes) {
                self.queue.push_packet(arrival_ns, packet);
            }
            if let Some(tap) = &self.tap {
                tap.record_datagrams(&received);
            }
        }
    }
}

fn send_batch(socket: &UdpSocket, batch: &Batch) -> nix::Result<usize> {
    let segment_bytes = batch.segment_bytes as u16;
    let segmentation = (batch.data.len() > batch.segment_bytes)
        .then_some(ControlMessage::UdpGsoSegments(&segment_bytes));
    let (data, flags) = ([IoSlice::new(&batch.data)], MsgFlags::MSG_DONTWAIT);
    let send = || sendmsg::<()>(socket.as_raw_fd(), &data, segmentation.as_slice(), flags, None);
    match send() {
        // The call only reported that an earlier packet found the relay down.
        Err(Errno::ECONNREFUSED) => send(),
        result => result,
    }
}
