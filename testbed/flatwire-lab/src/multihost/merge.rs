//! Joins the hosts' results into one output directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Context;
use flatwire_model::NS_PER_MS;
use flatwire_report::captures::{list_captures, read_senders, write_senders};
use flatwire_report::{CoreProbe, RelayTiming, Report, RunInfo};
use flatwire_scenario::FileError;
use flatwire_scenario::table::write_table;
use pcap_file::DataLink;
use pcap_file::pcap::PcapReader;

use super::bundle::Bundle;
use super::incarnation::{Incarnation, read_incarnations};
use super::lost_hosts::{LostHost, find_lost_hosts};
use super::observer::merge_observations;
use super::outages::derive_outside_faults;
use crate::capture::{create_writer, write_frame};
use crate::run::recording::write_stalls;
use crate::run::{Recording, prepare_output_directory};

/// The row of a planned fault is moved back by this much, since another host may inject it before
/// the reference host records it.
const FAULT_LEAD_NS: u64 = 5 * NS_PER_MS;

/// The options of `lab merge`.
#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// The bundle directory
    pub bundle: PathBuf,
    /// Directories that are searched for the hosts' output
    #[arg(required = true, value_name = "HOST_OUTPUT")]
    pub host_outputs: Vec<PathBuf>,
    /// Receives the history, captures and report
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
}

/// Converts the hosts' journals and captures to one clock, and writes and audits the output directory.
pub fn merge_results(arguments: &MergeArguments) -> anyhow::Result<Report> {
    let (bundle, output_directory) =
        (Bundle::read(&arguments.bundle)?, &arguments.output_directory);
    let (mut incarnations, reference) = read_incarnations(&bundle, &arguments.host_outputs)?;
    let find_incarnation = |host| incarnations.iter().find(|incarnation| incarnation.host == host);
    let starter = bundle.list_reference_hosts().into_iter().find_map(find_incarnation);
    let starter = starter.expect("a reference host ran throughout");
    let start_ns = starter.timebase.convert_time(starter.agreed_start_ns);
    let end_ns = start_ns + bundle.scenario.manifest.duration_ns();
    let lost_hosts = find_lost_hosts(&bundle, &incarnations, &(start_ns..end_ns))?;
    prepare_output_directory(output_directory)?;
    merge_captures(&incarnations, &output_directory.join("captures"))?;
    let probes = incarnations.iter().filter_map(|incarnation| {
        Some((
            &*bundle.layout.hosts[incarnation.host].address,
            incarnation.run_info.as_ref()?.timer_probe.as_ref()?,
        ))
    });
    write_stalls(output_directory, probes)?;
    write_slow_exchanges(&bundle, &incarnations, output_directory)?;
    write_activity(&bundle, &incarnations, output_directory)?;
    let mut run_info = RunInfo {
        lost_hosts: lost_hosts
            .iter()
            .map(|host| host.format_description(&bundle, start_ns))
            .collect(),
        ..merge_run_info(&bundle, &incarnations, reference)
    };
    if let count @ 1.. = bundle.layout.observed_directions.len() {
        let directories = incarnations.iter().map(|incarnation| &*incarnation.directory);
        let checks = merge_observations(&bundle.scenario, count, directories, output_directory)?;
        run_info.checks.extend(checks);
    }
    incarnations.extend(lost_hosts.iter().map(LostHost::to_incarnation));
    let mut observations = derive_outside_faults(&bundle, &incarnations);
    observations.retain(|fault| fault.time_ns < end_ns);
    for mut observation in incarnations.into_iter().flat_map(|incarnation| incarnation.observations)
    {
        observation.time_ns -= if observation.is_fault() { FAULT_LEAD_NS } else { 0 };
        observations.push(observation);
    }
    Recording { start_ns, observations, run_info }.write_report(&bundle.scenario, output_directory)
}

fn write_slow_exchanges(
    bundle: &Bundle,
    incarnations: &[Incarnation],
    output_directory: &Path,
) -> Result<(), FileError> {
    let hosts = &bundle.layout.hosts;
    let timebases = &BTreeMap::from_iter(
        incarnations.iter().map(|incarnation| (incarnation.host, &incarnation.timebase)),
    );
    let rows = incarnations.iter().flat_map(|incarnation| {
        let host = &hosts[incarnation.host].address;
        incarnation.slow_exchanges.iter().map(move |(peer, Range { start, end }, remote_ns)| {
            let answered_ns = remote_ns.zip(timebases.get(peer));
            let answered_ns = answered_ns.map(|(time_ns, clock)| clock.convert_time(time_ns));
            (host, &hosts[*peer].address, start, end, answered_ns)
        })
    });
    write_table(
        &output_directory.join("slow_exchanges.csv"),
        &["host", "peer", "start_ns", "end_ns", "answered_ns"],
        rows,
    )
}

