//! Non-blocking receives with kernel timestamps.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeValLike;

use crate::clock::read_wall_clock_ns;

/// Holds the largest UDP GRO batch.
pub(crate) const RECEIVE_BUFFER_BYTES: usize = 65_536;
/// Holds about 2 s of a captured link at full rate, during which a write to the disk may block.
const SOCKET_BUFFER_BYTES: usize = 128 << 20;

/// What one receive call returned: a packet, or several of `segment_bytes` each.
pub(crate) struct Received<'a> {
    pub data: &'a [u8],
    pub segment_bytes: usize,
    /// When the kernel received the data, in Unix time.
    pub timestamp_ns: u64,
    /// The packets that the socket has dropped so far because its buffer was full.
    pub overflow_count: u32,
}

/// Enables what [`receive_packet`] reports, and enlarges the socket's buffer.
pub(crate) fn configure_receiver(socket: &impl AsFd) -> io::Result<()> {
    setsockopt(socket, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(socket, sockopt::RxqOvfl, &1)?;
    // Without CAP_NET_ADMIN, net.core.rmem_max limits the size.
    setsockopt(socket, sockopt::RcvBufForce, &SOCKET_BUFFER_BYTES)
        .or_else(|_| setsockopt(socket, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES))?;
    Ok(())
}

/// Returns the next queued packet of `socket`, if there is one.
pub(crate) fn receive_packet<'a>(
    socket: &impl AsRawFd,
    buffer: &'a mut [u8],
) -> Option<Received<'a>> {
    #[repr(align(8))]
    struct ControlBuffer([u8; 128]);

    let mut control = ControlBuffer([0; 128]);
    let mut slices = [IoSliceMut::new(buffer)];
    let flags = MsgFlags::MSG_DONTWAIT;
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut slices, Some(&mut control.0), flags).ok()?;
    let length = message.bytes;
    let (mut segment_bytes, mut timestamp_ns, mut overflow_count) = (length.max(1), None, 0);
    for control_message in message.cmsgs().ok()? {
        match control_message {
            ControlMessageOwned::ScmTimestampns(time) => {
                timestamp_ns = Some(time.num_nanoseconds() as u64)
            }
            ControlMessageOwned::UdpGroSegments(size) => segment_bytes = size as usize,
            ControlMessageOwned::RxqOvfl(count) => overflow_count = count,
            _ => {}
        }
    }
    let timestamp_ns = timestamp_ns.unwrap_or_else(read_wall_clock_ns);
    Some(Received { data: &buffer[..length], segment_bytes, timestamp_ns, overflow_count })
}
