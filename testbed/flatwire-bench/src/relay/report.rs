//! The results of the benchmark.

use std::fmt;

use serde::Serialize;

use crate::relay::block::Block;
use crate::relay::host::{CpuTicks, ProbeResult};
use crate::relay::trial::Load;

/// A rate is sustained if at most this fraction of the cells or records is late or missing.
const SUSTAINED_TOLERANCE: f64 = 0.01;

/// Percentages of the measured core. `total` is divided in two ways: by the kernel's samples into
/// `user`, `system` and `softirq`, and by the pacer's own timers into the rest.
#[derive(Clone, Copy, Debug, Serialize)]
struct CpuPercent {
    total: f64,
    user: f64,
    system: f64,
    softirq: f64,
    receive: f64,
    fill: f64,
    send: f64,
    spin: f64,
}

/// The result of all blocks with one load. Cell rates are per direction, summed over the links.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Trial {
    load: Load,
    scheduled_cells_per_second: f64,
    sent_cells_per_second: f64,
    received_cells_per_second: f64,
    offered_records_per_second: f64,
    forwarded_records_per_second: f64,
    /// Cells sent more than 1 ms after their slot time, or not at all.
    late_cell_count: u64,
    late_cells_per_million: f64,
    /// One stall makes many cells late, so this is closer to a count of independent events.
    late_block_count: usize,
    max_lateness_us: u64,
    cpu_percent: CpuPercent,
    /// Absent if the host has no CPU to spare for it.
    timer_probe: Option<ProbeResult>,
}

impl Trial {
    /// `rates` are the scheduled cells and the offered records per second.
    pub(crate) fn new(load: Load, rates: [f64; 2], blocks: &[Block]) -> Self {
        let sum = |get: fn(&Block) -> u64| blocks.iter().map(get).sum::<u64>();
        let duration_s = sum(|block| block.duration_ns) as f64 / 1e9;
        let to_rate = |count: u64| (count as f64 / duration_s).round();
        let late_cell_count = sum(|block| block.late_cell_count);
        let max_lateness_ns = blocks.iter().map(|block| block.max_lateness_ns).max();
        Self {
            load,
            scheduled_cells_per_second: rates[0].round(),
            sent_cells_per_second: to_rate(sum(|block| block.sent_cell_count)),
            received_cells_per_second: to_rate(sum(|block| block.received_cell_count)),
            offered_records_per_second: rates[1].round(),
            forwarded_records_per_second: to_rate(sum(|block| block.delivered_record_count)),
            late_cell_count,
            late_cells_per_million: (late_cell_count as f64 * 1e7 / (rates[0] * duration_s))
                .round()
                / 10.0,
            late_block_count: blocks.iter().filter(|block| block.late_cell_count > 0).count(),
            max_lateness_us: max_lateness_ns.unwrap_or(0) / 1_000,
            cpu_percent: compute_cpu_percent(blocks),
            timer_probe: ProbeResult::merge_results(blocks.iter().filter_map(|block| block.probe)),
        }
    }

    pub(crate) fn is_sustained(&self) -> bool {
        let least_cell_rate = self.sent_cells_per_second.min(self.received_cells_per_second);
        self.late_cells_per_million <= SUSTAINED_TOLERANCE * 1e6
            && least_cell_rate >= self.scheduled_cells_per_second * (1.0 - SUSTAINED_TOLERANCE)
            && self.forwarded_records_per_second
                >= self.offered_records_per_second * (1.0 - SUSTAINED_TOLERANCE)
    }
}

fn compute_cpu_percent(blocks: &[Block]) -> CpuPercent {
    let to_percent = |part: u64, whole: u64| (part as f64 * 100.0 / whole.max(1) as f64).round();
    let ticks: CpuTicks =
        std::array::from_fn(|index| blocks.iter().map(|block| block.cpu_ticks[index]).sum());
    let [user, system, softirq, idle] = ticks.map(|count| to_percent(count, ticks.iter().sum()));
    let duration_ns = blocks.iter().map(|block| block.duration_ns).sum();
    let [receive, fill, send] = std::array::from_fn(|index| {
        to_percent(blocks.iter().map(|block| block.activity_ns[index]).sum(), duration_ns)
    });
    let total = 100.0 - idle;
    CpuPercent {
        total,
        user,
        system,
        softirq,
        receive,
        fill,
        send,
        spin: (total - receive - fill - send).max(0.0),
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CpuPercent { total, softirq, receive, fill, send, spin, .. } = self.cpu_percent;
        write!(
            formatter,
            "{:?} at {} cells/s: {} received, {} records/s; {} per million late in {} blocks, \
             at most {} us; CPU {total}% (receive {receive}, fill {fill}, send {send}, spin {spin}; softirq {softirq})",
            self.load,
            self.scheduled_cells_per_second,
            self.received_cells_per_second,
            self.forwarded_records_per_second,
            self.late_cells_per_million,
            self.late_block_count,
            self.max_lateness_us,
        )?;
        self.timer_probe.map_or(Ok(()), |ProbeResult { late_per_million, max_lateness_us }| {
            write!(formatter, "; probe {late_per_million:.1} per million, {max_lateness_us} us")
        })
    }
}

/// The output of `flatwire bench relay`. Figures that were not measured are `None`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The highest rate sustained in each direction both with empty and with full cells.
    max_cells_per_second: Option<f64>,
    /// The worse of the two accuracy runs.
    late_cells_per_million: f64,
    ratio_to_boringtun: Option<f64>,
    /// In each direction, on the same core.
    boringtun_packets_per_second: Option<f64>,
    accuracy_runs: [Trial; 2],
    fastest_runs: [Option<Trial>; 2],
}

impl Report {
    pub(crate) fn new(
        accuracy_runs: [Trial; 2],
        fastest_runs: [Option<Trial>; 2],
        boringtun_rate: Option<f64>,
    ) -> Self {
        let [empty, full] =
            fastest_runs.each_ref().map(|trial| Some(trial.as_ref()?.scheduled_cells_per_second));
        let max_rate = empty.zip(full).map(|(empty, full)| empty.min(full));
        Self {
            max_cells_per_second: max_rate,
            late_cells_per_million: accuracy_runs
                .iter()
                .map(|trial| trial.late_cells_per_million)
                .fold(0.0, f64::max),
            ratio_to_boringtun: max_rate.zip(boringtun_rate).map(|(own, other)| own / other),
            boringtun_packets_per_second: boringtun_rate,
            accuracy_runs,
            fastest_runs,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [
            ("Late cells per million", Some(self.late_cells_per_million), 1),
            ("Most cells per second, each direction", self.max_cells_per_second, 0),
            ("boringtun packets per second, each direction", self.boringtun_packets_per_second, 0),
            ("Ratio to boringtun", self.ratio_to_boringtun, 1),
        ];
        rows.into_iter().try_for_each(|(label, value, precision)| match value {
            Some(value) => writeln!(formatter, "{label:46}{value:.precision$}"),
            None => writeln!(formatter, "{label:46}not measured"),
        })
    }
}
