//! Sockets on the physical ports that show when each injected frame left the port's queue.
//!
//! A transmit timestamp would not do, since a bridge reports it for only one copy of a frame.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::time::Instant;

use flatwire_flow::goose::split_header;
use flatwire_sys::ethernet::open_tap_socket;
use nix::libc;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
use socket2::Socket;

use crate::departure::{OverdueDestinations, convert_timestamp};
use crate::device_socket::{PACKET_BUFFER_BYTES, close_raw_socket, configure_reception};

/// Limits the copies that no frame claims, and those that one call reads.
const MAX_COPY_COUNT: usize = 1_024;

/// A frame that has left one port.
struct FrameCopy {
    port_index: u32,
    /// The bytes after the tags, which a bridge may change.
    body: Vec<u8>,
    read_time: Instant,
    departure: Instant,
}

/// A frame whose copies have not all been seen.
pub(super) struct Transmission {
    start: Instant,
    expiry: Instant,
    /// The groups of ports through which it has yet to leave.
    groups: Vec<Vec<u32>>,
    departure: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Taps {
    /// See [`crate::physical::PhysicalPorts::groups`].
    groups: Vec<Vec<u32>>,
    sockets: BTreeMap<u32, Socket>,
    copies: VecDeque<FrameCopy>,
    buffer: Vec<u8>,
    /// Every frame has the same ports as its destination.
    overdue: OverdueDestinations<()>,
}

impl Drop for Taps {
    fn drop(&mut self) {
        let sockets = std::mem::take(&mut self.sockets).into_values();
        sockets.for_each(|socket| close_raw_socket(socket.into()));
    }
}

impl Taps {
    /// Watches the ports of `groups` for the frames of `sender`, and empties the sockets.
    pub(super) fn update_ports(
        &mut self,
        groups: Vec<Vec<u32>>,
        sender: &Socket,
    ) -> io::Result<()> {
        self.read_copies();
        let indices = groups.concat();
        self.groups = groups;
        for (_, socket) in self.sockets.extract_if(.., |index, _| !indices.contains(index)) {
            close_raw_socket(socket.into());
        }
        for index in indices {
            if let Entry::Vacant(entry) = self.sockets.entry(index) {
                let socket = open_tap_socket(index, sender)?;
                configure_reception(&socket)?;
                entry.insert(socket);
            }
        }
        Ok(())
    }

    /// Fails if a frame of `sender` whose bound ends at `expiry` would wait behind an overdue one.
    pub(super) fn start_transmission(
        &mut self,
        sender: &Socket,
        expiry: Instant,
    ) -> io::Result<Transmission> {
        self.overdue.check_queue(sender, &())?;
        let groups = self.groups.clone();
        Ok(Transmission { start: Instant::now(), expiry, groups, departure: None })
    }

    /// Returns when the last required copy of `frame` left, if all have.
    pub(super) fn find_departure(
        &mut self,
        sender: &Socket,
        transmission: &mut Transmission,
        frame: &[u8],
    ) -> Option<Instant> {
        self.read_copies();
        let (Transmission { start, expiry, groups, departure }, (_, body)) =
            (transmission, split_header(frame)?);
        groups.retain(|group| {
            let first_index = self.copies.partition_point(|copy| copy.read_time < *start);
            let is_match = |copy: &FrameCopy| group.contains(&copy.port_index) && copy.body == body;
            let offset = self.copies.range(first_index..).position(is_match);
            let copy = offset.and_then(|offset| self.copies.remove(first_index + offset));
            *departure = (*departure).max(copy.as_ref().map(|copy| copy.departure));
            copy.is_none()
        });
        // One congested port of a bridge does not stop the frames for the others.
        if departure.is_none() {
            self.overdue.record_missing_packet(sender, (), *expiry);
        }
        departure.filter(|_| groups.is_empty())
    }

    fn read_copies(&mut self) {
        self.buffer.resize(PACKET_BUFFER_BYTES, 0);
        for (&port_index, socket) in &self.sockets {
            let copies = std::iter::from_fn(|| read_frame(socket, &mut self.buffer));
            for (body, departure) in copies.take(MAX_COPY_COUNT) {
                if self.copies.len() == MAX_COPY_COUNT {
                    self.copies.pop_front();
                }
                let read_time = Instant::now();
                self.copies.push_back(FrameCopy { port_index, body, read_time, departure });
            }
        }
    }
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
    let body = split_header(&buffer[..length]).map_or(&[][..], |(_, body)| body);
    Some((body.to_vec(), convert_timestamp(time.into())))
}
