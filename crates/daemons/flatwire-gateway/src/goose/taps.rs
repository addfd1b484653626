//! Sockets on the physical ports that show when each injected frame left the port's queue.
//!
//! A transmit timestamp would not do, since a bridge reports it for only one copy of a frame.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::time::Instant;

use flatwire_flow::goose::{ADDRESS_BYTES, split_header};
use flatwire_sys::ethernet::open_tap_socket;
use nix::libc;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
use socket2::Socket;

use crate::departure::convert_timestamp;
use crate::device_socket::{PACKET_BUFFER_BYTES, RawSocket, configure_reception};

/// Limits the copies that no frame has claimed yet.
const MAX_COPY_COUNT: usize = 8_192;
/// Most copies that one call reads from a socket.
const MAX_READ_COUNT: usize = 1_024;

/// A frame that has left one port.
struct FrameCopy {
    port_index: u32,
    /// See [`remove_tags`].
    body: Vec<u8>,
    read_time: Instant,
    departure: Instant,
}

/// A frame whose copies have not all been seen.
pub(super) struct Transmission {
    start: Instant,
    /// The groups of ports through which it has yet to leave.
    groups: Vec<Vec<u32>>,
    departure: Option<Instant>,
}

impl Transmission {
    pub(super) fn has_left_any_port(&self) -> bool {
        self.departure.is_some()
    }
}

#[derive(Default)]
pub(super) struct Taps {
    /// See [`crate::physical::PhysicalPorts::groups`].
    groups: Vec<Vec<u32>>,
    sockets: BTreeMap<u32, RawSocket>,
    copies: VecDeque<FrameCopy>,
    buffer: Vec<u8>,
}

impl Taps {
    /// Watches the ports of `groups` for the frames with the mark of `sender`.
    pub(super) fn update_ports(
        &mut self,
        groups: Vec<Vec<u32>>,
        sender: &Socket,
    ) -> io::Result<()> {
        let indices = groups.concat();
        if groups != self.groups {
            self.read_copies();
            self.sockets.retain(|index, _| indices.contains(index));
            self.groups = groups;
        }
        for index in indices {
            if let Entry::Vacant(entry) = self.sockets.entry(index) {
                let socket = RawSocket::from(open_tap_socket(index, sender)?);
                configure_reception(&socket)?;
                entry.insert(socket);
            }
        }
        Ok(())
    }

    pub(super) fn start_transmission(&self) -> Transmission {
        Transmission { start: Instant::now(), groups: self.groups.clone(), departure: None }
    }

    /// Returns when the last required copy of `frame` left, if all have.
    pub(super) fn find_departure(
        &mut self,
        transmission: &mut Transmission,
        frame: &[u8],
    ) -> Option<Instant> {
        self.read_copies();
        let (Transmission { start, groups, departure }, body) = (transmission, remove_tags(frame)?);
        groups.retain(|group| {
            let first_index = self.copies.partition_point(|copy| copy.read_time < *start);
            let is_match = |copy: &FrameCopy| group.contains(&copy.port_index) && copy.body == body;
            let offset = self.copies.range(first_index..).position(is_match);
            let copy = offset.and_then(|offset| self.copies.remove(first_index + offset));
            *departure = (*departure).max(copy.as_ref().map(|copy| copy.departure));
            copy.is_none()
        });
        departure.filter(|_| groups.is_empty())
    }

    pub(super) fn read_copies(&mut self) {
        self.buffer.resize(PACKET_BUFFER_BYTES, 0);
        for (&port_index, socket) in &self.sockets {
            let copies = std::iter::from_fn(|| read_frame(socket, &mut self.buffer));
            for (body, departure) in copies.take(MAX_READ_COUNT) {
                if self.copies.len() == MAX_COPY_COUNT {
                    self.copies.pop_front();
                }
                let read_time = Instant::now();
                self.copies.push_back(FrameCopy { port_index, body, read_time, departure });
            }
        }
    }
}

/// Returns a GOOSE `frame` without its tags, which a bridge may change.
fn remove_tags(frame: &[u8]) -> Option<Vec<u8>> {
    let (app_id, rest) = split_header(frame)?;
    Some([&frame[..ADDRESS_BYTES], &app_id.to_be_bytes(), rest].concat())
}

/// Returns the next frame's body, which is empty unless it is GOOSE, and the time of its transmission.
fn read_frame(socket: &Socket, buffer: &mut [u8]) -> Option<(Vec<u8>, Instant)> {
    let (mut control_buffer, mut slices) =
        (nix::cmsg_space!(libc::timespec), [IoSliceMut::new(buffer)]);
    let message = recvmsg::<()>(
        socket.as_raw_fd(),
        &mut slices,
        Some(&mut control_buffer),
        MsgFlags::empty(),
    )
    .ok()?;
    let Some(ControlMessageOwned::ScmTimestampns(time)) = message.cmsgs().ok()?.next() else {
        return None;
    };
    let length = message.bytes;
    Some((remove_tags(&buffer[..length]).unwrap_or_default(), convert_timestamp(time.into())))
}
