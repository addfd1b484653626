//! One end of an attachment on its socket. A tick takes one read and one write, whatever they carry.

use std::io::{self, ErrorKind, IoSliceMut, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;

use flatwire_model::NS_PER_US;
use flatwire_model::timing::TICK_NS;
use flatwire_sys::clock::read_wall_time_ns;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use socket2::SockRef;

use crate::frame::{FRAME_BYTES_RANGE, FRAME_HEADER_BYTES, FrameError, FrameHeader};
use crate::multiplexer::{Multiplexer, Service};
use crate::phase::compute_phase_step_ns;
use crate::stream::MessageStream;

/// Selects the attachment on a relay's TLS listener.
pub const ALPN_PROTOCOL: &[u8] = b"flatwire-paced/1";
/// Most attachments of one relay. Each takes about 30 µs of every tick on a virtual machine.
pub const MAX_CONNECTION_COUNT: usize = 8;
/// Most frames of missed ticks that one write makes up for.
const MAX_WRITE_FRAME_COUNT: u64 = 8;
/// The size of one read, so the backlog of a stall is cleared in a few ticks.
const MAX_READ_FRAME_COUNT: usize = 64;
/// The socket takes no further frame while this much is unsent, so little padding precedes a trip.
const MAX_UNSENT_BYTES: u32 = 16 << 10;

/// A TLS connection on a non-blocking socket that no runtime watches.
#[derive(Debug)]
pub struct PacedConnection {
    socket: TcpStream,
    tls: rustls::Connection,
    multiplexer: Multiplexer,
    /// The proxy chooses it, and the relay learns it from the first frame.
    frame_bytes: Option<u16>,
    read_buffer: Vec<u8>,
    /// The received start of a frame.
    plaintext: Vec<u8>,
    outgoing_frame: Vec<u8>,
    /// The wait of the latest read's last frame, until the next frame reports it.
    wait_us: Option<u16>,
    phase_step_ns: i64,
    /// The calls of `write_frames` since the last received frame. A stall of this end adds none.
    silent_tick_count: u64,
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
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        tls.set_buffer_limit(None);
        Ok(Self {
            socket,
            tls,
            multiplexer,
            frame_bytes,
            read_buffer: Vec::new(),
            plaintext: Vec::new(),
            outgoing_frame: Vec::new(),
            wait_us: None,
            phase_step_ns: 0,
            silent_tick_count: 0,
        })
    }

    /// Reads once, and passes each new stream to `accept_stream`. Returns the number of frames, or
    /// `WouldBlock` if the socket was empty.
    pub fn read_frames(
        &mut self,
        mut accept_stream: impl FnMut(Service, MessageStream),
    ) -> io::Result<usize> {
        let byte_count = self.receive_bytes()?;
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
        while let Some(FrameHeader { frame_bytes, wait_us }) = FrameHeader::decode(remaining) {
            if !FRAME_BYTES_RANGE.contains(&frame_bytes)
                || *self.frame_bytes.get_or_insert(frame_bytes) != frame_bytes
            {
                return Err(io::Error::other(FrameError::Size(frame_bytes)));
            }
            let Some(frame) = remaining.split_off(..usize::from(frame_bytes)) else { break };
            let body = &frame[FRAME_HEADER_BYTES..];
            self.multiplexer.handle_frame(body, &mut accept_stream).map_err(io::Error::other)?;
            self.phase_step_ns = wait_us.map_or(0, compute_phase_step_ns);
            self.silent_tick_count = 0;
            frame_count += 1;
        }
        self.plaintext.drain(..self.plaintext.len() - remaining.len());
        Ok(frame_count)
    }

    fn receive_bytes(&mut self) -> io::Result<usize> {
        let frame_bytes = usize::from(self.frame_bytes.unwrap_or(*FRAME_BYTES_RANGE.start()));
        self.read_buffer.resize(MAX_READ_FRAME_COUNT * frame_bytes, 0);
        let mut buffers = [IoSliceMut::new(&mut self.read_buffer)];
        let mut control = nix::cmsg_space!(TimeSpec);
        let descriptor = self.socket.as_raw_fd();
        let message =
            recvmsg::<()>(descriptor, &mut buffers, Some(&mut control), MsgFlags::empty())?;
        if let Some(ControlMessageOwned::ScmTimestampns(arrival)) = message.cmsgs()?.next() {
            let wait_ns =
                read_wall_time_ns().checked_sub(Duration::from(arrival).as_nanos() as u64);
            self.wait_us = wait_ns
                .filter(|&wait_ns| wait_ns < TICK_NS)
                .map(|wait_ns| (wait_ns / NS_PER_US) as u16);
        }
        match message.bytes {
            0 => Err(io::Error::new(ErrorKind::UnexpectedEof, "the peer closed the connection")),
            byte_count => Ok(byte_count),
        }
    }

    /// Writes the frames of `tick_count` ticks, unless the socket has yet to take earlier ones.
    /// Fails once the peer has sent nothing for `timeout`.
    pub fn write_frames(&mut self, tick_count: u64, timeout: Duration) -> io::Result<()> {
        self.silent_tick_count += 1;
        if Duration::from_nanos(self.silent_tick_count * TICK_NS) > timeout {
            return Err(io::Error::new(ErrorKind::TimedOut, format!("no frame for {timeout:?}")));
        }
        if let Some(frame_bytes) = self.frame_bytes.filter(|_| !self.tls.wants_write()) {
            for _ in 0..tick_count.min(MAX_WRITE_FRAME_COUNT) {
                self.outgoing_frame.clear();
                FrameHeader { frame_bytes, wait_us: self.wait_us.take() }
                    .encode(&mut self.outgoing_frame);
                self.multiplexer.fill_frame(&mut self.outgoing_frame, frame_bytes.into());
                self.tls.writer().write_all(&self.outgoing_frame)?;
            }
        }
        match self.tls.write_tls(&mut self.socket) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns what the proxy adds to its next send time, so that its frames arrive just before a tick.
    pub fn take_phase_step_ns(&mut self) -> i64 {
        std::mem::take(&mut self.phase_step_ns)
    }

    /// Returns the streams.
    pub fn get_multiplexer(&self) -> &Multiplexer {
        &self.multiplexer
    }
}
