//! Resets a device's connection after a LAN outage in which the RST was lost.
//!
//! A SYN from the connection's addresses makes the device acknowledge its current sequence number,
//! to which the kernel answers with a valid RST (RFC 9293, section 3.5.1).

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use flatwire_sys::ethernet::get_drop_count;
use flatwire_sys::tcp::get_tcp_state;
use nix::libc;
use socket2::{Domain, SockFilter, SockRef, Socket, Type};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::lan::LanStatus;

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
const REPEAT_TIMEOUT: Duration = Duration::from_secs(3_600);
/// Limits the connections whose reset is being repeated, since each needs a descriptor.
static REPEAT_PERMITS: Semaphore = Semaphore::const_new(256);
static LISTENERS: Mutex<Vec<Weak<TcpListener>>> = Mutex::new(Vec::new());

/// Allows [`start_reset_repeats`] to bind the port of `listener`.
pub(super) fn register_listener(listener: &Arc<TcpListener>) {
    lock_listeners().push(Arc::downgrade(listener));
}

fn lock_listeners() -> MutexGuard<'static, Vec<Weak<TcpListener>>> {
    let mut listeners = LISTENERS.lock().expect("no holder of the lock panics");
    listeners.retain(|listener| listener.strong_count() > 0);
    listeners
}

/// Probes `device` from `local` until it answers. The task outlives the service, as in a takeover.
pub(super) fn start_reset_repeats(local: SocketAddr, device: SocketAddr, lan: LanStatus) {
    let (Ok(runtime), Ok(permit)) =
        (tokio::runtime::Handle::try_current(), REPEAT_PERMITS.try_acquire())
    else {
        return;
    };
    runtime.spawn(timeout(REPEAT_TIMEOUT, async move {
        let _permit = permit;
        // The first interval lets the connection's own socket close.
        let mut probe = None;
        loop {
            sleep(ATTEMPT_INTERVAL).await;
            if probe.take().is_some_and(|socket| has_answer(&socket)) {
                return;
            }
            probe = lan.get_fault().is_none().then(|| send_probe(local, device).ok()).flatten();
        }
    }));
}

fn has_answer(socket: &Socket) -> bool {
    get_tcp_state(socket).is_ok_and(|state| state.received_count > 0)
        || get_drop_count(socket).is_ok_and(|count| count > 0)
}

fn send_probe(local: SocketAddr, device: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(device), Type::STREAM.nonblocking(), None)?;
    socket.attach_filter(&build_handshake_filter())?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(true)?;
    // A listener shares its port only during this call, so that no other process can take it.
    let listeners: Vec<_> = lock_listeners()
        .iter()
        .filter_map(Weak::upgrade)
        .filter(|listener| listener.local_addr().is_ok_and(|other| other.port() == local.port()))
        .collect();
    let share_port = |is_shared| {
        listeners.iter().try_for_each(|listener| SockRef::from(listener).set_reuse_port(is_shared))
    };
    let result = share_port(true).and_then(|()| socket.bind(&local.into()));
    share_port(false).and(result)?;
    match socket.connect(&device.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

/// Drops segments with the SYN flag, so that the device's application never sees a connection.
fn build_handshake_filter() -> [SockFilter; 4] {
    const FLAGS_OFFSET: u32 = 13;
    const SYN_FLAG: u32 = 2;
    [
        SockFilter::new((libc::BPF_LD | libc::BPF_B | libc::BPF_ABS) as u16, 0, 0, FLAGS_OFFSET),
        SockFilter::new((libc::BPF_JMP | libc::BPF_JSET) as u16, 0, 1, SYN_FLAG),
        SockFilter::new(libc::BPF_RET as u16, 0, 0, 0),
        SockFilter::new(libc::BPF_RET as u16, 0, 0, u32::MAX),
    ]
}
