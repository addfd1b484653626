//! Notices a synchrophasor stream that never starts, or that ends without a command to stop.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use crate::silence::{FIRST_MESSAGE_TIMEOUT, SilenceMonitor};
use crate::uplink::Uplink;

/// Datagrams in one direction that make a stream. Fewer are in flight when a command stops it.
const MIN_STREAM_COUNT: u32 = 25;
const MAX_FRAME_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const STREAM_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Hash, strum::Display)]
pub(super) enum Sender {
    #[strum(to_string = "every device and peer")]
    Any,
    #[strum(to_string = "{0}")]
    Device(IpAddr),
    #[strum(to_string = "peer {0}")]
    Peer(String),
}

pub(super) struct StreamMonitor {
    senders: SilenceMonitor<Sender>,
    /// The length and the end of the present run of datagrams, from the devices and from the peers.
    runs: [(u32, Instant); 2],
}

impl StreamMonitor {
    pub(super) fn new(now: Instant) -> Self {
        let mut senders = SilenceMonitor::default();
        senders.expect_first_message(Sender::Any, now + FIRST_MESSAGE_TIMEOUT);
        Self { senders, runs: [(0, now); 2] }
    }

    pub(super) fn record_datagram(&mut self, now: Instant, sender: Sender, datagram: &[u8]) {
        self.senders.end_expectation(&Sender::Any);
        let (count, end) = &mut self.runs[usize::from(matches!(sender, Sender::Peer(_)))];
        *count = if now <= *end + MAX_FRAME_INTERVAL { count.saturating_add(1) } else { 1 };
        *end = now;
        if is_stop_command(datagram) {
            (self.senders, self.runs) = (SilenceMonitor::default(), [(0, now); 2]);
        } else if *count >= MIN_STREAM_COUNT {
            self.senders.expect_message(sender, now + STREAM_TIMEOUT);
        }
    }

    pub(super) fn has_unheard_sender(&self) -> bool {
        self.senders.has_unheard_sender()
    }

    pub(super) fn has_silent_sender(&self) -> bool {
        self.senders.has_silent_sender()
    }

    pub(super) fn report_changes(&mut self, uplink: &Uplink) {
        self.senders.report_changes(uplink, |sender| match sender {
            Sender::Any => {
                "no datagram has arrived since the start; check the addresses, and send by unicast"
            }
            _ => "the stream of datagrams has ended",
        });
    }
}

/// Returns whether `datagram` is the IEEE C37.118.2 command that turns off data frames.
fn is_stop_command(datagram: &[u8]) -> bool {
    matches!(datagram, [0xaa, 0x40..=0x4f, ..]) && datagram.get(14..16) == Some(&[0, 1])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_is_silent_unless_a_command_has_stopped_it() {
        let device = Sender::Device([192, 0, 2, 1].into());
        for (frame_count, command, expected) in [
            (0, None, vec![Sender::Any]),
            (50, None, vec![device.clone()]),
            (50, Some(2), vec![device.clone()]),
            (50, Some(1), vec![]),
        ] {
            let start = Instant::now();
            let mut monitor = StreamMonitor::new(start);
            for index in 0..frame_count {
                monitor.record_datagram(start, device.clone(), b"phasor");
                if let Some(code) = command.filter(|_| index == 40) {
                    let frame = [&[0xaa, 0x41][..], &[0; 13], &[code, 0, 0]].concat();
                    monitor.record_datagram(start, Sender::Peer("center".into()), &frame);
                }
            }
            assert_eq!(monitor.senders.take_silent(start + FIRST_MESSAGE_TIMEOUT), expected);
        }
    }
}
