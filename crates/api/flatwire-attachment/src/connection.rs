//! One end of an attachment on its socket. A tick takes one read and one write, whatever they carry.

use std::io::{self, ErrorKind, IoSliceMut, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;

use flatwire_flow::{OffsetEstimator, OffsetLimits};
use flatwire_model::timing::{MAX_TICK_FRAME_COUNT, MAX_TICK_NS, MIN_TICK_NS};
use flatwire_model::{FrameDirections, NS_PER_US};
use flatwire_sys::clock::read_wall_time_ns;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use socket2::SockRef;

use crate::arrival::ArrivalClock;
use crate::frame::{FRAME_BYTES_RANGE, FRAME_HEADER_BYTES, FrameError, FrameHeader};
use crate::frame_count::{
    FramePlan, compute_bookable_bytes, compute_bytes_per_ms, count_default_frames,
};
use crate::multiplexer::{Multiplexer, Service};
use crate::phase::compute_phase_step_ns;
use crate::stream::MessageStream;

/// Selects the attachment on a relay's TLS listener.
pub const ALPN_PROTOCOL: &[u8] = b"flatwire-paced/2";
/// Most attachments of one relay. Each takes about 30 µs of every tick on a virtual machine.
pub const MAX_CONNECTION_COUNT: usize = 8;
/// A proxy reconnects after this time without a frame, as the client library does with a silent relay.
pub const PROXY_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// Most ticks whose frames one write has after a stall, and most frames in it.
const MAX_WRITE_TICK_COUNT: u64 = 8;
const MAX_WRITE_FRAME_COUNT: u64 = 32;
/// The size of one read, so the backlog of a stall is cleared in a few ticks.
const MAX_READ_FRAME_COUNT: usize = 64;
/// The socket takes no further frame while this much is unsent for each frame of a tick, so little padding precedes a trip.
const MAX_UNSENT_BYTES: u32 = 16 << 10;

/// The ticks for which an end seals frames.
#[derive(Clone, Copy, Debug)]
pub struct FrameTick {
    /// The current tick and those that a stall has skipped.
    pub count: u64,
    /// The interval between two ticks.
    pub length_ns: u64,
    /// A time on this end's clock before which the frames are not written.
    pub send_ns: u64,
}

/// A TLS connection on a non-blocking socket that no runtime watches.
#[derive(Debug)]
pub struct PacedConnection {
    socket: TcpStream,
    tls: rustls::Connection,
    multiplexer: Multiplexer,
    /// The proxy chooses it, and the relay learns it from the first frame.
    frame_bytes: Option<u16>,
    read_buffer: Vec<u8>,
    /// Whether the latest read filled `read_buffer`.
    has_unread_bytes: bool,
    /// Receives the kernel's timestamp of a read.
    control_buffer: Vec<u8>,
    /// The received start of a frame.
    plaintext: Vec<u8>,
    outgoing_frame: Vec<u8>,
    /// The wait of the latest read's last frame, until the next frame reports it.
    wait_us: Option<u16>,
    /// Only the relay has one.
    plan: Option<FramePlan>,
    /// The frames that this end sends in a tick.
    frame_count: u8,
    /// The count that the relay has stated to the proxy, or 0.
    peer_frame_count: u8,
    /// The frames that a peer of release 0.11.0 has added for bursts since [`Self::take_burst_frame_count`].
    burst_frame_count: u64,
    phase_step_ns: i64,
    peer_tick_ns: u64,
    /// The `echo_ns` of the next frame.
    echo_ns: [u64; 2],
    /// Only the relay has one. A proxy reads a frame when it arrives.
    arrival_clock: Option<ArrivalClock>,
    /// Only the proxy has one.
    offset_estimator: Option<OffsetEstimator>,
    /// One tick for each call of `seal_frames` since the last received frame. A stall of this end adds none.
    silent_ns: u64,
}

impl PacedConnection {
    /// Takes over `socket` after the handshake of `tls`. The relay's `frame_bytes` is `None`.
    pub fn new(
        socket: TcpStream,
        mut tls: rustls::Connection,
        multiplexer: Multiplexer,
        frame_bytes: Option<u16>,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        // BBR paces the frames, and allows only four in flight for 200 ms of every 10 s. Linux lets
        // every process choose Reno, and a sandbox that does not still carries the frames.
        let _ = SockRef::from(&socket).set_tcp_congestion(b"reno");
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        tls.set_buffer_limit(None);
        Ok(Self {
            socket,
            tls,
            multiplexer,
            frame_bytes,
            read_buffer: Vec::new(),
            has_unread_bytes: false,
            control_buffer: nix::cmsg_space!(TimeSpec),
            plaintext: Vec::new(),
            outgoing_frame: Vec::new(),
            wait_us: None,
            plan: frame_bytes.is_none().then(FramePlan::default),
            frame_count: 1,
            peer_frame_count: 0,
            burst_frame_count: 0,
            phase_step_ns: 0,
            peer_tick_ns: MAX_TICK_NS,
            echo_ns: [0; 2],
            arrival_clock: frame_bytes.is_none().then(ArrivalClock::new).transpose()?,
            offset_estimator: frame_bytes.map(|_| OffsetEstimator::default()),
            silent_ns: 0,
        })
    }

    /// Reads once, and passes each new stream to `accept_stream`. Returns the number of frames, or
    /// `WouldBlock` if the socket was empty.
    pub fn read_frames(
        &mut self,
        read_clock_ns: impl FnOnce() -> u64,
        mut accept_stream: impl FnMut(Service, MessageStream),
    ) -> io::Result<usize> {
        let (byte_count, timestamp_ns) = self.receive_bytes()?;
        let arrival_ns = match &mut self.arrival_clock {
            Some(clock) => clock.measure_arrival_ns(timestamp_ns, read_clock_ns),
            None => read_clock_ns(),
        };
        self.has_unread_bytes = byte_count == self.read_buffer.len();
        let mut ciphertext = &self.read_buffer[..byte_count];
        loop {
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let start_index = self.plaintext.len();
            self.plaintext.resize(start_index + state.plaintext_bytes_to_read(), 0);
            self.tls.reader().read_exact(&mut self.plaintext[start_index..])?;
            if ciphertext.is_empty() || self.tls.read_tls(&mut ciphertext)? == 0 {
                break;
            }
        }
        let (mut remaining, mut frame_count) = (&self.plaintext[..], 0);
        while let Some(header) = FrameHeader::decode(remaining) {
            let FrameHeader { frame_bytes, wait_us, tick_us, .. } = header;
            if !FRAME_BYTES_RANGE.contains(&frame_bytes)
                || *self.frame_bytes.get_or_insert(frame_bytes) != frame_bytes
            {
                return Err(io::Error::other(FrameError::Size(frame_bytes)));
            }
            let Some(frame) = remaining.split_off(..usize::from(frame_bytes)) else { break };
            // A pong in this frame must get limits that include it, or a pause could go unnoticed.
            if let (Some(estimator), [sent_ns @ (1..), peer_arrival_ns]) =
                (&mut self.offset_estimator, header.echo_ns)
            {
                estimator.add_sample(OffsetLimits::measure(
                    sent_ns,
                    peer_arrival_ns,
                    header.send_ns,
                    arrival_ns,
                ));
                self.multiplexer.lock_state().offset_limits = estimator.get_limits();
            }
            let body = &frame[FRAME_HEADER_BYTES..];
            self.multiplexer.handle_frame(body, &mut accept_stream).map_err(io::Error::other)?;
            self.peer_tick_ns = (u64::from(tick_us) * NS_PER_US).clamp(MIN_TICK_NS, MAX_TICK_NS);
            self.phase_step_ns =
                wait_us.map_or(0, |wait_us| compute_phase_step_ns(wait_us, self.peer_tick_ns));
            self.echo_ns = [header.send_ns, arrival_ns];
            self.silent_ns = 0;
            self.burst_frame_count += u64::from(header.is_burst);
            frame_count += 1;
        }
        self.plaintext.drain(..self.plaintext.len() - remaining.len());
        Ok(frame_count)
    }

    /// Returns whether the latest read may have left bytes in the socket.
    pub fn has_unread_bytes(&self) -> bool {
        self.has_unread_bytes
    }

    /// Returns the number of bytes, and the kernel's timestamp of the last of them.
    fn receive_bytes(&mut self) -> io::Result<(usize, Option<u64>)> {
        let frame_bytes = usize::from(self.frame_bytes.unwrap_or(*FRAME_BYTES_RANGE.start()));
        self.read_buffer.resize(MAX_READ_FRAME_COUNT * frame_bytes, 0);
        let mut buffers = [IoSliceMut::new(&mut self.read_buffer)];
        let control = &mut self.control_buffer;
        let descriptor = self.socket.as_raw_fd();
        let message = recvmsg::<()>(descriptor, &mut buffers, Some(control), MsgFlags::empty())?;
        let mut timestamp_ns = None;
        if let Some(ControlMessageOwned::ScmTimestampns(arrival)) = message.cmsgs()?.next() {
            let arrival_ns = *timestamp_ns.insert(Duration::from(arrival).as_nanos() as u64);
            let wait_ns = read_wall_time_ns().checked_sub(arrival_ns);
            self.wait_us = wait_ns
                .filter(|&wait_ns| wait_ns < self.peer_tick_ns)
                .map(|wait_ns| (wait_ns / NS_PER_US) as u16);
        }
        match message.bytes {
            0 => Err(io::Error::new(ErrorKind::UnexpectedEof, "the peer closed the connection")),
            byte_count => Ok((byte_count, timestamp_ns)),
        }
    }

    /// Fills and encrypts the frames of `tick`, unless the socket has yet to take earlier ones.
    /// Fails once the peer has sent nothing for `timeout`.
    pub fn seal_frames(&mut self, tick: FrameTick, timeout: Duration) -> io::Result<()> {
        self.silent_ns += tick.length_ns;
        if Duration::from_nanos(self.silent_ns) > timeout {
            return Err(io::Error::new(ErrorKind::TimedOut, format!("no frame for {timeout:?}")));
        }
        let Some(frame_bytes) = self.frame_bytes.filter(|_| !self.tls.wants_write()) else {
            return Ok(());
        };
        self.update_frame_count(frame_bytes, tick.length_ns)?;
        // Each frame has the wait, since the peer keeps that of the last one that it reads.
        let header = FrameHeader {
            frame_bytes,
            wait_us: self.wait_us.take(),
            is_burst: false,
            tick_us: (tick.length_ns / NS_PER_US) as u16,
            send_ns: tick.send_ns,
            echo_ns: self.echo_ns,
        };
        let frame_count = tick.count.min(MAX_WRITE_TICK_COUNT) * u64::from(self.frame_count);
        for _ in 0..frame_count.min(MAX_WRITE_FRAME_COUNT) {
            self.outgoing_frame.clear();
            header.encode(&mut self.outgoing_frame);
            self.multiplexer.fill_frame(tick.send_ns, &mut self.outgoing_frame, frame_bytes.into());
            self.tls.writer().write_all(&self.outgoing_frame)?;
        }
        Ok(())
    }

    /// Applies the relay's plan, or the count that the proxy got from it.
    fn update_frame_count(&mut self, frame_bytes: u16, tick_ns: u64) -> io::Result<()> {
        let frame_count = if let Some(plan) = self.plan {
            let FrameDirections { to_relay, to_proxy } = plan.count_frames(frame_bytes, tick_ns);
            if std::mem::replace(&mut self.peer_frame_count, to_relay) != to_relay {
                self.multiplexer.lock_state().request_frame_count(to_relay);
            }
            to_proxy
        } else {
            match self.multiplexer.lock_state().requested_frame_count {
                Some(frame_count) => frame_count.clamp(1, MAX_TICK_FRAME_COUNT),
                // No frame has arrived yet.
                None if self.echo_ns == [0; 2] => 1,
                None => count_default_frames(frame_bytes, tick_ns),
            }
        };
        if std::mem::replace(&mut self.frame_count, frame_count) != frame_count {
            let unsent_bytes = MAX_UNSENT_BYTES * u32::from(frame_count);
            SockRef::from(&self.socket).set_tcp_notsent_lowat(unsent_bytes)?;
        }
        Ok(())
    }

    /// Sets the frames of both directions from the next tick on. Only the relay calls it.
    pub fn set_plan(&mut self, plan: FramePlan) {
        self.plan = Some(plan);
    }

    /// Returns the bytes of booked items that the frames carry in a millisecond, once the relay has read a frame.
    pub fn compute_bytes_per_ms(&self, tick_ns: u64) -> Option<FrameDirections<u64>> {
        let (plan, frame_bytes) = (self.plan?, self.frame_bytes?);
        let frame_rate = compute_bytes_per_ms(frame_bytes, tick_ns);
        Some(
            plan.count_frames(frame_bytes, tick_ns)
                .map_values(|count| u64::from(count) * compute_bookable_bytes(frame_rate)),
        )
    }

    /// Returns the bytes of the relay's frames in a tick beyond the first, in both directions.
    pub fn count_further_bytes(&self) -> u64 {
        let frame_count = (self.frame_count + self.peer_frame_count).saturating_sub(2);
        u64::from(frame_count) * u64::from(self.frame_bytes.unwrap_or(0))
    }

    /// Writes the sealed frames in one call, whose cost does not depend on their content.
    pub fn write_frames(&mut self) -> io::Result<()> {
        match self.tls.write_tls(&mut self.socket) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns what the proxy adds to its next send time, so that its frames arrive just before a tick.
    pub fn take_phase_step_ns(&mut self) -> i64 {
        std::mem::take(&mut self.phase_step_ns)
    }

    /// Returns the frames that a peer of release 0.11.0 has added for bursts since the previous call.
    pub fn take_burst_frame_count(&mut self) -> u64 {
        std::mem::take(&mut self.burst_frame_count)
    }

    /// Returns the interval between the peer's frames.
    pub fn get_peer_tick_ns(&self) -> u64 {
        self.peer_tick_ns
    }

    /// Returns for how long the peer has sent no frame, without the stalls of this end.
    pub fn get_silence(&self) -> Duration {
        Duration::from_nanos(self.silent_ns)
    }

    /// Returns the streams.
    pub fn get_multiplexer(&self) -> &Multiplexer {
        &self.multiplexer
    }
}
