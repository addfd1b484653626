//! The state of a TCP socket's transmission.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::errno::Errno;
use socket2::Socket;

use crate::ethernet::count_queued_bytes;

/// The bit of `tcpi_options`.
const TCPI_OPT_SACK: u8 = 2;
/// The socket option of Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// The kernel requires two timer ticks, which last up to 10 ms each, and rounds up.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(11);
const DEFAULT_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// A summary of `TCP_INFO` and `SIOCOUTQ`.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpState {
    /// Written bytes that the peer has not acknowledged, sent or not. A FIN counts as one.
    pub unacknowledged_bytes: u64,
    /// The part of `unacknowledged_bytes` that has never been sent.
    pub unsent_bytes: u64,
    /// Whether the peer's receive window holds back the next segment.
    pub is_window_closed: bool,
    /// Whether `unacknowledged_bytes` exceeds that window.
    pub is_window_exceeded: bool,
    /// Window or keepalive probes since the peer's last answer.
    pub probe_count: u8,
    /// Segments retransmitted since the start.
    pub retransmission_count: u32,
    /// Segments received since the start.
    pub received_count: u32,
    /// Those of them without data.
    pub pure_count: u32,
    /// Whether the peer has negotiated SACK, with which it reports duplicates (RFC 2883).
    pub has_selective_acknowledgements: bool,
    /// Segments that the peer has reported as duplicates since the start.
    pub duplicate_count: u32,
    /// The smoothed round-trip time.
    pub round_trip_time: Duration,
    /// The recent minimum of the round-trip time, which excludes queueing.
    pub min_round_trip_time: Duration,
    /// The time since the peer's last acknowledgement.
    pub idle_time: Duration,
    /// Whether data was sent or retransmitted after that acknowledgement.
    pub is_answer_due: bool,
    /// The time since data was last sent or retransmitted.
    pub transmission_age: Duration,
    /// The time since the peer's latest data arrived.
    pub data_age: Duration,
    /// The received bytes that have not been read.
    pub unread_bytes: u64,
}

/// Reads the state of `socket`, which must not be listening.
pub fn get_tcp_state(socket: &Socket) -> io::Result<TcpState> {
    loop {
        let queued_bytes = count_queued_bytes(socket)?;
        let state = read_tcp_info(socket, queued_bytes)?;
        // An acknowledgement between the two reads would make them inconsistent.
        if queued_bytes == 0 || count_queued_bytes(socket)? == queued_bytes {
            return Ok(state);
        }
    }
}

/// Lowers the minimum retransmission timeout of `socket` to `timeout`, and disables its backoff while
/// few segments are in flight. It must precede the handshake; a listener's connections inherit it.
/// Fails before Linux 6.15.
pub fn lower_retransmission_timeout(socket: &Socket, timeout: Duration) -> io::Result<()> {
    if timeout >= DEFAULT_RETRANSMISSION_TIMEOUT {
        return Ok(());
    }
    let timeout_us = timeout.max(MIN_RETRANSMISSION_TIMEOUT).as_micros() as libc::c_int;
    let (pointer, length) = ((&raw const timeout_us).cast(), size_of_val(&timeout_us) as _);
    // SAFETY: `pointer` is valid for `length` bytes during the call, and the kernel only reads it.
    Errno::result(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_TCP, TCP_RTO_MIN_US, pointer, length)
    })?;
    socket.set_tcp_thin_linear_timeouts(true)
}

fn read_tcp_info(socket: &Socket, queued_bytes: u64) -> io::Result<TcpState> {
    let descriptor = socket.as_raw_fd();
    // SAFETY: all zeros is a valid value of `tcp_info`.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (pointer, mut length) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: `pointer` is valid for `length` bytes during the call.
    Errno::result(unsafe {
        libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length)
    })?;
    let mut unread_bytes: libc::c_int = 0;
    // SAFETY: `FIONREAD` writes one `c_int`, which is valid during the call.
    Errno::result(unsafe { libc::ioctl(descriptor, libc::FIONREAD as _, &mut unread_bytes) })?;
    let next_bytes = info.tcpi_notsent_bytes.min(info.tcpi_snd_mss);
    Ok(TcpState {
        unacknowledged_bytes: queued_bytes,
        unsent_bytes: info.tcpi_notsent_bytes.into(),
        is_window_closed: info.tcpi_snd_wnd == 0
            || info.tcpi_unacked == 0 && info.tcpi_snd_wnd < next_bytes,
        is_window_exceeded: queued_bytes > info.tcpi_snd_wnd.into(),
        probe_count: info.tcpi_probes,
        retransmission_count: info.tcpi_total_retrans,
        received_count: info.tcpi_segs_in,
        pure_count: info.tcpi_segs_in.wrapping_sub(info.tcpi_data_segs_in),
        has_selective_acknowledgements: info.tcpi_options & TCPI_OPT_SACK != 0,
        duplicate_count: info.tcpi_dsack_dups,
        round_trip_time: Duration::from_micros(info.tcpi_rtt.into()),
        min_round_trip_time: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
        idle_time: Duration::from_millis(info.tcpi_last_ack_recv.into()),
        is_answer_due: info.tcpi_last_data_sent < info.tcpi_last_ack_recv,
        transmission_age: Duration::from_millis(info.tcpi_last_data_sent.into()),
        unread_bytes: unread_bytes.max(0) as u64,
        data_age: Duration::from_millis(info.tcpi_last_data_recv.into()),
    })
}
