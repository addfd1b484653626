//! Samples, once a second, what a host's threads, kernel and relays have done.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::fs::{read_dir, read_to_string};
use std::path::{Path, PathBuf};
use std::time::Duration;

use flatwire_management::ManagementClient;
use flatwire_model::{NS_PER_MS, NS_PER_S, NS_PER_US};
use serde_json::Value;

use super::journal::{Journal, Record};
use crate::clock::{read_clock_ns, sleep_until};
use crate::cluster::Cluster;

/// Values by name. Each is a total since an arbitrary time, or a current level.
pub(super) type Counters = BTreeMap<String, u64>;

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// The unit of `/proc/stat`.
const USER_TICK_NS: u64 = 10 * NS_PER_MS;

/// Appends a [`Record::Activity`] with the counters that have changed at every whole second.
pub(super) async fn record_activity(
    cluster: &Cluster,
    journal: &Journal,
) -> anyhow::Result<Infallible> {
    let connect = |&relay| Ok(cluster.connect_management(relay)?.with_timeout(STATUS_TIMEOUT));
    let relays = cluster.get_local_relays().iter().map(connect);
    let relays = relays.collect::<anyhow::Result<Vec<_>>>()?;
    let (mut threads, mut previous) = (ThreadTimes::default(), Counters::new());
    loop {
        let time_ns = read_clock_ns();
        let mut counters = threads.read_totals();
        counters.extend(read_kernel_counters());
        counters.append(&mut read_relay_counters(&relays).await);
        counters.retain(|name, value| previous.insert(name.clone(), *value).unwrap_or(0) != *value);
        journal.append_record(&Record::Activity { time_ns, counters })?;
        sleep_until((read_clock_ns() / NS_PER_S + 1) * NS_PER_S).await;
    }
}

/// The scheduler's times of the host's threads.
#[derive(Default)]
struct ThreadTimes {
    /// By the thread's directory in `/proc`.
    threads: HashMap<PathBuf, ThreadState>,
    totals: Counters,
}

#[derive(Default)]
struct ThreadState {
    name: String,
    sample_count: usize,
    times_ns: [u64; 2],
}

impl ThreadTimes {
    /// Returns the time that the threads of each name have run, and have waited in a run queue.
    fn read_totals(&mut self) -> Counters {
        let list_paths = |path| read_dir(path).into_iter().flatten().flatten();
        let processes = list_paths(PathBuf::from("/proc"))
            .filter(|process| process.file_name().to_string_lossy().parse::<u32>().is_ok());
        let mut previous_threads = std::mem::take(&mut self.threads);
        for task in processes.flat_map(|process| list_paths(process.path().join("task"))) {
            let directory = task.path();
            let Ok(text) = read_to_string(directory.join("schedstat")) else { continue };
            let mut thread = previous_threads.remove(&directory).unwrap_or_default();
            // A new thread may not yet have set its name, or executed its program.
            if thread.sample_count < 2 {
                thread.name = read_thread_name(&directory);
            }
            thread.sample_count += 1;
            let fields = parse_numbers(&text).zip(&mut thread.times_ns);
            for ((time_ns, previous_ns), kind) in fields.zip(["run_ns", "queue_ns"]) {
                *self.totals.entry(format!("{kind}.{}", thread.name)).or_default() +=
                    time_ns.saturating_sub(std::mem::replace(previous_ns, time_ns));
            }
            self.threads.insert(directory, thread);
        }
        self.totals.clone()
    }
}

/// Returns the subcommand and the thread's name, without a trailing number, for a thread of
/// `flatwire`. Any other thread has the name of its process, or of the kernel.
fn read_thread_name(directory: &Path) -> String {
    let read_name = |path: &str| {
        let name = read_to_string(directory.join(path)).unwrap_or_default();
        name.trim_end_matches(|letter: char| !letter.is_alphabetic()).to_owned()
    };
    match read_to_string(directory.join("cmdline")).unwrap_or_default().split('\0').nth(1) {
        None => "kernel".to_owned(),
        Some(role @ ("relay" | "planner" | "lab")) => format!("{role}/{}", read_name("comm")),
        Some(_) => read_name("../../comm"),
    }
}

fn parse_numbers(text: &str) -> impl Iterator<Item = u64> {
    text.split(|letter: char| !letter.is_ascii_digit()).filter_map(|field| field.parse().ok())
}

