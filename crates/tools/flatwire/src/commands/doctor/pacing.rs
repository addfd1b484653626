//! Runs the production pacer toward loopback sockets and audits what arrives.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use flatwire_audit::capture::{self, Capture, CaptureReport, Cell, Window, audit_capture};
use flatwire_model::{Link, NS_PER_MS, Network, PortIndex, RelayId, Schedule, SiteId};
use flatwire_pacer::{PacerOptions, PacerStatus, PortAddress, RelayClock, start_pacer};
use flatwire_proto::Forwarder;
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

const LINK_COUNT: usize = 4;
const LINK_CAPACITY_BPS: u64 = 10_000_000_000;

/// Creates a network in which relay 0 has `link_count` links with `schedule`.
pub(super) fn create_star_network(
    link_count: usize,
    schedule: Schedule,
) -> anyhow::Result<Network> {
    let mut network = Network::default();
    let hub = network.add_relay("hub", SiteId(0))?;
    for index in 0..link_count {
        let neighbor = network.add_relay(&index.to_string(), SiteId(0))?;
        network.add_link(Link {
            schedules: [schedule; 2],
            ..Link::new([hub, neighbor], NS_PER_MS, LINK_CAPACITY_BPS)
        })?;
    }
    Ok(network)
}

/// Reads the clock of the sockets' receive timestamps.
fn read_wall_time_ns() -> anyhow::Result<u64> {
    Ok(UNIX_EPOCH.elapsed()?.as_nanos() as u64)
}

/// Appends the cells that are queued in `socket` to `capture`.
fn receive_cells(socket: &CellSocket, batch: &mut ReceiveBatch, capture: &mut Capture) {
    let mut is_batch_full = true;
    while is_batch_full {
        let datagrams = socket.receive_datagrams(batch);
        is_batch_full = datagrams.len() == ReceiveBatch::CAPACITY;
        for datagram in datagrams {
            capture.cells.extend(datagram.iter_cells().filter_map(|cell| {
                Some(Cell {
                    time_ns: datagram.wall_time_ns?,
                    cell_index: u64::from_be_bytes(*cell.first_chunk()?),
                    size_bytes: cell.len() as u16,
                    ..Cell::default()
                })
            }));
        }
    }
}

/// Emits at least `cells_per_second` with default settings, and returns the `speed_percent` that
/// an event loop would have, and a report for each link.
pub(crate) fn measure_pacing(
    cells_per_second: u32,
    duration: Duration,
) -> anyhow::Result<(PacerStatus, u64, Vec<CaptureReport>)> {
    let cells_per_slot = cells_per_second.div_ceil(1_000 * LINK_COUNT as u32).try_into()?;
    let schedule = Schedule { period_us: 1_000, cells_per_slot, ..Schedule::default() };
    let (mut sinks, mut addresses) = (Vec::new(), Vec::new());
    for index in 0..LINK_COUNT as u8 {
        let local = SocketAddr::from((Ipv4Addr::new(127, 0, 0, 1 + index), 0));
        let socket = CellSocket::bind(local, local)?;
        addresses.push(PortAddress {
            port: PortIndex(index),
            local,
            peer: socket.local_address()?,
            dscp: 0,
        });
        sinks.push((socket, Capture::default()));
    }
    let (clock, network) =
        (RelayClock::new(), Arc::new(create_star_network(LINK_COUNT, schedule)?));
    let forwarder = Forwarder::new(clock.now_ns(), &network, RelayId(0));
    let pacer = start_pacer(forwarder, clock, &addresses, PacerOptions::default())?;
    pacer.status().cpu.map(flatwire_sys::thread::avoid_cpu).transpose()?;

    let mut batch = ReceiveBatch::default();
    let mut window = Window { start_ns: 0, end_ns: 0, is_storm: false };
    // The first phase covers the start of the thread, and is discarded.
    for phase_duration in [Duration::from_millis(200), duration] {
        sinks.iter_mut().for_each(|(_, capture)| capture.cells.clear());
        let start = Instant::now();
        window.start_ns = read_wall_time_ns()?;
        let mut is_last_round = false;
        while !is_last_round {
            std::thread::sleep(Duration::from_millis(2));
            is_last_round = start.elapsed() >= phase_duration;
            // A stall at the end leaves no late cell, so only the window shows it.
            window.end_ns = read_wall_time_ns()?;
            sinks
                .iter_mut()
                .for_each(|(socket, capture)| receive_cells(socket, &mut batch, capture));
        }
    }
    let schedule = capture::Schedule {
        cell_bytes: schedule.cell_bytes.into(),
        period_ns: schedule.period_ns(),
        cells_per_slot: cells_per_slot.into(),
        serialization_ns: 0,
        sender_address: None,
        inventory_address: None,
    };
    let peak_percent =
        flatwire_relay::measure_core_speed()? * flatwire_relay::compute_core_share(&pacer);
    Ok((
        pacer.status(),
        peak_percent.min(flatwire_relay::measure_sustained_speed()?) as u64,
        sinks.iter().map(|(_, capture)| audit_capture(capture, &schedule, &[window])).collect(),
    ))
}
