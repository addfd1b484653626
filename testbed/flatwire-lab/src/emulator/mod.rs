//! The link emulator: a UDP proxy that adds latency, loss and a rate limit.
//!
//! Each direction has a primary thread, and a backup thread that serves it once it is overdue. A
//! stalled thread therefore delays only the one direction whose lock it holds.

mod direction;
mod queue;

use std::collections::BTreeMap;
use std::net::{SocketAddrV4, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Context;
use direction::Direction;
pub use direction::EmulatorStatistics;
use flatwire_host_trace::NetworkTraces;
use flatwire_model::timing::LinkLatency;
use flatwire_model::{DirectedLinkId, LinkId, Network};
use flatwire_scenario::Scenario;
use nix::sys::socket::{setsockopt, sockopt};
pub(crate) use queue::Conditions;
use queue::{DelayQueue, TICK_NS};

use crate::capture::DatagramTap;
use crate::clock::{get_time_until, read_clock_ns};
use crate::cores::{CorePlan, ThreadRole, configure_thread};
use crate::receive::{RECEIVE_BUFFER_BYTES, configure_receiver};
use crate::threads::{StopFlag, ThreadGroup, lock_mutex};
use crate::wiring::Wiring;

/// How long a direction is overdue before a thread other than its primary serves it.
const TAKEOVER_DELAY_NS: u64 = 2 * TICK_NS;
/// The slots a second, and the cells a second, that load one thread by about a third.
const SLOT_RATE_PER_THREAD: f64 = 20_000.0;
const CELL_RATE_PER_THREAD: f64 = 1_000_000.0;

struct SharedDirection {
    due_ns: AtomicU64,
    state: Mutex<Direction>,
}

impl SharedDirection {
    fn lock_state(&self) -> MutexGuard<'_, Direction> {
        lock_mutex(&self.state)
    }
}

pub(crate) struct Emulator {
    directions: Arc<[SharedDirection]>,
    indices: BTreeMap<DirectedLinkId, usize>,
    _threads: ThreadGroup<()>,
}

impl Emulator {
    /// Starts the emulation of the links that `wiring` assigns to this host.
    pub(crate) fn start(
        scenario: &Scenario,
        wiring: &Wiring,
        core_plan: &CorePlan,
        traces: Option<&NetworkTraces>,
    ) -> anyhow::Result<Self> {
        let directions =
            wiring.run_in_emulator_namespace(|| create_directions(scenario, wiring, traces))?;
        let indices: BTreeMap<_, _> = directions.keys().copied().zip(0..).collect();
        let directions: Arc<[_]> = directions
            .into_values()
            .map(|state| SharedDirection { due_ns: 0.into(), state: state.into() })
            .collect();
        let thread_count =
            choose_thread_count(&scenario.network, wiring, core_plan.all_cores.len());
        let role = if core_plan.allows_realtime || !core_plan.emulator_cores.is_empty() {
            ThreadRole::Emulator
        } else {
            ThreadRole::Ordinary
        };
        let mut threads = ThreadGroup::new();
        for thread_index in 0..thread_count {
            let cores = core_plan
                .emulator_cores
                .get(thread_index..=thread_index)
                .unwrap_or(&core_plan.shared_cores)
                .to_vec();
            let directions = directions.clone();
            threads.spawn_thread("emulator", move |stop_flag| {
                configure_thread(role, &cores);
                serve_directions(&directions, thread_index, thread_count, &stop_flag);
            })?;
        }
        Ok(Self { directions, indices, _threads: threads })
    }

    /// Changes the conditions of `direction`, if this host emulates it.
    pub(crate) fn update_conditions(
        &self,
        direction: DirectedLinkId,
        update: impl FnOnce(&mut Conditions),
    ) {
        if let Some(&index) = self.indices.get(&direction) {
            update(&mut self.directions[index].lock_state().queue.conditions);
        }
    }

    /// Copies every datagram that enters `direction` to `tap`.
    pub(crate) fn attach_tap(
        &self,
        direction: DirectedLinkId,
        tap: DatagramTap,
    ) -> anyhow::Result<()> {
        let index = self.indices.get(&direction).context("the captured link is not emulated")?;
        self.directions[*index].lock_state().tap = Some(tap);
        Ok(())
    }

    /// Returns the counters since the previous call.
    pub(crate) fn take_statistics(&self) -> EmulatorStatistics {
        self.directions.iter().map(|direction| direction.lock_state().take_statistics()).sum()
    }
}