/// Returns the host's totals. A counter that this kernel lacks is absent.
fn read_kernel_counters() -> impl Iterator<Item = (String, u64)> {
    let read_field = |path: &str, prefix: &str, index: usize| {
        let text = read_to_string(path).ok()?;
        let mut lines = text.lines().filter(|line| line.starts_with(prefix));
        lines.find_map(|line| parse_numbers(line).nth(index))
    };
    let [idle, disk, steal] = [3, 4, 7].map(|index| read_field("/proc/stat", "cpu ", index));
    let pressure = read_to_string("/proc/pressure/io").ok();
    let disk_stall_us = pressure.and_then(|text| parse_numbers(text.lines().next()?).last());
    let fields = [
        ("idle_ns", idle.zip(disk).map(|(idle, disk)| (idle + disk) * USER_TICK_NS)),
        ("steal_ns", steal.map(|steal| steal * USER_TICK_NS)),
        ("disk_wait_ns", disk_stall_us.map(|time_us| time_us * NS_PER_US)),
        ("received_packets", read_field("/proc/net/snmp", "Ip:", 2)),
        ("sent_packets", read_field("/proc/net/snmp", "Ip:", 9)),
        ("tcp_retransmissions", read_field("/proc/net/snmp", "Tcp:", 11)),
        ("udp_receive_errors", read_field("/proc/net/snmp", "Udp:", 2)),
    ];
    fields.into_iter().filter_map(|(name, value)| Some((format!("host.{name}"), value?)))
}

/// Returns every number in the status of the relays that answer, summed over relays and links, and the
/// round trip of each link in service.
async fn read_relay_counters(relays: &[ManagementClient]) -> Counters {
    let mut counters = Counters::new();
    for relay in relays {
        let Ok(status) = relay.get_status().await else { continue };
        let links = status.links.iter().filter(|link| !link.state.is_in_service());
        *counters.entry("relay.links_out_of_service".to_owned()).or_default() +=
            links.count() as u64;
        for link in status.links.iter().filter(|link| link.state.is_in_service()) {
            let name = format!("round_trip_ns.{}>{}", status.name, link.neighbor);
            counters.insert(name, link.statistics.round_trip_ns);
        }
        add_numbers("relay", &serde_json::json!(status), &mut counters);
    }
    counters
}

/// Adds each unsigned integer in `value` to the counter whose name is `path` and the integer's keys.
fn add_numbers(path: &str, value: &Value, counters: &mut Counters) {
    match value {
        Value::Object(fields) => {
            for (key, field) in fields {
                add_numbers(&format!("{path}.{key}"), field, counters);
            }
        }
        Value::Array(items) => {
            for item in items.iter().filter(|item| item.is_object()) {
                add_numbers(path, item, counters);
            }
        }
        _ => {
            if let Some(number) = value.as_u64() {
                let total = counters.entry(path.to_owned()).or_default();
                *total = total.wrapping_add(number);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_a_status_are_summed_over_its_links() {
        let status = serde_json::json!({
            "name": "a", "ids": [7], "edge": { "count": 1 }, "links": [{ "late": 2 }, { "late": 3 }]
        });
        let mut counters = Counters::new();
        add_numbers("relay", &status, &mut counters);
        let expected = [("relay.edge.count".to_owned(), 1), ("relay.links.late".to_owned(), 5)];
        assert_eq!(counters, Counters::from(expected));
    }

    #[test]
    fn total_of_the_threads_grows_with_their_cpu_time() {
        let mut threads = ThreadTimes::default();
        let mut sum_run_times = || -> u64 {
            let totals = threads.read_totals().into_iter();
            totals.filter(|(name, _)| name.starts_with("run_ns.")).map(|(_, total)| total).sum()
        };
        let initial_ns = sum_run_times();
        let read_cpu_time = || {
            Duration::from(nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("a CPU clock"))
        };
        let end_time = read_cpu_time() + Duration::from_millis(20);
        while read_cpu_time() < end_time {}
        assert!(sum_run_times() >= initial_ns + 10 * NS_PER_MS);
    }

    #[test]
    fn kernel_counters_include_idle_time_and_packets() {
        let counters = Counters::from_iter(read_kernel_counters());
        for name in ["host.idle_ns", "host.steal_ns", "host.sent_packets"] {
            assert!(counters.contains_key(name), "{counters:?}");
        }
    }
}
