//! Measures the slots and bytes a second that a host carries, from the CPU time that more of them add.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use flatwire_model::{HostLimits, PortIndex, RelayId, Schedule};
use flatwire_pacer::{Activity, PacerOptions, PortAddress, RelayClock, start_pacer};
use flatwire_proto::Forwarder;

use super::pacing::create_star_network;

/// The links, cells a slot and cell size of the base, of more slots, and of more bytes.
const PHASES: [(usize, u16, u16); 3] = [(4, 1, 200), (12, 1, 200), (4, 3, 1_400)];
/// The most links of a phase, and so the UDP ports that a measurement with a peer uses.
pub(crate) const PORT_COUNT: u16 = 12;
const WARM_UP: Duration = Duration::from_millis(300);
const PHASE_DURATION: Duration = Duration::from_secs(2);
const PEER_TIMEOUT: Duration = Duration::from_secs(120);
/// The part of the host's cores that slots may take, and again that bytes may. A host that is busier
/// than both together stalls.
const HOST_SHARE: f64 = 0.25;
/// The same for the pacer's one thread.
const PACER_SHARE: f64 = 0.3;
/// A smaller difference between two phases, in cores, is noise.
const MIN_DIFFERENCE: f64 = 0.01;
/// The unit of the times in /proc/stat.
const USER_HZ: f64 = 100.0;

/// The cores that a phase took.
#[derive(Clone, Copy)]
struct Usage {
    /// Includes the kernel's work, that of any tunnel, and time that a hypervisor withheld.
    host_cores: f64,
    pacer_cores: f64,
}

/// Returns the idle seconds of `cores`. The kernel measures those, while it only samples busy times.
fn read_idle_seconds(cores: &[usize]) -> anyhow::Result<f64> {
    let text = std::fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?;
    let rows = text.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
    let rows = rows.filter(|(index, _)| index.parse().is_ok_and(|index| cores.contains(&index)));
    // The fourth and fifth columns are idle, and idle with I/O outstanding.
    let columns = rows.flat_map(|(_, times)| times.split(' ').skip(3).take(2));
    Ok(columns.map(str::parse::<f64>).sum::<Result<f64, _>>()? / USER_HZ)
}

/// Returns once `doctor` runs at `peer` too.
fn wait_for_peer([local, peer]: [SocketAddr; 2]) -> anyhow::Result<()> {
    let socket = UdpSocket::bind(local).with_context(|| format!("cannot bind --local {local}"))?;
    socket.set_read_timeout(Some(Duration::from_millis(20)))?;
    let start = Instant::now();
    while start.elapsed() < PEER_TIMEOUT {
        let is_heard = socket.recv_from(&mut [0]).is_ok_and(|(_, sender)| sender == peer);
        socket.send_to(&[0], peer).with_context(|| format!("cannot send to --peer {peer}"))?;
        if is_heard {
            return Ok(());
        }
    }
    bail!("nothing came from --peer {peer} in {PEER_TIMEOUT:?}")
}

/// Returns the addresses of `link_count` links. Without `ends`, each sends to itself on loopback.
fn create_addresses(
    link_count: usize,
    ends: Option<[SocketAddr; 2]>,
) -> std::io::Result<Vec<PortAddress>> {
    let create_address = |index: u8| {
        let [local, peer] = match ends {
            Some(ends) => ends.map(|end| SocketAddr::new(end.ip(), end.port() + u16::from(index))),
            None => [UdpSocket::bind((Ipv4Addr::new(127, 0, 0, 1 + index), 0))?.local_addr()?; 2],
        };
        Ok(PortAddress { port: PortIndex(index), local, peer, dscp: 0 })
    };
    (0..link_count as u8).map(create_address).collect()
}

fn measure_usage(
    (link_count, cells_per_slot, cell_bytes): (usize, u16, u16),
    ends: Option<[SocketAddr; 2]>,
    cores: &[usize],
) -> anyhow::Result<Usage> {
    let schedule = Schedule { period_us: 1_000, cells_per_slot, cell_bytes };
    let (clock, network) =
        (RelayClock::new(), Arc::new(create_star_network(link_count, schedule)?));
    let forwarder = Forwarder::new(clock.now_ns(), &network, RelayId(0));
    let addresses = create_addresses(link_count, ends)?;
    let pacer = start_pacer(forwarder, clock, &addresses, PacerOptions::default())?;
    let read_work_seconds = || {
        let activities = [Activity::Receive, Activity::Fill, Activity::Send];
        activities
            .map(|activity| pacer.load().get_time_ns(activity) as f64 / 1e9)
            .iter()
            .sum::<f64>()
    };
    std::thread::sleep(WARM_UP);
    let (start, idle_s, work_s) = (Instant::now(), read_idle_seconds(cores)?, read_work_seconds());
    std::thread::sleep(PHASE_DURATION);
    let elapsed_s = start.elapsed().as_secs_f64();
    let usage = Usage {
        host_cores: cores.len() as f64 - (read_idle_seconds(cores)? - idle_s) / elapsed_s,
        pacer_cores: (read_work_seconds() - work_s) / elapsed_s,
    };
    // The peer may be a little behind.
    std::thread::sleep(WARM_UP);
    Ok(usage)
}

/// Returns the rate at which the first share is used up, if `added_rate` turned `base` into `loaded`.
fn extrapolate_rate(base: Usage, loaded: Usage, added_rate: usize, core_count: usize) -> u64 {
    let factors = [
        (HOST_SHARE * core_count as f64, loaded.host_cores - base.host_cores),
        (PACER_SHARE, loaded.pacer_cores - base.pacer_cores),
    ]
    .map(|(share, added_cores)| share / added_cores.max(MIN_DIFFERENCE));
    let rate = (added_rate as f64 * factors[0].min(factors[1])) as u64;
    // Two digits are significant.
    let step = 10_u64.pow(rate.max(10).ilog10() - 1);
    rate / step * step
}

/// Runs the pacer on `cores`, receiving as much as it sends. `ends` are this host's address and a peer's.
pub(crate) fn measure_limits(
    ends: Option<[SocketAddr; 2]>,
    cores: &[usize],
) -> anyhow::Result<HostLimits> {
    ends.map(wait_for_peer).transpose()?;
    let [base, slots, bytes] = PHASES.map(|phase| measure_usage(phase, ends, cores));
    let (base, slots, bytes) = (base?, slots?, bytes?);
    let slot_rates = PHASES.map(|(link_count, ..)| link_count * 1_000);
    let byte_rates = PHASES.map(|(link_count, cell_count, cell_bytes)| {
        link_count * 1_000 * usize::from(cell_count * cell_bytes)
    });
    let slot_limit =
        Some(extrapolate_rate(base, slots, slot_rates[1] - slot_rates[0], cores.len()));
    let byte_limit =
        Some(extrapolate_rate(base, bytes, byte_rates[2] - byte_rates[0], cores.len()));
    Ok(HostLimits {
        slots_in_per_second: slot_limit,
        slots_out_per_second: slot_limit,
        bytes_in_per_second: byte_limit,
        bytes_out_per_second: byte_limit,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tunnel_limits_a_small_host_and_the_pacer_a_large_one() {
        let base = Usage { host_cores: 0.7, pacer_cores: 0.1 };
        let loaded = Usage { host_cores: 1.6, pacer_cores: 0.23 };
        let rates = [2, 32].map(|core_count| extrapolate_rate(base, loaded, 8_000, core_count));
        assert_eq!(rates, [4_400, 18_000]);
    }
}
