//! Tells the frames of a local publisher from those that the host forwards to a bridge's port.
//!
//! Both are outgoing frames on that port. Only a forwarded one has first arrived at another interface.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use flatwire_flow::goose::{ADDRESS_BYTES, split_header};
use flatwire_sys::ethernet::{get_drop_count, open_receiving_socket, set_group_filter};
use nix::libc;
use nix::sys::socket::{LinkAddr, recvfrom};

use crate::device_socket::{PACKET_BUFFER_BYTES, RawSocket, configure_reception};

/// How long a frame may wait in the port's queue and the service's socket.
const RETENTION: Duration = Duration::from_secs(10);
/// How long no frame counts as local after an arrival may have been missed.
const GAP_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_FRAME_COUNT: usize = 1 << 16;
/// Most frames that one call reads.
const MAX_READ_COUNT: usize = 1_024;

/// Where the host first saw a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Local,
    Forwarded,
    Unknown,
}

pub(super) struct OriginMonitor {
    /// Gets the frames of every interface in their order.
    socket: RawSocket,
    /// When the filter began to select each group.
    start_times: HashMap<[u8; 6], Instant>,
    port_index: u32,
    /// The origin of each frame by its hash, and when it was last seen.
    frames: HashMap<u64, (Origin, Instant)>,
    hasher: RandomState,
    drop_count: u32,
    /// The latest time at which an arrival may have been missed.
    gap_time: Instant,
    buffer: Vec<u8>,
}

impl OriginMonitor {
    pub(super) fn open(port_index: u32, groups: &BTreeSet<[u8; 6]>) -> io::Result<Self> {
        let socket = RawSocket::from(open_receiving_socket(0)?);
        configure_reception(&socket)?;
        let mut monitor = Self {
            socket,
            start_times: HashMap::new(),
            port_index,
            frames: HashMap::new(),
            hasher: RandomState::new(),
            drop_count: 0,
            gap_time: Instant::now(),
            buffer: vec![0; PACKET_BUFFER_BYTES],
        };
        monitor.set_groups(groups)?;
        Ok(monitor)
    }

    pub(super) fn set_groups(&mut self, groups: &BTreeSet<[u8; 6]>) -> io::Result<()> {
        set_group_filter(&self.socket, groups)?;
        let now = Instant::now();
        let get_start_time = |group| *self.start_times.get(group).unwrap_or(&now);
        self.start_times = groups.iter().map(|group| (*group, get_start_time(group))).collect();
        Ok(())
    }

    /// Returns the origin of a `frame` that has left through the port.
    pub(super) fn find_origin(&mut self, frame: &[u8]) -> Origin {
        self.read_frames();
        let entry = self.hash_frame(frame).and_then(|hash| self.frames.get(&hash));
        entry.map_or(Origin::Unknown, |(origin, _)| *origin)
    }

    /// Empties the socket, and forgets the frames that are older than [`RETENTION`].
    pub(super) fn remove_old_frames(&mut self) {
        let now = Instant::now();
        self.frames.retain(|_, (_, time)| now < *time + RETENTION);
        self.read_frames();
    }

    /// Ignores the tags, which a bridge may change. Returns `None` unless `frame` is GOOSE.
    fn hash_frame(&self, frame: &[u8]) -> Option<u64> {
        let (_, body) = split_header(frame)?;
        Some(self.hasher.hash_one((&frame[..ADDRESS_BYTES], body)))
    }

    fn read_frames(&mut self) {
        let (socket, now) = (&self.socket, Instant::now());
        for _ in 0..MAX_READ_COUNT {
            let Ok((length, Some(address))) =
                recvfrom::<LinkAddr>(socket.as_raw_fd(), &mut self.buffer)
            else {
                return;
            };
            let drop_count = get_drop_count(socket).unwrap_or(self.drop_count);
            let is_full = self.frames.len() >= MAX_FRAME_COUNT;
            if std::mem::replace(&mut self.drop_count, drop_count) != drop_count || is_full {
                self.gap_time = now;
            }
            let is_on_port = address.ifindex() == self.port_index as usize;
            let start_time =
                self.buffer.first_chunk().and_then(|group| self.start_times.get(group));
            let gap_time = self.gap_time.max(*start_time.unwrap_or(&now));
            let origin = match (is_on_port, address.pkttype() == libc::PACKET_OUTGOING) {
                (false, false) => Origin::Forwarded,
                (true, true) if now >= gap_time + GAP_TIMEOUT => Origin::Local,
                (true, true) => Origin::Unknown,
                _ => continue,
            };
            if let Some(hash) = self.hash_frame(&self.buffer[..length]).filter(|_| !is_full) {
                self.frames.entry(hash).or_insert((origin, now)).1 = now;
            }
        }
    }
}
