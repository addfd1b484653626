//! Fault injection that steps the wall clock of one process, or makes its raw clock drift.
//!
//! Linux has one wall clock and one clock rate for all namespaces. So this crate replaces the C library's
//! `clock_gettime`, `recvmsg` and `recvmmsg` in every executable that links it. A fault then reaches
//! each reader in the process, libraries and packet timestamps included, with no hook in its code.
#![allow(unsafe_code)]

mod drift;

use std::sync::LazyLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;

use libc::{c_int, c_uint, clockid_t, mmsghdr, msghdr, timespec};

use crate::drift::Drift;

const NS_PER_S: i64 = 1_000_000_000;

static DRIFT: Drift = Drift::new();

/// The host's wall time of the latest step, or 0 before the first.
static STEP_TIME_NS: AtomicI64 = AtomicI64::new(0);
/// The process's wall time less the host's, before and after the latest step.
static OFFSETS_NS: [AtomicI64; 2] = [const { AtomicI64::new(0) }; 2];

type ClockGettime = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

/// The C library's function, which needs no system call.
static HOST_CLOCK_GETTIME: LazyLock<ClockGettime> = LazyLock::new(|| {
    // SAFETY: the name is a C string.
    let address = unsafe { libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr()) };
    assert!(!address.is_null(), "the C library must be linked dynamically");
    // SAFETY: POSIX specifies this signature for the symbol.
    unsafe { std::mem::transmute::<*mut libc::c_void, ClockGettime>(address) }
});

/// Steps the wall clock of this process by `step_ns`. Only one thread may call it.
pub fn step_wall_clock(step_ns: i64) {
    let host_time_ns = read_host_time_ns(libc::CLOCK_REALTIME);
    let offset_ns = OFFSETS_NS[1].load(SeqCst);
    OFFSETS_NS[0].store(offset_ns, SeqCst);
    STEP_TIME_NS.store(host_time_ns, SeqCst);
    OFFSETS_NS[1].store(offset_ns.saturating_add(step_ns), SeqCst);
}

/// Makes `CLOCK_MONOTONIC_RAW`, on which a relay's clock rests, run `drift_ppm` fast in this process
/// from now on, without a step. Only one thread may call it.
pub fn set_drift_ppm(drift_ppm: f64) {
    DRIFT.set_rate(read_host_time_ns(libc::CLOCK_MONOTONIC_RAW), drift_ppm);
}

fn read_host_time_ns(clock: clockid_t) -> i64 {
    let mut now = timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `now` is valid for the duration of the call.
    unsafe { HOST_CLOCK_GETTIME(clock, &mut now) };
    convert_to_ns(now)
}

fn convert_from_ns(time_ns: i64) -> timespec {
    timespec { tv_sec: time_ns / NS_PER_S, tv_nsec: time_ns % NS_PER_S }
}

fn convert_to_ns(time: timespec) -> i64 {
    time.tv_sec * NS_PER_S + time.tv_nsec
}

/// Adds the offset that was in effect at `host_time`. As after a real step, a packet that is
/// already queued keeps its old timestamp. Like the kernel's clock, the result is never negative.
fn apply_offset(host_time: timespec) -> timespec {
    let host_ns = convert_to_ns(host_time);
    let offset_ns = OFFSETS_NS[usize::from(host_ns >= STEP_TIME_NS.load(SeqCst))].load(SeqCst);
    convert_from_ns(host_ns.saturating_add(offset_ns).max(0))
}

/// # Safety
/// The kernel must have filled `header`, and its control data must be live.
unsafe fn adjust_timestamps(header: *const msghdr) {
    // SAFETY: the `CMSG_*` functions stay within the control data, and the length check shows
    // that the message holds the `timespec` with which both types begin.
    unsafe {
        let mut message = libc::CMSG_FIRSTHDR(header);
        while let Some(&libc::cmsghdr { cmsg_level, cmsg_type, cmsg_len, .. }) = message.as_ref() {
            if cmsg_level == libc::SOL_SOCKET
                && matches!(cmsg_type, libc::SCM_TIMESTAMPNS | libc::SCM_TIMESTAMPING)
                && cmsg_len >= libc::CMSG_LEN(size_of::<timespec>() as c_uint) as usize
            {
                let time = libc::CMSG_DATA(message).cast::<timespec>();
                time.write_unaligned(apply_offset(time.read_unaligned()));
            }
            message = libc::CMSG_NXTHDR(header, message);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: the caller meets the C function's requirements, and a success has written `time`.
    unsafe {
        let result = HOST_CLOCK_GETTIME(clock, time);
        if result == 0 && matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE) {
            time.write(apply_offset(time.read()));
        } else if result == 0 && clock == libc::CLOCK_MONOTONIC_RAW {
            let host_time_ns = convert_to_ns(time.read());
            time.write(convert_from_ns(host_time_ns + DRIFT.compute_error_ns(host_time_ns)));
        }
        result
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recvmsg(socket: c_int, header: *mut msghdr, flags: c_int) -> isize {
    // SAFETY: the caller meets the C function's requirements, and a success has filled `header`.
    unsafe {
        let result = libc::syscall(libc::SYS_recvmsg, socket, header, flags);
        if result >= 0 && STEP_TIME_NS.load(SeqCst) != 0 {
            adjust_timestamps(header);
        }
        result as isize
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recvmmsg(
    socket: c_int,
    headers: *mut mmsghdr,
    header_count: c_uint,
    flags: c_int,
    timeout: *mut timespec,
) -> c_int {
    // SAFETY: the caller meets the C function's requirements, and `result` headers were filled.
    unsafe {
        let result =
            libc::syscall(libc::SYS_recvmmsg, socket, headers, header_count, flags, timeout);
        if STEP_TIME_NS.load(SeqCst) != 0 {
            for index in 0..usize::try_from(result).unwrap_or(0) {
                adjust_timestamps(&raw const (*headers.add(index)).msg_hdr);
            }
        }
        result as c_int
    }
}
