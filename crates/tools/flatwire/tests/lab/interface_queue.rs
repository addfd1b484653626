//! A line that is slower than its schedule for a while must not keep a queue in the kernel.

use std::net::UdpSocket;
use std::process::Command;
use std::time::Duration;

use flatwire_lab::Namespace;
use flatwire_model::{Link, NS_PER_MS, Network, PortIndex, Schedule, SiteId};
use flatwire_pacer::{PacerOptions, PortAddress, RelayClock, start_pacer};
use flatwire_proto::Forwarder;

/// Returns the packets in the queue of `lo`.
fn count_queued_packets() -> anyhow::Result<u64> {
    let output = Command::new("tc").args(["-s", "-j", "qdisc", "show", "dev", "lo"]).output()?;
    Ok(serde_json::from_slice::<serde_json::Value>(&output.stdout)?[0]["qlen"].as_u64().unwrap())
}

#[test]
#[ignore = "needs root; .ci/suites/lab.sh runs it"]
fn link_that_is_95_percent_full_keeps_no_queue_after_its_shaper_has_lost_time() -> anyhow::Result<()>
{
    for (cell_bytes, cells_per_slot) in [(1_400, 1), (8_972, 1), (512, 3)] {
        let schedule = Schedule { cell_bytes, period_us: 1_000, cells_per_slot };
        let capacity_bps = schedule.wire_bps() * 100 / 95;
        let mut network = Network::default();
        let relays = ["a", "b"].map(|name| network.add_relay(name, SiteId(0)).unwrap());
        let link = Link::new(relays, NS_PER_MS, capacity_bps);
        network.add_link(Link { schedules: [schedule; 2], ..link })?;
        let namespace = Namespace::create()?;
        let set_rate = |rate_bps: u64| {
            let (burst_bytes, limit_bytes) = (cell_bytes * 5 / 4, 100 * schedule.slot_bytes());
            let shaper = format!("tbf rate {rate_bps}bit burst {burst_bytes} limit {limit_bytes}");
            namespace.run_batch("tc", &format!("qdisc replace dev lo root {shaper}"))
        };
        namespace.run_batch("ip", "link set lo up")?;
        set_rate(capacity_bps)?;
        namespace.run_inside(|| {
            let sink = UdpSocket::bind("127.0.0.1:0")?;
            let (local, peer) = ("127.0.0.1:0".parse()?, sink.local_addr()?);
            let address = PortAddress { port: PortIndex(0), local, peer, dscp: 0 };
            let forwarder = Forwarder::new(RelayClock::new().now_ns(), &network, relays[0]);
            let _pacer =
                start_pacer(forwarder, RelayClock::new(), &[address], PacerOptions::default())?;
            for rate_bps in [capacity_bps, capacity_bps / 2, capacity_bps] {
                set_rate(rate_bps)?;
                std::thread::sleep(Duration::from_millis(300));
                let slot_count = count_queued_packets()? / u64::from(cells_per_slot);
                assert!(slot_count <= 10, "slot_count = {slot_count} at rate_bps = {rate_bps}");
                // New cells still arrive.
                sink.set_nonblocking(true)?;
                while sink.recv(&mut [0]).is_ok() {}
                sink.set_nonblocking(false)?;
                sink.set_read_timeout(Some(Duration::from_secs(30)))?;
                sink.recv(&mut [0])?;
            }
            Ok(())
        })?;
    }
    Ok(())
}
