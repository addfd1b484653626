//! The cores on which the relays' pacers run, and the slots that they sent late.

use flatwire_management::RelayStatus;
use flatwire_model::{Network, NodeId, RelayId};
use flatwire_report::RelayTiming;
use flatwire_sys::thread::get_thread_affinity;

use super::run_queue_probe::WaitLog;
use crate::cluster::Cluster;
use crate::cores::estimate_load;
use crate::probe::{COARSE_INTERVAL_NS, FINE_INTERVAL_NS, ProbeTarget};

/// Returns the cores on which a thread may run, or none if it has exited.
fn read_affinity(thread_id: u32) -> Vec<usize> {
    get_thread_affinity(thread_id.cast_signed()).unwrap_or_default()
}

fn find_pacer_thread(pid: u32) -> Option<u32> {
    let mut threads = std::fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let pacer = threads.find(|thread| {
        std::fs::read_to_string(thread.path().join("comm")).is_ok_and(|name| name.trim() == "pacer")
    });
    pacer?.file_name().to_str()?.parse().ok()
}

/// Reads the CPU affinity of each running relay's pacer. The slot counts are zero.
pub(super) fn read_relay_cores(cluster: &Cluster) -> Vec<RelayTiming> {
    let relays = Vec::from_iter(cluster.get_local_relays().iter().filter_map(|&relay| {
        let pid = cluster.get_pid(NodeId::Relay(relay))?;
        Some((relay, read_affinity(find_pacer_thread(pid)?), read_affinity(pid)))
    }));
    let timings = relays.iter().map(|(relay, cores, _)| {
        let others = relays.iter().filter(|(other, ..)| other != relay);
        let mut other_cores = others.flat_map(|(_, pacer, main)| pacer.iter().chain(main));
        RelayTiming {
            name: cluster.get_network().get_relay(*relay).name.clone(),
            cores: cores.clone(),
            shares_cores: other_cores.any(|core| cores.contains(core)),
            ..RelayTiming::default()
        }
    });
    timings.collect()
}

fn find_captured_relay(cluster: &Cluster, timing: &RelayTiming) -> Option<RelayId> {
    let network = cluster.get_network();
    let directions = cluster.get_options().captured_directions.iter();
    let mut senders = directions.map(|&direction| network.get_sender(direction));
    senders.find(|&relay| network.get_relay(relay).name == timing.name)
}

/// Opens a log for each captured relay whose pacer has normal priority, unless probes are off.
pub(super) fn open_wait_logs(cluster: &Cluster, timings: &[RelayTiming]) -> Vec<WaitLog> {
    if cluster.get_options().max_probe_count == 0 {
        return Vec::new();
    }
    let logs = timings.iter().enumerate().filter_map(|(index, timing)| {
        let pid = cluster.get_pid(NodeId::Relay(find_captured_relay(cluster, timing)?))?;
        let shares_core = read_affinity(pid).iter().any(|core| timing.cores.contains(core));
        WaitLog::open(index, find_pacer_thread(pid)?, shares_core.then_some(pid))
    });
    logs.collect()
}

/// Returns the shortest slot period of the relays whose pacers are pinned to `core`.
fn find_period_ns(network: &Network, timings: &[RelayTiming], core: usize) -> Option<u64> {
    let pinned = timings.iter().filter(|timing| timing.cores == [core]);
    let relays = pinned.filter_map(|timing| network.find_relay(&timing.name));
    let directions = relays.flat_map(|relay| &network.get_relay(relay).ports);
    directions.map(|&direction| network.get_schedule(direction).period_ns()).min()
}

/// Returns the cores to probe. If not all can be probed, those of the captured relays come first.
pub(super) fn choose_probe_targets(cluster: &Cluster, timings: &[RelayTiming]) -> Vec<ProbeTarget> {
    /// Fine ticks take a tenth of a virtual core, which a busier relay cannot spare.
    const MAX_FINE_LOAD_US: u64 = 500_000;
    let (network, options) = (cluster.get_network(), cluster.get_options());
    let captured = Vec::from_iter(
        timings.iter().filter_map(|timing| Some((find_captured_relay(cluster, timing)?, timing))),
    );
    let iter_users = |core| captured.iter().filter(move |(_, timing)| timing.cores.contains(&core));
    let mut cores = cluster.get_core_plan().all_cores.clone();
    cores.sort_by_key(|&core| iter_users(core).next().is_none());
    // Concurrent clusters would each put a real-time probe thread on every core.
    cores.truncate(if options.allows_realtime { options.max_probe_count } else { 1 });
    let create_target = |core| {
        let is_fine = iter_users(core).any(|&(relay, timing)| {
            timing.cores == [core] && estimate_load(network, relay) <= MAX_FINE_LOAD_US
        });
        // At its pacer's period, a core halts about as often as it does without the probe.
        let period_ns = find_period_ns(network, timings, core).unwrap_or(COARSE_INTERVAL_NS);
        let max_ns = if is_fine { FINE_INTERVAL_NS } else { COARSE_INTERVAL_NS };
        let owner =
            iter_users(core).find(|(_, timing)| timing.cores == [core] && !timing.shares_cores);
        let relay_pid = owner.and_then(|&(relay, _)| cluster.get_pid(NodeId::Relay(relay)));
        ProbeTarget { core, interval_ns: period_ns.clamp(FINE_INTERVAL_NS, max_ns), relay_pid }
    };
    cores.into_iter().map(create_target).collect()
}

/// Returns the slots of all links since the relay's start, and how many were late or skipped.
fn count_slots(status: &RelayStatus) -> (u64, u64) {
    status.links.iter().fold((0, 0), |(slot_count, late_count), link| {
        let statistics = &link.statistics;
        let sent_count = statistics.sent_cells / u64::from(link.schedule.cells_per_slot);
        (
            slot_count + sent_count + statistics.skipped_slots,
            late_count + statistics.late_slots + statistics.skipped_slots,
        )
    })
}

/// Sets the slots of each relay between two status reports that are `elapsed_ns` apart.
pub(super) fn set_slot_counts(
    timings: &mut [RelayTiming],
    [initial_statuses, final_statuses]: [&[RelayStatus]; 2],
    elapsed_ns: u64,
) {
    for timing in timings {
        let [initial_status, final_status] = [initial_statuses, final_statuses]
            .map(|statuses| statuses.iter().find(|status| status.name == timing.name));
        let Some(final_status) = final_status else { continue };
        let has_restarted = final_status.uptime_ns < elapsed_ns;
        let initial_counts = initial_status.filter(|_| !has_restarted).map_or((0, 0), count_slots);
        let final_counts = count_slots(final_status);
        timing.slot_count = final_counts.0.saturating_sub(initial_counts.0);
        timing.late_slot_count = final_counts.1.saturating_sub(initial_counts.1);
    }
}
