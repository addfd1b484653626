//! Receiving batches of cells.

use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering;
use std::{io, ptr};

use arrayvec::ArrayVec;

use super::{CellSocket, create_header};

/// Space for the largest coalesced datagram. The excess over 64 KiB keeps the buffers from mapping
/// to the same cache sets.
const BUFFER_BYTES: usize = 65_536 + 576;

/// Aligned space for both forms of a timestamp, and the segment size that follows them.
type ControlBuffer = [u64; 16];
/// Only the entries that a call can use are initialized.
type BatchVec<T> = ArrayVec<T, { ReceiveBatch::CAPACITY }>;

/// Buffers for [`CellSocket::receive_datagrams`], which several sockets can share.
#[derive(Debug)]
pub struct ReceiveBatch {
    buffers: Vec<u8>,
    metadata: [Metadata; Self::CAPACITY],
}

impl ReceiveBatch {
    /// Most datagrams that one call returns.
    pub const CAPACITY: usize = 32;

    /// Makes the memory resident that datagrams of up to `datagram_bytes` occupy.
    pub fn prefault_buffers(&mut self, datagram_bytes: usize) {
        for buffer in self.buffers.chunks_exact_mut(BUFFER_BYTES) {
            buffer[..datagram_bytes.min(BUFFER_BYTES)].fill(u8::MAX);
        }
    }
}

impl Default for ReceiveBatch {
    fn default() -> Self {
        Self { buffers: vec![0; Self::CAPACITY * BUFFER_BYTES], metadata: Default::default() }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Metadata {
    length: usize,
    cell_bytes: usize,
    wall_time_ns: Option<u64>,
}

/// One datagram, or several of equal size that GRO coalesced.
#[derive(Debug)]
pub struct Datagram<'a> {
    bytes: &'a [u8],
    cell_bytes: usize,
    /// When the kernel received the datagram, on the wall clock.
    pub wall_time_ns: Option<u64>,
}

impl<'a> Datagram<'a> {
    /// Iterates over the datagrams as they were on the wire.
    pub fn iter_cells(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let empty_datagram = self.bytes.is_empty().then_some(self.bytes);
        self.bytes.chunks(self.cell_bytes.max(1)).chain(empty_datagram)
    }
}

impl CellSocket {
    /// Returns waiting datagrams from any source. A socket error gives an empty batch.
    pub fn receive_datagrams<'a>(
        &self,
        batch: &'a mut ReceiveBatch,
    ) -> impl ExactSizeIterator<Item = Datagram<'a>> + use<'a> {
        self.receive_at_most(batch, ReceiveBatch::CAPACITY)
    }

    /// Like [`Self::receive_datagrams`], but leaves datagrams beyond `max_count` in the socket.
    pub fn receive_at_most<'a>(
        &self,
        batch: &'a mut ReceiveBatch,
        max_count: usize,
    ) -> impl ExactSizeIterator<Item = Datagram<'a>> + use<'a> {
        let datagram_count = self.fill_batch(batch, max_count, 0);
        let buffers = batch.buffers.chunks_exact(BUFFER_BYTES);
        buffers.zip(&batch.metadata[..datagram_count]).map(|(buffer, metadata)| Datagram {
            bytes: &buffer[..metadata.length],
            cell_bytes: metadata.cell_bytes,
            wall_time_ns: metadata.wall_time_ns,
        })
    }

    /// Makes the kernel note when the device driver gets the first cell of each send call. The
    /// timestamps occupy the receive buffer until [`Self::read_transmit_time_ns`] removes them.
    pub fn enable_transmit_timestamps(&self) -> io::Result<()> {
        // The first flag makes the kernel take the timestamps, and the second report them.
        let flags = libc::SOF_TIMESTAMPING_TX_SOFTWARE
            | libc::SOF_TIMESTAMPING_SOFTWARE
            | libc::SOF_TIMESTAMPING_OPT_TSONLY;
        self.set_option(libc::SOL_SOCKET, libc::SO_TIMESTAMPING, flags as libc::c_int)
    }

    /// Removes the waiting transmit timestamps and returns the first, on the wall clock.
    pub fn read_transmit_time_ns(&self, batch: &mut ReceiveBatch) -> Option<u64> {
        // Usually only one waits, so a whole batch of headers is not prepared.
        const MAX_COUNT: usize = 2;
        let mut message_count = self.fill_batch(batch, MAX_COUNT, libc::MSG_ERRQUEUE);
        let wall_time_ns = batch.metadata[..message_count].first()?.wall_time_ns;
        let mut total_count = message_count;
        while message_count == MAX_COUNT {
            message_count = self.fill_batch(batch, MAX_COUNT, libc::MSG_ERRQUEUE);
            total_count += message_count;
        }
        // One thread at a time sends and reads the timestamps.
        let unconfirmed_count = self.unconfirmed_count.load(Ordering::Relaxed);
        self.unconfirmed_count
            .store(unconfirmed_count.saturating_sub(total_count), Ordering::Relaxed);
        wall_time_ns
    }

    fn fill_batch(&self, batch: &mut ReceiveBatch, max_count: usize, flags: libc::c_int) -> usize {
        let base = batch.buffers.as_mut_ptr();
        let (mut vectors, mut controls) = (BatchVec::new(), BatchVec::new());
        for index in 0..max_count.min(ReceiveBatch::CAPACITY) {
            let iov_base = base.wrapping_add(index * BUFFER_BYTES).cast();
            vectors.push(libc::iovec { iov_base, iov_len: BUFFER_BYTES });
            controls.push(ControlBuffer::default());
        }
        let mut headers = BatchVec::new();
        headers.extend(vectors.iter_mut().map(create_header));
        for (header, control) in headers.iter_mut().zip(&mut controls) {
            header.msg_hdr.msg_control = control.as_mut_ptr().cast();
            header.msg_hdr.msg_controllen = size_of::<ControlBuffer>();
        }
        let (descriptor, capacity) = (self.socket.as_raw_fd(), headers.len() as u32);
        // SAFETY: each header points to its own part of `batch.buffers` and `controls`, with the
        // right lengths, and all of them outlive the call.
        let result = unsafe {
            libc::recvmmsg(descriptor, headers.as_mut_ptr(), capacity, flags, ptr::null_mut())
        };
        let datagram_count = usize::try_from(result).unwrap_or(0);
        for (metadata, header) in batch.metadata.iter_mut().zip(&headers[..datagram_count]) {
            // SAFETY: the kernel filled `header`, and `controls` is still alive.
            *metadata = unsafe { read_metadata(header) };
        }
        datagram_count
    }
}

/// # Safety
/// `header` must point to live control data that the kernel wrote.
unsafe fn read_metadata(header: &libc::mmsghdr) -> Metadata {
    let length = header.msg_len as usize;
    let mut metadata = Metadata { length, cell_bytes: length, wall_time_ns: None };
    // SAFETY: the `CMSG_*` functions stay within the control data, which has space for the three
    // messages read here, and each begins with the type that its level and type fields name.
    unsafe {
        let mut message = libc::CMSG_FIRSTHDR(&header.msg_hdr);
        while !message.is_null() {
            let data = libc::CMSG_DATA(message);
            match ((*message).cmsg_level, (*message).cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    metadata.cell_bytes = data.cast::<libc::c_int>().read_unaligned() as usize;
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS | libc::SCM_TIMESTAMPING) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    metadata.wall_time_ns =
                        Some(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64);
                }
                _ => {}
            }
            message = libc::CMSG_NXTHDR(&header.msg_hdr, message);
        }
    }
    metadata
}
