//! The journals of a run, read and converted to one reference clock.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use flatwire_replay::Observation;
use flatwire_report::RunInfo;

use super::activity::Counters;
use super::bundle::Bundle;
use super::journal::{self, Record, read_records};
use super::timebase::Timebase;

/// What one start of `lab host` recorded, on the reference clock.
#[derive(Default)]
pub(super) struct Incarnation {
    pub directory: PathBuf,
    pub host: usize,
    pub attempt: usize,
    pub agreed_start_ns: u64,
    pub timebase: Timebase,
    /// From the launch of the processes to the last heartbeat.
    pub lifetime_ns: Range<u64>,
    pub observations: Vec<Observation>,
    /// The largest error of a time in `observations`.
    pub clock_error_ns: u64,
    pub outages: Vec<(usize, Range<u64>)>,
    /// The peer, the interval, and the time of the answer on the peer's clock.
    pub slow_exchanges: Vec<(usize, Range<u64>, Option<u64>)>,
    pub slow_intervals: Vec<(usize, Range<u64>)>,
    pub activity: Vec<(u64, Counters)>,
    /// Absent if the host was killed before the end.
    pub run_info: Option<RunInfo>,
    records: Vec<Record>,
}

/// Reads every journal under `directories`. Returns them ordered by host and attempt, and the
/// host to whose clock they were converted.
pub(super) fn read_incarnations(
    bundle: &Bundle,
    directories: &[PathBuf],
) -> anyhow::Result<(Vec<Incarnation>, usize)> {
    let mut incarnations = Vec::new();
    for entry in directories.iter().flat_map(walkdir::WalkDir::new) {
        let path = entry?.into_path();
        if path.ends_with(journal::FILE_NAME) {
            incarnations.extend(
                Incarnation::read(bundle, &path).with_context(|| path.display().to_string())?,
            );
        }
    }
    incarnations.sort_by_key(|incarnation| (incarnation.host, incarnation.attempt));
    check_one_run(&incarnations)?;
    let has_run_throughout = |host: &usize| {
        let mut candidates = incarnations
            .iter()
            .filter(|incarnation| (incarnation.host, incarnation.attempt) == (*host, 0));
        candidates
            .any(|incarnation| matches!(incarnation.records.last(), Some(Record::Finished { .. })))
    };
    let reference = bundle.list_reference_hosts().into_iter().find(has_run_throughout);
    let reference = reference
        .context("no reference host ran from start to end, so the clocks cannot be related")?;
    for incarnation in &mut incarnations {
        incarnation
            .convert_records(reference)
            .with_context(|| incarnation.directory.display().to_string())?;
    }
    Ok((incarnations, reference))
}

fn check_one_run(incarnations: &[Incarnation]) -> anyhow::Result<()> {
    for [first, second] in incarnations.array_windows() {
        let [first_path, second_path] =
            [first, second].map(|incarnation| incarnation.directory.display());
        ensure!(
            first.agreed_start_ns == second.agreed_start_ns,
            "{first_path} and {second_path} have different start times"
        );
        ensure!(
            (first.host, first.attempt) != (second.host, second.attempt),
            "{first_path} and {second_path} are the same journal"
        );
    }
    Ok(())
}

impl Incarnation {
    pub(super) fn from_lifetime(host: usize, lifetime_ns: Range<u64>) -> Self {
        Self { host, lifetime_ns, ..Self::default() }
    }

    /// Returns `None` for a start that ended before it launched its processes.
    fn read(bundle: &Bundle, path: &Path) -> anyhow::Result<Option<Self>> {
        let records = read_records(path)?;
        let has_launched = records.iter().any(|record| matches!(record, Record::Launched { .. }));
        let Some(&Record::Header { bundle_id, agreed_start_ns, host, attempt }) =
            records.first().filter(|_| has_launched)
        else {
            return Ok(None);
        };
        ensure!(bundle_id == bundle.layout.id, "the journal belongs to another bundle");
        let directory = path.with_file_name("");
        Ok(Some(Self { directory, host, attempt, agreed_start_ns, records, ..Self::default() }))
    }

    fn convert_records(&mut self, reference: usize) -> anyhow::Result<()> {
        let samples = Vec::from_iter(self.records.iter().filter_map(|record| match *record {
            Record::Clock { peer, sample } if peer == reference => Some(sample),
            _ => None,
        }));
        let has_observations =
            self.records.iter().any(|record| matches!(record, Record::Observations(_)));
        ensure!(
            self.host == reference || !samples.is_empty() || !has_observations,
            "the host never reached the reference host's echo service"
        );
        self.timebase = Timebase::new(&samples);
        let convert = |time_ns| self.timebase.convert_time(time_ns);
        let convert_range = |range: Range<u64>| convert(range.start)..convert(range.end);
        for record in std::mem::take(&mut self.records) {
            match record {
                Record::Header { .. } | Record::Clock { .. } => {}
                Record::Launched { time_ns } => self.lifetime_ns = convert_range(time_ns..time_ns),
                Record::Heartbeat { time_ns } => self.lifetime_ns.end = convert(time_ns),
                Record::Outage { peer, time_ns } => {
                    self.outages.push((peer, convert_range(time_ns)))
                }
                Record::UntimedSlowExchange { peer, time_ns } => {
                    self.slow_exchanges.push((peer, convert_range(time_ns), None))
                }
                Record::SlowExchange { peer, time_ns, remote_ns } => {
                    self.slow_exchanges.push((peer, convert_range(time_ns), Some(remote_ns)))
                }
                Record::HighLatency { peer, time_ns } => {
                    self.slow_intervals.push((peer, convert_range(time_ns)))
                }
                Record::Activity { time_ns, counters } => {
                    self.activity.push((convert(time_ns), counters))
                }
                Record::Observations(observations) => {
                    // Every host records each planned fault; the reference host's row stands for all.
                    let observations = observations
                        .into_iter()
                        .filter(|observation| self.host == reference || !observation.is_fault());
                    for Observation { time_ns, kind } in observations {
                        self.clock_error_ns =
                            self.clock_error_ns.max(self.timebase.get_error_ns(time_ns));
                        self.observations.push(Observation { time_ns: convert(time_ns), kind });
                    }
                }
                Record::Finished { run_info, mut probe } => {
                    let mut info: RunInfo = serde_json::from_str(&run_info)?;
                    let core_probes = info.core_probes.iter_mut().map(|probe| &mut probe.result);
                    for stall in core_probes.chain([&mut probe]).flat_map(|probe| &mut probe.stalls)
                    {
                        *stall = convert_range(stall.clone());
                    }
                    let timings = info.relay_timings.iter_mut();
                    for wait in timings.flat_map(|timing| &mut timing.run_queue_waits) {
                        wait.interval_ns = convert_range(wait.interval_ns.clone());
                    }
                    self.run_info = Some(RunInfo { timer_probe: Some(probe), ..info });
                }
            }
        }
        Ok(())
    }
}
