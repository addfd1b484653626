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
/// Each call corrects one part in this many of its error.
const SMOOTHING_FACTOR: i64 = 4;

/// The position of a send call in its period, which decides how much of the send path is cached.
/// The load adds microseconds to the latency of the first kind, and almost nothing to the last.
#[derive(Clone, Copy, Debug)]
pub enum CallKind {
    FirstOfRelay,
    FirstOfLink,
    Subsequent,
}

/// Integral controllers, one for each [`CallKind`], that delay a link's send calls by what the
/// kernel's latency leaves of the target.
#[derive(Debug, Default)]
pub struct LatencyCompensator {
    delays_ns: [i64; 3],
}

impl LatencyCompensator {
    /// Returns the delay from the release time to a send call of `kind`.
    pub fn get_delay_ns(&self, kind: CallKind) -> u64 {
        self.delays_ns[kind as usize] as u64
    }

    /// Adapts to a call that started at `start_ns` and has the transmit timestamp `transmit_ns`.
    ///
    /// Returns the release time that an observer would infer from the wire. The next call must be
    /// spaced from that time, or a stall inside this call would shorten the gap between their cells.
    pub fn record_call(&mut self, kind: CallKind, start_ns: u64, transmit_ns: Option<u64>) -> u64 {
        let release_ns = start_ns - self.get_delay_ns(kind);
        let Some(transmit_ns) = transmit_ns.filter(|&time_ns| time_ns >= start_ns) else {
            return release_ns;
        };
        let error_ns = (transmit_ns - release_ns) as i64 - TARGET_LATENCY_NS;
        let correction_ns = error_ns.clamp(-MAX_ERROR_NS, MAX_ERROR_NS) / SMOOTHING_FACTOR;
        let delay_ns = &mut self.delays_ns[kind as usize];
        *delay_ns = (*delay_ns - correction_ns).clamp(0, TARGET_LATENCY_NS);
        release_ns.saturating_add_signed(error_ns)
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
    use flatwire_model::{NS_PER_S, Schedule};

    use super::CallKind::{FirstOfLink, FirstOfRelay, Subsequent};
    use super::*;
    use crate::send_gate::{SendGate, SendRequest};

    #[test]
    fn a_step_in_kernel_latency_is_cancelled_within_twenty_slots() {
        let mut compensator = LatencyCompensator::default();
        for kernel_ns in [10_000, 18_000, 7_000] {
            for latency_ns in [NS_PER_S].into_iter().chain([kernel_ns; 20]) {
                compensator.record_call(FirstOfRelay, NS_PER_S, Some(NS_PER_S + latency_ns));
            }
            let total_ns = compensator.get_delay_ns(FirstOfRelay) + kernel_ns;
            assert!(total_ns.abs_diff(TARGET_LATENCY_NS as u64) < 200, "total_ns = {total_ns}");
        }
    }

    #[test]
    fn a_missing_or_stale_timestamp_changes_neither_the_release_nor_the_delay() {
        let mut compensator = LatencyCompensator { delays_ns: [5_000; 3] };
        for transmit_ns in [None, Some(NS_PER_S - 1), None] {
            let release_ns = compensator.record_call(FirstOfLink, NS_PER_S, transmit_ns);
            assert_eq!(release_ns, NS_PER_S - 5_000);
        }
    }

    /// Sends 3 calls in each of 2,000 periods, with `latencies_ns` indexed by [`CallKind`]. Every
    /// 100th call also stalls for `stall_ns`. Returns the largest difference between a gap on the
    /// wire and the gate's secret gap, over the gaps that end with a call that did not stall.
    fn simulate_max_gap_error_ns(latencies_ns: [u64; 3], stall_ns: u64) -> u64 {
        const SETTLING_SLOT_COUNT: u64 = 50;
        let schedule = Schedule { cells_per_slot: 3, period_us: 2_000, ..Schedule::default() };
        let (mut gate, mut compensator) = (SendGate::new([7; 32]), LatencyCompensator::default());
        gate.set_schedules(&[schedule]);
        let (mut previous_release_ns, mut previous_transmit_ns, mut max_error_ns) = (0, 0, 0);
        for slot_index in 0..2_000 {
            let slot_time_ns = NS_PER_S + slot_index * schedule.period_ns();
            for (position, kind) in (0..).zip([FirstOfRelay, FirstOfLink, Subsequent]) {
                let pending_cost = gate.compute_cost(schedule, 3 - position);
                let request = SendRequest { slot_time_ns, earliest_ns: slot_time_ns, pending_cost };
                let release_ns = gate.plan_release_ns(request, |time_ns| time_ns + NS_PER_S);
                let start_ns = release_ns + compensator.get_delay_ns(kind);
                let mut transmit_ns = start_ns + latencies_ns[kind as usize];
                if (3 * slot_index + position) % 100 == 0 {
                    transmit_ns += stall_ns;
                } else if slot_index >= SETTLING_SLOT_COUNT && position > 0 {
                    let gap_ns = transmit_ns - previous_transmit_ns;
                    max_error_ns =
                        max_error_ns.max(gap_ns.abs_diff(release_ns - previous_release_ns));
                }
                previous_transmit_ns = transmit_ns;
                previous_release_ns = compensator.record_call(kind, start_ns, Some(transmit_ns));
                gate.record_send(request, previous_release_ns, 1);
            }
        }
        max_error_ns
    }

    #[test]
    fn gaps_on_the_wire_do_not_show_how_cold_the_caches_are() {
        for latencies_ns in [[8_000, 5_000, 4_000], [14_000, 7_000, 4_000]] {
            let error_ns = simulate_max_gap_error_ns(latencies_ns, 0);
            assert!(error_ns < 10, "error_ns = {error_ns} with latencies_ns = {latencies_ns:?}");
        }
    }

    #[test]
    fn a_stall_inside_a_call_changes_later_gaps_by_one_controller_step_at_most() {
        let error_ns = simulate_max_gap_error_ns([8_000, 5_000, 4_000], 15_000);
        assert!(error_ns < 1_010, "error_ns = {error_ns}");
    }
}
