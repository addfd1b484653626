//! An observer at the far ends of links. Each host captures the cells that it receives and reduces
//! them to small files, which `lab merge` joins.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};

use anyhow::Context;
use flatwire_audit::capture::CaptureReport;
use flatwire_leak::{Evidence, LeakVerdict, run_pooled_test};
use flatwire_model::{DirectedLinkId, Network, RelayId};
use flatwire_report::captures::{list_captures, read_schedules, read_windows};
use flatwire_report::evidence::{read_evidence, reduce_received_captures, write_evidence};
use flatwire_report::{Check, FAR_END_LEAK_CHECK};
use flatwire_scenario::output::{write_json, write_schedule, write_windows};
use flatwire_scenario::{FaultAction, Scenario};
use nix::libc;
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use super::bundle::read_json;
use crate::capture::{CaptureSource, Captures};
use crate::receive::configure_receiver;
use crate::run::recording::create_windows;
use crate::wiring::Wiring;

const EVIDENCE_FILE_NAME: &str = "evidence";
const REPORTS_FILE_NAME: &str = "received.json";
/// Holds the IP and UDP headers, and the cell's index.
const SNAPSHOT_BYTES: u16 = 64;
/// A failed check names this many links.
const MAX_EXAMPLE_COUNT: usize = 5;

/// Returns the first `count` of `directions` between hosts whose cells no fault of `scenario` stops.
/// Links between sites come first, since those are the leased ones.
pub(super) fn select_observed_directions(
    scenario: &Scenario,
    relay_hosts: &[usize],
    mut directions: Vec<DirectedLinkId>,
    count: usize,
) -> Vec<DirectedLinkId> {
    let network = &scenario.network;
    let get_relays = |direction| [network.get_sender(direction), network.get_receiver(direction)];
    let get_site = |relay: RelayId| network.get_relay(relay).site;
    directions.retain(|&direction| {
        let [sender, receiver] = get_relays(direction);
        let is_interrupted = scenario.faults.iter().any(|fault| match &fault.action {
            FaultAction::CrashRelay(relay) | FaultAction::PauseRelayMs(relay, _) => {
                *relay == sender
            }
            FaultAction::CrashSite(site) => *site == get_site(sender),
            FaultAction::CutGroup(group) => {
                network.get_link(direction).shared_risk_groups.contains(group)
            }
            FaultAction::SetLossRate(target, _) => *target == direction,
            _ => false,
        });
        !is_interrupted && relay_hosts[sender.to_index()] != relay_hosts[receiver.to_index()]
    });
    directions.sort_by_key(|&direction| {
        let [sender_site, receiver_site] = get_relays(direction).map(get_site);
        sender_site == receiver_site
    });
    directions.truncate(count);
    directions
}

/// The captures of the observed directions that end on this host.
pub(super) struct Observer {
    directory: PathBuf,
    captures: Captures,
}

impl Observer {
    /// Captures into `directory`. Returns `None` if none of `directions` ends on this host.
    pub(super) fn start(
        network: &Network,
        wiring: &Wiring,
        directions: &[DirectedLinkId],
        directory: PathBuf,
    ) -> anyhow::Result<Option<Self>> {
        let (mut sources, mut network) = (Vec::new(), network.clone());
        for &direction in directions {
            if wiring.local_relays.contains(&network.get_receiver(direction)) {
                let (ends, side) = (wiring.get_ends(direction), direction.to_side());
                // The cells are captured where they enter the host, before any emulator on it.
                let [source, destination] = if ends.is_emulator_local {
                    ends.get_packet_addresses(side)
                } else {
                    let [destination, source] = ends.get_packet_addresses(1 - side);
                    [source, destination]
                };
                let socket = open_udp_capture_socket(destination)
                    .context("cannot open a packet socket: --observe needs root on the hosts")?;
                sources.push((direction, CaptureSource::IpHeaders(socket)));
                // The audit expects the cells from this address, which may be an emulator's.
                let mut addresses = [destination.into(); 2];
                addresses[side] = source.into();
                network.links[direction.to_link().to_index()].addresses = Some(addresses);
            }
        }
        if sources.is_empty() {
            return Ok(None);
        }
        let (capture_directory, cores) =
            (directory.join("captures"), flatwire_sys::thread::get_affinity()?);
        std::fs::create_dir_all(&capture_directory)?;
        let captures =
            Captures::start(&network, &capture_directory, sources, SNAPSHOT_BYTES, &cores)?;
        Ok(Some(Self { directory, captures }))
    }

    /// Ends the captures. The senders must still be running.
    pub(super) fn stop_captures(self) -> anyhow::Result<PathBuf> {
        self.captures.finish()?;
        Ok(self.directory)
    }
}

