//! Sending the cells of a slot.

use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering;
use std::{array, io};

use nix::errno::Errno;

use super::{CellSocket, ReceiveBatch, create_header};

/// Most segments of one GSO call that every kernel accepts.
const MAX_SEGMENT_COUNT: usize = 64;
const MAX_UDP_PAYLOAD_BYTES: usize = 65_507;

/// A `UDP_SEGMENT` control message.
#[repr(C)]
struct SegmentOption {
    header: libc::cmsghdr,
    segment_bytes: u16,
}

impl CellSocket {
    /// Sends each `cell_bytes` of `cells` as one datagram. If the device refuses GSO, the same call
    /// sends the cells separately, and so do all later calls.
    pub fn send_cells(&self, cells: &[u8], cell_bytes: usize) -> io::Result<()> {
        self.send_batches(cells, cell_bytes).inspect_err(|error| {
            self.send_errno.store(error.raw_os_error().unwrap_or(libc::EIO), Ordering::Relaxed)
        })
    }

    fn send_batches(&self, cells: &[u8], cell_bytes: usize) -> io::Result<()> {
        for batch in cells.chunks(count_batch_cells(cell_bytes) * cell_bytes) {
            self.counter.record_batch(batch, cell_bytes, self.is_gso_enabled());
            if batch.len() == cell_bytes {
                self.socket.send_to(batch, &self.peer)?;
                self.unconfirmed_count.fetch_add(1, Ordering::Relaxed);
                continue;
            }
            if self.is_gso_enabled() {
                match self.send_segmented(batch, cell_bytes) {
                    Ok(()) => continue,
                    Err(Errno::EIO | Errno::EINVAL | Errno::EOPNOTSUPP) => {
                        self.counter.record_batch(batch, cell_bytes, false)
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            // If this fails too, the cause was not GSO.
            self.send_separately(batch, cell_bytes)?;
            self.disable_gso();
        }
        Ok(())
    }

    /// Returns whether `call_count` sends of `cell_count` cells each still wait in the interface's queue.
    /// It relies on transmit timestamps, and makes system calls only if that many are missing.
    pub fn has_queued_calls(
        &self,
        call_count: usize,
        [cell_count, cell_bytes]: [usize; 2],
        batch: &mut ReceiveBatch,
    ) -> bool {
        let cells_per_message =
            if self.is_gso_enabled() { count_batch_cells(cell_bytes) } else { 1 };
        let message_count = call_count * cell_count.div_ceil(cells_per_message);
        let is_reached = || self.unconfirmed_count.load(Ordering::Relaxed) >= message_count;
        if is_reached() {
            self.read_transmit_time_ns(batch);
        }
        // A dropped message never gets a timestamp.
        if is_reached() && self.read_unsent_bytes() == 0 {
            self.reset_queued_calls();
        }
        is_reached()
    }

    /// Makes [`Self::has_queued_calls`] ignore all earlier sends.
    pub fn reset_queued_calls(&self) {
        self.unconfirmed_count.store(0, Ordering::Relaxed);
    }

    /// Returns the memory of the sent messages that the kernel has not freed, or 0 after an error.
    fn read_unsent_bytes(&self) -> libc::c_int {
        let mut byte_count: libc::c_int = 0;
        // SAFETY: this request, which is `SIOCOUTQ` on a socket, writes one `c_int`.
        unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
        byte_count
    }

    /// Makes every later send pass separate datagrams to the kernel.
    pub fn disable_gso(&self) {
        self.is_gso_enabled.store(false, Ordering::Relaxed);
    }

    pub(super) fn is_gso_enabled(&self) -> bool {
        self.is_gso_enabled.load(Ordering::Relaxed)
    }

    fn send_segmented(&self, batch: &[u8], cell_bytes: usize) -> nix::Result<()> {
        let mut option = SegmentOption {
            header: libc::cmsghdr {
                cmsg_len: size_of::<libc::cmsghdr>() + size_of::<u16>(),
                cmsg_level: libc::SOL_UDP,
                cmsg_type: libc::UDP_SEGMENT,
            },
            segment_bytes: cell_bytes as u16,
        };
        let mut vector = create_vector(batch);
        let mut header = self.create_addressed_header(&mut vector).msg_hdr;
        header.msg_control = (&raw mut option).cast();
        header.msg_controllen = size_of::<SegmentOption>();
        // SAFETY: the address, `vector`, `batch` and `option` outlive the call, which only reads them.
        Errno::result(unsafe { libc::sendmsg(self.socket.as_raw_fd(), &header, 0) })?;
        self.unconfirmed_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    fn send_separately(&self, batch: &[u8], cell_bytes: usize) -> nix::Result<()> {
        let mut cells = batch.chunks(cell_bytes);
        let cell_count = cells.len().min(MAX_SEGMENT_COUNT) as u32;
        let mut vectors: [_; MAX_SEGMENT_COUNT] =
            array::from_fn(|_| create_vector(cells.next().unwrap_or_default()));
        let mut headers = vectors.each_mut().map(|vector| self.create_addressed_header(vector));
        // SAFETY: `headers` has at least `cell_count` entries, and what they point to outlives the
        // call, which writes only to `headers`.
        let sent_count = Errno::result(unsafe {
            libc::sendmmsg(self.socket.as_raw_fd(), headers.as_mut_ptr(), cell_count, 0)
        })?;
        self.unconfirmed_count.fetch_add(sent_count as usize, Ordering::Relaxed);
        if sent_count as u32 == cell_count { Ok(()) } else { Err(Errno::ENOBUFS) }
    }

    fn create_addressed_header(&self, vector: &mut libc::iovec) -> libc::mmsghdr {
        let mut header = create_header(vector);
        header.msg_hdr.msg_name = self.peer.as_ptr().cast_mut().cast();
        header.msg_hdr.msg_namelen = self.peer.len();
        header
    }
}

fn count_batch_cells(cell_bytes: usize) -> usize {
    MAX_SEGMENT_COUNT.min(MAX_UDP_PAYLOAD_BYTES / cell_bytes)
}

fn create_vector(bytes: &[u8]) -> libc::iovec {
    libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() }
}
