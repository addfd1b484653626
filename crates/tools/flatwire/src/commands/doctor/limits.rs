//! Measures the slots and bytes a second that a host carries, from the CPU time that three loads take.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use flatwire_admission::{MAX_UTILIZATION, estimate_kernel_load};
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
const IDLE_DURATION: Duration = Duration::from_millis(500);
/// A hypervisor's quota also counts its own work for the guest's packets and wake-ups, which the guest does not see.
const HYPERVISOR_FACTOR: f64 = 1.4;
/// The cores that the event loop takes with one attachment. The measurement has neither.
const EVENT_LOOP_CORES: f64 = 0.3;
/// The least part of a host's CPU time that is left to bytes.
const MIN_BYTE_SHARE: f64 = 0.15;
/// The part of the pacer's one thread that slots may take, and again that bytes may.
const PACER_SHARE: f64 = 0.3;
/// A smaller difference between two phases, in cores, is noise.
const MIN_DIFFERENCE: f64 = 0.01;
/// The unit of the times in /proc/stat.
const USER_HZ: f64 = 100.0;

/// The cores that a phase took.
#[derive(Clone, Copy)]
struct Usage {
    /// Beyond the idle host's. Includes the kernel's work, that of any tunnel, and time that a hypervisor withheld.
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

/// Returns how many of `cores` are busy on average in the next `duration`.
fn measure_busy_cores(cores: &[usize], duration: Duration) -> anyhow::Result<f64> {
    let (start, idle_s) = (Instant::now(), read_idle_seconds(cores)?);
    std::thread::sleep(duration);
    Ok(cores.len() as f64 - (read_idle_seconds(cores)? - idle_s) / start.elapsed().as_secs_f64())
}

fn is_virtual_machine() -> anyhow::Result<bool> {
    let text = std::fs::read_to_string("/proc/cpuinfo").context("cannot read /proc/cpuinfo")?;
    let flags = text.lines().find(|line| line.starts_with("flags")).unwrap_or_default();
    Ok(flags.split(' ').any(|flag| flag == "hypervisor"))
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

fn create_schedule((_, cells_per_slot, cell_bytes): (usize, u16, u16)) -> Schedule {
    Schedule { period_us: 1_000, cells_per_slot, cell_bytes }
}

/// Raises the usage of the loaded phases to what their further packets cost a small virtual machine. A virtual
/// interface batches more as it gets busier, so the guest sees little of that.
fn add_hidden_usage(mut usages: [Usage; 3]) -> [Usage; 3] {
    let loads =
        PHASES.map(|phase| 2.0 * phase.0 as f64 * estimate_kernel_load(create_schedule(phase)));
    let base_cores = usages[0].host_cores;
    for (usage, load) in usages.iter_mut().zip(loads) {
        usage.host_cores = usage.host_cores.max(base_cores + (load - loads[0]) / HYPERVISOR_FACTOR);
    }
    usages
}

fn measure_usage(
    phase @ (link_count, ..): (usize, u16, u16),
    ends: Option<[SocketAddr; 2]>,
    cores: &[usize],
    background_cores: f64,
) -> anyhow::Result<Usage> {
    let schedule = create_schedule(phase);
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
    let (start, work_s) = (Instant::now(), read_work_seconds());
    let usage = Usage {
        host_cores: measure_busy_cores(cores, PHASE_DURATION)? - background_cores,
        pacer_cores: (read_work_seconds() - work_s) / start.elapsed().as_secs_f64(),
    };
    // The peer may be a little behind.
    std::thread::sleep(WARM_UP);
    Ok(usage)
}

/// Returns the slots and the bytes a second that take `available_cores` together, given the usage in each of [`PHASES`].
fn compute_rates([base, slots, bytes]: [Usage; 3], available_cores: f64) -> [u64; 2] {
    let slot_rates = PHASES.map(|(link_count, ..)| (link_count * 1_000) as f64);
    let byte_rates = PHASES.map(|(link_count, cell_count, cell_bytes)| {
        (link_count * 1_000 * usize::from(cell_count * cell_bytes)) as f64
    });
    let get_added_cores = |loaded: f64, base: f64| (loaded - base).max(MIN_DIFFERENCE);
    let byte_cores =
        ((available_cores - base.host_cores) / 2.0).max(MIN_BYTE_SHARE * available_cores);
    let (slot_cores, added_slot_rate) =
        (available_cores - byte_cores, slot_rates[1] - slot_rates[0]);
    let host_slot_rate = match slot_cores - base.host_cores {
        // Fewer slots have longer periods, which save wake-ups in proportion.
        ..0.0 => slot_rates[0] * slot_cores / base.host_cores,
        spare_cores => {
            slot_rates[0]
                + added_slot_rate * spare_cores / get_added_cores(slots.host_cores, base.host_cores)
        }
    };
    let pacer_slot_rate =
        added_slot_rate * PACER_SHARE / get_added_cores(slots.pacer_cores, base.pacer_cores);
    let byte_factor = f64::min(
        byte_cores / get_added_cores(bytes.host_cores, base.host_cores),
        PACER_SHARE / get_added_cores(bytes.pacer_cores, base.pacer_cores),
    );
    [host_slot_rate.min(pacer_slot_rate), (byte_rates[2] - byte_rates[0]) * byte_factor].map(
        |rate| {
            // Two digits are significant.
            let rate = (rate as u64).max(10);
            let step = 10_u64.pow(rate.ilog10() - 1);
            rate / step * step
        },
    )
}

/// Returns the guest's CPU time, in cores, that a host with `core_count` cores has for its links.
fn compute_available_cores(core_count: usize, is_virtual: bool) -> f64 {
    let factor = if is_virtual { HYPERVISOR_FACTOR } else { 1.0 };
    MAX_UTILIZATION * core_count as f64 / factor - EVENT_LOOP_CORES
}

/// Runs the pacer on `cores`, receiving as much as it sends. `ends` are this host's address and a peer's.
pub(crate) fn measure_limits(
    ends: Option<[SocketAddr; 2]>,
    cores: &[usize],
) -> anyhow::Result<HostLimits> {
    ends.map(wait_for_peer).transpose()?;
    let background_cores = measure_busy_cores(cores, IDLE_DURATION)?;
    let [base, slots, bytes] =
        PHASES.map(|phase| measure_usage(phase, ends, cores, background_cores));
    let (usages, is_virtual) = ([base?, slots?, bytes?], is_virtual_machine()?);
    let usages = if is_virtual { add_hidden_usage(usages) } else { usages };
    let [slot_limit, byte_limit] =
        compute_rates(usages, compute_available_cores(cores.len(), is_virtual)).map(Some);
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
        let usages = [(1.0, 0.1), (1.5, 0.23), (1.13, 0.15)]
            .map(|(host_cores, pacer_cores)| Usage { host_cores, pacer_cores });
        let rates = [(2, true), (2, false), (32, false)].map(|(core_count, is_virtual)| {
            compute_rates(usages, compute_available_cores(core_count, is_virtual))
        });
        assert_eq!(rates, [[3_300, 18_000_000], [8_000, 30_000_000], [18_000, 96_000_000]]);
    }

    #[test]
    fn a_virtual_machine_that_shows_no_added_usage_gets_low_limits() {
        let usages = add_hidden_usage([Usage { host_cores: 0.8, pacer_cores: 0.1 }; 3]);
        let [slot_rate, byte_rate] = compute_rates(usages, compute_available_cores(2, true));
        assert!((4_000..5_000).contains(&slot_rate), "{slot_rate}");
        assert!((15_000_000..30_000_000).contains(&byte_rate), "{byte_rate}");
    }
}