/// Reduces the captures of an [`Observer`] in `directory` to files in `output_directory`.
/// `start_ns` is the scenario's time 0 on this host's clock.
pub(super) fn reduce_captures(
    scenario: &Scenario,
    start_ns: u64,
    directory: &Path,
    output_directory: &Path,
) -> anyhow::Result<()> {
    write_schedule(directory, &scenario.network)?;
    write_windows(directory, &create_windows(&scenario.manifest, start_ns))?;
    let (reports, evidence) = reduce_received_captures(
        &list_captures(&directory.join("captures"))?,
        &read_schedules(&directory.join("schedule.csv"))?,
        &read_windows(&directory.join("windows.csv"))?,
        scenario.manifest.leak_blocks.len(),
    )?;
    write_json(&output_directory.join(REPORTS_FILE_NAME), &reports)?;
    Ok(write_evidence(&output_directory.join(EVIDENCE_FILE_NAME), &evidence)?)
}

/// Joins the files of [`reduce_captures`] in `host_directories`, writes `observer.json`, and returns
/// the observer's checks.
pub(super) fn merge_observations<'a>(
    scenario: &Scenario,
    expected_count: usize,
    host_directories: impl Iterator<Item = &'a Path>,
    output_directory: &Path,
) -> anyhow::Result<Vec<Check>> {
    let mut reports = BTreeMap::<String, CaptureReport>::new();
    let mut pooled: Option<Evidence> = None;
    for directory in host_directories.filter(|path| path.join(EVIDENCE_FILE_NAME).exists()) {
        reports.append(&mut read_json(&directory.join(REPORTS_FILE_NAME))?);
        let evidence = read_evidence(&directory.join(EVIDENCE_FILE_NAME))?;
        match &mut pooled {
            Some(pooled) => pooled.merge(evidence).map_err(anyhow::Error::msg)?,
            None => pooled = Some(evidence),
        }
    }
    let mut checks = vec![check_sizes_and_rates(&reports, expected_count)];
    let has_blocks = !scenario.manifest.leak_blocks.is_empty();
    let leak_test = has_blocks.then(|| run_pooled_test(&pooled.unwrap_or_default()));
    checks.extend(leak_test.iter().map(|test| Check {
        name: FAR_END_LEAK_CHECK.to_owned(),
        has_passed: test.verdict == LeakVerdict::NoLeakFound,
        detail: Vec::from_iter(test.to_string().lines().rev()).join("; "),
    }));
    let document = serde_json::json!({ "leak_test": leak_test, "captures": reports });
    write_json(&output_directory.join("observer.json"), &document)?;
    Ok(checks)
}

/// A far end also shows the network's delays, so send times are no part of this check.
fn check_sizes_and_rates(
    reports: &BTreeMap<String, CaptureReport>,
    expected_count: usize,
) -> Check {
    let failures = Vec::from_iter(reports.iter().filter_map(|(name, report)| {
        let is_constant =
            report.has_only_cells() && report.has_constant_rate() && report.restart_count == 0;
        (!is_constant).then_some(name.as_str())
    }));
    let examples = &failures[..failures.len().min(MAX_EXAMPLE_COUNT)];
    Check {
        name: "one size and rate at the far ends".to_owned(),
        has_passed: failures.is_empty() && reports.len() == expected_count,
        detail: format!(
            "{} of {expected_count} directions were captured, and {} differ from their schedules {examples:?}",
            reports.len(),
            failures.len(),
        ),
    }
}

/// Opens a socket that receives the start of each UDP packet that arrives for `destination`.
fn open_udp_capture_socket(destination: SocketAddrV4) -> std::io::Result<Socket> {
    use libc::{BPF_ABS, BPF_B, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    // The size, offset and expected value of the protocol, the address and the port. A relay sets
    // no IP option.
    let fields = [
        (BPF_B, 9, libc::IPPROTO_UDP as u32),
        (BPF_W, 16, destination.ip().to_bits()),
        (BPF_H, 22, destination.port().into()),
    ];
    let mut program = Vec::new();
    for (index, (size, offset, expected)) in fields.into_iter().enumerate() {
        let rejection_distance = 2 * (fields.len() - index) as u8 - 1;
        program.push(SockFilter::new((BPF_LD | size | BPF_ABS) as u16, 0, 0, offset));
        program.push(SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, rejection_distance, expected));
    }
    program.extend(
        [SNAPSHOT_BYTES.into(), 0].map(|bytes| SockFilter::new(BPF_RET as u16, 0, 0, bytes)),
    );
    // A socket for one protocol gets only incoming packets, and one of this type gets no link header.
    let protocol = Protocol::from(i32::from((libc::ETH_P_IP as u16).to_be()));
    let socket = Socket::new(Domain::PACKET, Type::DGRAM, Some(protocol))?;
    socket.attach_filter(&program)?;
    configure_receiver(&socket)?;
    Ok(socket)
}