/// Returns the number of threads that this host's emulated links need.
pub(crate) fn choose_thread_count(network: &Network, wiring: &Wiring, core_count: usize) -> usize {
    let links = network
        .links
        .iter()
        .zip(&wiring.links)
        .filter(|(_, ends)| ends.get_local_emulator_addresses().is_some());
    let loads = Vec::from_iter(links.flat_map(|(link, _)| link.schedules).map(|schedule| {
        1e6 / f64::from(schedule.period_us) / SLOT_RATE_PER_THREAD
            + schedule.cells_per_second() / CELL_RATE_PER_THREAD
    }));
    (loads.iter().sum::<f64>().ceil() as usize)
        .min(core_count / 4)
        .max(2)
        .min(core_count)
        .min(loads.len())
}

/// A connected socket caches its route, which saves two table look-ups for each packet.
fn connect_socket(
    address: SocketAddrV4,
    relay_address: SocketAddrV4,
) -> anyhow::Result<Arc<UdpSocket>> {
    let socket = UdpSocket::bind(address)
        .with_context(|| format!("cannot bind the link emulator to {address}"))?;
    socket
        .connect(relay_address)
        .with_context(|| format!("cannot connect the link emulator to {relay_address}"))?;
    configure_receiver(&socket)?;
    setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
    Ok(Arc::new(socket))
}

fn create_directions(
    scenario: &Scenario,
    wiring: &Wiring,
    traces: Option<&NetworkTraces>,
) -> anyhow::Result<BTreeMap<DirectedLinkId, Direction>> {
    let mut directions = BTreeMap::new();
    for (link_index, (link, ends)) in scenario.network.links.iter().zip(&wiring.links).enumerate() {
        let Some(addresses) = ends.get_local_emulator_addresses() else {
            continue;
        };
        let sockets = [
            connect_socket(addresses[0], ends.relay_addresses[0])?,
            connect_socket(addresses[1], ends.relay_addresses[1])?,
        ];
        let conditions = Conditions {
            latency_ns: link.latency_ns.saturating_sub(ends.network_latency_ns),
            capacity_bps: link.capacity_bps,
            loss_rate: scenario.loss_rates.get(link_index).copied().unwrap_or(0.0),
            is_cut: false,
        };
        for id in LinkId::from_index(link_index).to_directions() {
            let receiver_side = id.to_reverse().to_side();
            let mut direction = Direction {
                input: sockets[id.to_side()].clone(),
                output: sockets[receiver_side].clone(),
                queue: DelayQueue::new(conditions, rand::random()),
                tap: None,
                statistics: EmulatorStatistics::default(),
                overflow_count: 0,
                received_ns: 0,
            };
            if let Some(traces) = traces {
                direction.queue.replay_delays(
                    traces.link_delays[id.to_index()].clone(),
                    LinkLatency::new(link).jitter_ns(),
                );
            }
            directions.insert(id, direction);
        }
    }
    Ok(directions)
}

fn serve_directions(
    directions: &[SharedDirection],
    thread_index: usize,
    thread_count: usize,
    stop_flag: &StopFlag,
) {
    let mut buffer = vec![0; RECEIVE_BUFFER_BYTES];
    let assignments =
        Vec::from_iter(directions.iter().enumerate().filter_map(|(index, direction)| {
            let delay_ns = *[0, TAKEOVER_DELAY_NS].get((index + thread_index) % thread_count)?;
            Some((direction, delay_ns))
        }));
    while !stop_flag.is_set() {
        let now_ns = read_clock_ns();
        let mut wake_ns = u64::MAX;
        for (direction, delay_ns) in &assignments {
            let mut due_ns = direction.due_ns.load(Ordering::Relaxed);
            if due_ns + delay_ns <= now_ns
                && let Ok(mut state) = direction.state.try_lock()
            {
                due_ns = state.forward_packets(&mut buffer);
                direction.due_ns.store(due_ns, Ordering::Relaxed);
            }
            // Takeovers, and retries of a direction that another thread holds, wait for a tick.
            wake_ns = wake_ns.min(if *delay_ns == 0 && due_ns > now_ns {
                due_ns
            } else {
                (due_ns + delay_ns).max(now_ns + 1).next_multiple_of(TICK_NS)
            });
        }
        std::thread::sleep(get_time_until(wake_ns));
    }
}
