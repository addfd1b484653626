//! Records what a forwarder with no work of its own sees on a ladder of hosts.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use flatwire_host_trace::{
    CLIENT_HOST, HostRecording, InboundCells, RELAY_HOST_COUNT, SLOT_PERIOD_US, list_neighbors,
};
use flatwire_model::{NS_PER_S, NS_PER_US};
use flatwire_sys::clock::{read_wall_time_ns, sleep_for};
use flatwire_sys::thread;
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

use super::hosts::{Host, HostRole, list_host_indices, read_hosts};
use crate::cores::{ThreadRole, configure_thread};

const CELL_BYTES: usize = 1_400;
const SLOT_PERIOD_NS: u64 = SLOT_PERIOD_US as u64 * NS_PER_US;

/// The options of `lab floor record`.
#[derive(Debug, clap::Args)]
pub struct FloorArguments {
    /// A host list with 27 hosts for relays, in the order of sites and planes, and at most one load host
    #[arg(long, value_name = "FILE")]
    pub hosts: PathBuf,
    /// This host's address in the host list
    #[arg(long, value_name = "ADDRESS")]
    pub host: String,
    /// The time of the first slot as Unix time, equal on all hosts
    #[arg(long, value_name = "SECONDS")]
    pub start_time: u32,
    /// The length of the recording
    #[arg(long, value_name = "SECONDS", default_value_t = 45, value_parser = clap::value_parser!(u32).range(2..=900))]
    pub duration_s: u32,
    /// The first of 28 UDP ports that each host may use
    #[arg(long, value_name = "PORT", default_value_t = 9_000, value_parser = clap::value_parser!(u16).range(1..65_500))]
    pub first_port: u16,
    /// Receives this host's files
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
}

/// Returns the hosts in the order of their indices in a recording.
fn read_ladder_hosts(arguments: &FloorArguments) -> anyhow::Result<Vec<Host>> {
    let hosts = read_hosts(&arguments.hosts)?;
    let [relay_hosts, load_hosts] =
        [HostRole::Relays, HostRole::Load].map(|role| list_host_indices(&hosts, role));
    ensure!(
        relay_hosts.len() == RELAY_HOST_COUNT && load_hosts.len() <= 1,
        "{}: expected {RELAY_HOST_COUNT} hosts for relays and at most one load host, found {} and {}",
        arguments.hosts.display(),
        relay_hosts.len(),
        load_hosts.len()
    );
    Ok(relay_hosts.into_iter().chain(load_hosts).map(|index| hosts[index].clone()).collect())
}

/// Sends a cell to each neighbor every millisecond, and writes when this host woke and what arrived.
pub fn record_floor(arguments: &FloorArguments) -> anyhow::Result<()> {
    let FloorArguments { host: address, start_time, output_directory, .. } = arguments;
    let hosts = read_ladder_hosts(arguments)?;
    let host = hosts.iter().position(|host| host.address.eq_ignore_ascii_case(address));
    let host = host.with_context(|| format!("--host {address} is not in the host list"))?;
    let start_ns = u64::from(*start_time) * NS_PER_S;
    ensure!(read_wall_time_ns() < start_ns, "--start-time {start_time} has passed");
    std::fs::create_dir_all(output_directory)
        .with_context(|| output_directory.display().to_string())?;
    let get_address = |owner: usize, peer: usize| {
        anyhow::Ok(SocketAddr::from((
            hosts[owner].resolve_address()?,
            arguments.first_port + peer as u16,
        )))
    };
    let slot_count = (u64::from(arguments.duration_s) * NS_PER_S / SLOT_PERIOD_NS) as usize;
    let mut recording = HostRecording { lateness_us: vec![-1; slot_count], inbound: Vec::new() };
    let mut sockets = Vec::new();
    for sender in list_neighbors(host, hosts.len() > CLIENT_HOST) {
        let local = get_address(host, sender)?;
        let socket = CellSocket::bind(local, get_address(sender, host)?);
        sockets.push(socket.with_context(|| format!("cannot bind {local}"))?);
        let [read_slots, arrivals_us] = [(); 2].map(|()| vec![-1; slot_count]);
        recording.inbound.push(InboundCells { sender, read_slots, arrivals_us });
    }
    configure_thread(ThreadRole::TripDevices, &thread::get_affinity()?);
    exchange_cells(start_ns, &mut sockets, &mut recording);
    thread::set_normal_priority()?;
    Ok(recording.write(output_directory, host)?)
}

fn exchange_cells(start_ns: u64, sockets: &mut [CellSocket], recording: &mut HostRecording) {
    let get_slot_time_ns = |slot: usize| start_ns + slot as u64 * SLOT_PERIOD_NS;
    let compute_lateness_us = |slot: usize, time_ns: u64| {
        (time_ns.wrapping_sub(get_slot_time_ns(slot)) as i64 / NS_PER_US as i64) as i32
    };
    let (mut batch, mut cell) = (ReceiveBatch::default(), [0; CELL_BYTES]);
    for (slot, lateness_us) in recording.lateness_us.iter_mut().enumerate() {
        while let Some(idle_ns @ 1..) = get_slot_time_ns(slot).checked_sub(read_wall_time_ns()) {
            sleep_for(idle_ns);
        }
        *lateness_us = compute_lateness_us(slot, read_wall_time_ns());
        for (socket, cells) in sockets.iter().zip(&mut recording.inbound) {
            let mut is_drained = false;
            while !is_drained {
                let datagrams = socket.receive_datagrams(&mut batch);
                is_drained = datagrams.len() < ReceiveBatch::CAPACITY;
                for datagram in datagrams {
                    let arrival_ns = datagram.wall_time_ns.unwrap_or_else(read_wall_time_ns);
                    for &bytes in datagram.iter_cells().filter_map(<[u8]>::first_chunk) {
                        let sent_slot = u32::from_le_bytes(bytes) as usize;
                        if cells.read_slots.get(sent_slot) == Some(&-1) {
                            cells.read_slots[sent_slot] = slot as i32;
                            cells.arrivals_us[sent_slot] =
                                compute_lateness_us(sent_slot, arrival_ns);
                        }
                    }
                }
            }
        }
        cell[..4].copy_from_slice(&(slot as u32).to_le_bytes());
        // The neighbor records a cell that could not be sent as lost.
        sockets.iter_mut().for_each(|socket| _ = socket.send_cells(&cell, CELL_BYTES));
    }
}
