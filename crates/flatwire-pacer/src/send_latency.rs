//! Keeps the time from the send system call to the wire independent of the load.
//!
//! In a storm the kernel's send path is evicted from the caches, and cells leave several
//! microseconds later although the call starts on time (`journal/pacer-leaks.md`).

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use flatwire_model::{MIN_CELL_BYTES, NS_PER_US};
use flatwire_sys::udp::CellSocket;

/// Cells are steered to reach the device this long after their release time.
const TARGET_LATENCY_NS: i64 = 20 * NS_PER_US as i64;
/// Limits the effect of one outlier.
const MAX_ERROR_NS: i64 = 4 * NS_PER_US as i64;
/// Each slot corrects one part in this many of its error.
const SMOOTHING_FACTOR: i64 = 4;

/// An integral controller that delays the send call by what the kernel's latency leaves of the target.
#[derive(Debug, Default)]
pub struct LatencyCompensator {
    delay_ns: i64,
}

impl LatencyCompensator {
    /// Returns the delay from the release time to the send call.
    pub fn delay_ns(&self) -> u64 {
        self.delay_ns as u64
    }

    /// Adds the measured time from the start of a send call to its transmit timestamp.
    pub fn add_sample(&mut self, latency_ns: i64) {
        let error_ns =
            (self.delay_ns + latency_ns - TARGET_LATENCY_NS).clamp(-MAX_ERROR_NS, MAX_ERROR_NS);
        self.delay_ns = (self.delay_ns - error_ns / SMOOTHING_FACTOR).clamp(0, TARGET_LATENCY_NS);
    }
}

/// Loads the send path into the caches by sending zeros to a socket of its own on loopback.
#[derive(Debug)]
pub struct CacheWarmer {
    sender: CellSocket,
    receiver: UdpSocket,
}

impl CacheWarmer {
    const CELL_COUNT: usize = 2;

    pub fn bind() -> io::Result<Self> {
        let any_port = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let receiver = UdpSocket::bind(any_port)?;
        let sender = CellSocket::bind(any_port, receiver.local_addr()?)?;
        receiver.connect(sender.local_address()?)?;
        receiver.set_nonblocking(true)?;
        Ok(Self { sender, receiver })
    }

    pub fn warm_send_path(&mut self) {
        let cells = [0; Self::CELL_COUNT * MIN_CELL_BYTES as usize];
        // An error only leaves the caches cold.
        let _ = self.sender.send_cells(&cells, MIN_CELL_BYTES.into());
        for _ in 0..Self::CELL_COUNT {
            let _ = self.receiver.recv(&mut []);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_in_kernel_latency_is_cancelled_within_twenty_slots() {
        let mut compensator = LatencyCompensator::default();
        for kernel_ns in [10_000, 18_000, 7_000] {
            compensator.add_sample(1_000_000_000);
            (0..20).for_each(|_| compensator.add_sample(kernel_ns));
            assert!((compensator.delay_ns + kernel_ns - TARGET_LATENCY_NS).abs() < 200);
        }
    }
}