/// Writes `activity.jsonl`, with a line for each host and second.
fn write_activity(
    bundle: &Bundle,
    incarnations: &[Incarnation],
    output_directory: &Path,
) -> anyhow::Result<()> {
    let mut file = BufWriter::new(File::create(output_directory.join("activity.jsonl"))?);
    for incarnation in incarnations {
        let host = &bundle.layout.hosts[incarnation.host].address;
        for (time_ns, counters) in &incarnation.activity {
            let sample =
                serde_json::json!({ "host": host, "time_ns": time_ns, "counters": counters });
            writeln!(file, "{sample}")?;
        }
    }
    Ok(file.flush()?)
}

fn merge_run_info(bundle: &Bundle, incarnations: &[Incarnation], reference: usize) -> RunInfo {
    let mut errors_ns: Vec<_> =
        incarnations.iter().map(|incarnation| incarnation.clock_error_ns).collect();
    errors_ns.sort_unstable();
    let mut merged = RunInfo {
        mode: format!("{}-host", bundle.layout.hosts.len()),
        clock_error_ns: errors_ns.iter().rev().take(2).sum(),
        ..RunInfo::default()
    };
    let (mut probes, mut hosts) = (Vec::new(), BTreeMap::new());
    for incarnation in incarnations {
        let Some(info) = incarnation.run_info.clone() else { continue };
        merged.core_count += info.core_count;
        merged.cold_start_ns = merged.cold_start_ns.max(info.cold_start_ns);
        merged.processes.extend(info.processes);
        merged.checks.extend(info.checks);
        hosts.insert(&bundle.layout.hosts[incarnation.host].address, info.details);
        probes.extend(info.timer_probe);
        let host_index = incarnation.host;
        let core_probes = info.core_probes.into_iter();
        merged.core_probes.extend(core_probes.map(|probe| CoreProbe { host_index, ..probe }));
        let timings = info.relay_timings.into_iter();
        merged.relay_timings.extend(timings.map(|timing| RelayTiming { host_index, ..timing }));
    }
    merged.timer_probe = Some(probes.into_iter().sum());
    merged.details = serde_json::json!({ "reference_host": bundle.layout.hosts[reference].address, "hosts": hosts });
    merged
}

/// Concatenates the captures of each direction. Each is shifted by one constant, so that the gaps
/// between its packets stay as they were measured.
fn merge_captures(incarnations: &[Incarnation], directory: &Path) -> anyhow::Result<()> {
    let mut parts: BTreeMap<PathBuf, Vec<(PathBuf, &Incarnation)>> = BTreeMap::new();
    let mut senders = BTreeMap::new();
    for incarnation in incarnations {
        let source = incarnation.directory.join("captures");
        senders.extend(read_senders(&source)?);
        for path in if source.is_dir() { list_captures(&source)? } else { Vec::new() } {
            parts
                .entry(directory.join(path.strip_prefix(&source)?))
                .or_default()
                .push((path, incarnation));
        }
    }
    for (destination, sources) in parts {
        std::fs::create_dir_all(directory)?;
        let mut writer = create_writer(&destination, DataLink::ETHERNET, u16::MAX)?;
        for (path, incarnation) in sources {
            let start_ns = incarnation.agreed_start_ns;
            let converted_start_ns = incarnation.timebase.convert_time(start_ns);
            let mut copy_packets = || -> anyhow::Result<()> {
                let mut reader = PcapReader::new(File::open(&path)?)?;
                while let Some(packet) = reader.next_packet() {
                    let packet = packet?;
                    let timestamp_ns =
                        packet.timestamp().as_nanos() as u64 + converted_start_ns - start_ns;
                    write_frame(
                        &mut writer,
                        timestamp_ns,
                        packet.orig_len() as usize,
                        packet.data(),
                    )?;
                }
                Ok(())
            };
            // The capture of a host that was killed ends in the middle of a packet.
            let result = copy_packets().with_context(|| path.display().to_string());
            if incarnation.run_info.is_some() {
                result?;
            }
        }
        writer.flush()?;
    }
    Ok(write_senders(directory, &Vec::from_iter(senders))?)
}
