//! Measures the late slots and the CPU time of a quiet pacer, on each host of a ring.
//!
//! Run `late_slots INDEX LINK_COUNT START_UNIX_S DURATION_S HOST...` as root on every host, with its
//! `INDEX` in the list. Each has an even `LINK_COUNT` of links with 1,400 bytes a millisecond, and a
//! thread that imitates the event loop.

use std::error::Error;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use flatwire_model::{Link, NS_PER_MS, NS_PER_US, Network, PortIndex, Schedule, SiteId};
use flatwire_pacer::{PacerHandle, PacerOptions, PortAddress, RelayClock, start_pacer};
use flatwire_proto::{Forwarder, ForwarderCommand, ForwarderEvent};
use flatwire_sys::clock::sleep_for;
use flatwire_sys::thread::{avoid_cpu, set_realtime_priority};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const FIRST_UDP_PORT: u16 = 9_100;
/// The event loop's tick follows each slot by this time, and runs for `TICK_WORK_NS`.
const TICK_OFFSET_NS: u64 = 500 * NS_PER_US;
const TICK_WORK_NS: u64 = 200 * NS_PER_US;

/// Links `2n` and `2n + 1` lead to the hosts `n + 1` after and before this one in `hosts`.
fn list_addresses(host_index: usize, link_count: u8, hosts: &[String]) -> Result<Vec<PortAddress>> {
    let create_address = |link_index: u8| {
        let distance =
            isize::from(link_index / 2 + 1) * if link_index.is_multiple_of(2) { 1 } else { -1 };
        let peer_index = (host_index as isize + distance).rem_euclid(hosts.len() as isize) as usize;
        let [local_port, peer_port] =
            [link_index, link_index ^ 1].map(|index| FIRST_UDP_PORT + u16::from(index));
        let peer = (&*hosts[peer_index], peer_port).to_socket_addrs()?.find(SocketAddr::is_ipv4);
        let (local, peer) =
            (([0; 4], local_port).into(), peer.ok_or("a host has no IPv4 address")?);
        Ok(PortAddress { port: PortIndex(link_index), local, peer, dscp: 0 })
    };
    (0..link_count).map(create_address).collect()
}

/// Returns the slots, the late or skipped slots and the pacer threads' CPU nanoseconds so far.
fn read_counters(pacer: &mut PacerHandle, link_count: usize) -> Result<[u64; 3]> {
    pacer.send_command(ForwarderCommand::ReportStatistics).map_err(|_| "the ring is full")?;
    let ([mut slot_count, mut late_count, mut cpu_ns], mut report_count) = ([0; 3], 0);
    while report_count < link_count {
        if let Some(ForwarderEvent::Statistics { statistics, .. }) = pacer.poll_event() {
            report_count += 1;
            slot_count += statistics.sent_cells + statistics.skipped_slots;
            late_count += statistics.late_slots + statistics.skipped_slots;
        }
    }
    for thread in std::fs::read_dir("/proc/self/task")? {
        let path = thread?.path();
        if std::fs::read_to_string(path.join("comm"))?.starts_with("pacer") {
            let text = std::fs::read_to_string(path.join("schedstat"))?;
            cpu_ns += text.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
    }
    Ok([slot_count, late_count, cpu_ns])
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, host_index, link_count, start_s, duration_s, hosts @ ..] = &arguments[..] else {
        return Err("usage: late_slots INDEX LINK_COUNT START_UNIX_S DURATION_S HOST...".into());
    };
    let (host_index, start) =
        (host_index.parse()?, UNIX_EPOCH + Duration::from_secs(start_s.parse()?));
    let (addresses, mut network) =
        (list_addresses(host_index, link_count.parse()?, hosts)?, Network::default());
    // A relay's identifier determines its phase.
    let add_relay = |index| network.add_relay(&format!("r{index}"), SiteId(0));
    let relays = (0..=host_index + addresses.len()).map(add_relay);
    let relays = relays.collect::<std::result::Result<Vec<_>, _>>()?;
    let schedules = [Schedule { cell_bytes: 1_400, ..Schedule::default() }; 2];
    for &neighbor in &relays[host_index + 1..] {
        let link = Link::new([relays[host_index], neighbor], NS_PER_MS, 1_000_000_000);
        network.add_link(Link { schedules, ..link })?;
    }
    sleep(start.duration_since(SystemTime::now()).unwrap_or_default());
    let clock = RelayClock::new();
    let forwarder = Forwarder::new(clock.now_ns(), &network, relays[host_index]);
    let phase_ns = forwarder.poll_slot().ok_or("no link")?.slot_time_ns + TICK_OFFSET_NS;
    let mut pacer = start_pacer(forwarder, clock.clone(), &addresses, PacerOptions::default())?;
    avoid_cpu(pacer.status().cpu.ok_or("the pacer has no core")?)?;
    set_realtime_priority(10)?;
    sleep(Duration::from_millis(100));

    let (initial, start_ns) = (read_counters(&mut pacer, addresses.len())?, clock.now_ns());
    let end = start + Duration::from_secs_f64(duration_s.parse()?);
    while SystemTime::now() < end {
        sleep_for(NS_PER_MS - (clock.now_ns() - phase_ns) % NS_PER_MS);
        let end_ns = clock.now_ns() + TICK_WORK_NS;
        while clock.now_ns() < end_ns {
            pacer.poll_event();
        }
    }
    let counters = read_counters(&mut pacer, addresses.len())?;
    let [slot_count, late_count, cpu_ns] =
        std::array::from_fn(|index| counters[index] - initial[index]);
    let core_count = cpu_ns as f64 / (clock.now_ns() - start_ns) as f64;
    println!("{late_count} of {slot_count} slots late, {core_count:.3} cores");
    Ok(())
}
