//! Sizes, rates and schedule error of a capture.

use std::fmt;
use std::net::SocketAddr;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::liveness::intersect_ranges;
use super::{Capture, Liveness, Schedule, Segment, Window, fit_segments};
use crate::Quantiles;

/// Largest schedule error that P1 allows.
pub const MAX_SCHEDULE_ERROR_NS: u64 = 1_000_000;
/// Largest relative difference between an observed cell count and the scheduled count.
const RATE_TOLERANCE: f64 = 0.01;
const MIN_BIN_NS: u64 = 100_000_000;
const MAX_BIN_COUNT: u64 = 2_000;

/// The cells within a set of windows, outside the outages of the sender.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeriodReport {
    /// The total length of the windows.
    pub duration_ns: u64,
    /// The cells within them.
    pub cell_count: u64,
    /// The mean rate within them.
    pub cells_per_second: f64,
    /// Whether `cell_count` is within 1% of the schedule, plus rounding at the window edges.
    pub has_scheduled_rate: bool,
    /// Cells more than 1 ms from their fitted slot time.
    pub off_schedule_count: u64,
    /// The absolute residuals.
    pub schedule_error: Quantiles,
}

/// The result of checking one capture.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CaptureReport {
    /// The published schedule that the capture is checked against.
    pub schedule: Schedule,
    /// The sender's socket.
    pub source: Option<SocketAddr>,
    /// Whether the file ends within a packet, which is ignored.
    pub is_truncated: bool,
    /// Packets that are not UDP datagrams between the link's two sockets.
    pub foreign_packet_count: u64,
    /// The cells whose size is not the schedule's.
    pub wrong_size_count: u64,
    /// Indices that are absent: skipped slots, or losses before the capture point.
    pub missing_cell_count: u64,
    /// The cells whose index had already appeared.
    pub repeated_cell_count: u64,
    /// Intervals without a cell that no outage of the sender accounts for.
    pub silence_count: u64,
    /// The longest time without a cell.
    pub max_silence_ns: u64,
    /// Whether outages of the sender cover all windows.
    pub is_sender_down: bool,
    /// Restarts of the sender. Each has its own fit.
    pub restart_count: u64,
    /// The fitted rate error of the longest segment.
    pub rate_error_ppm: f64,
    /// The whole capture.
    pub total: PeriodReport,
    /// The calm windows.
    pub calm: PeriodReport,
    /// The storm windows.
    pub storm: PeriodReport,
    /// The capture time of the first cell.
    pub start_ns: u64,
    /// The length of one interval of the plotted series.
    pub bin_ns: u64,
    /// Cells in each complete interval of `bin_ns` from `start_ns`.
    pub cell_counts: Vec<u64>,
}

impl CaptureReport {
    /// Returns whether the capture holds cells, all of one size, and nothing else. No host stall
    /// excuses a failure of this check.
    pub fn has_only_cells(&self) -> bool {
        (self.total.cell_count > 0 || self.is_sender_down)
            && self.foreign_packet_count + self.wrong_size_count + self.repeated_cell_count == 0
    }

    /// Returns whether the rate is the scheduled one overall, in calm and in the storm.
    pub fn has_constant_rate(&self) -> bool {
        [&self.total, &self.calm, &self.storm].iter().all(|period| period.has_scheduled_rate)
    }

    /// Returns whether sizes, rates and send times all match the schedule.
    pub fn has_passed(&self) -> bool {
        self.has_only_cells()
            && self.has_constant_rate()
            && self.silence_count == 0
            && self.total.off_schedule_count == 0
    }
}

impl fmt::Display for CaptureReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} cells: {} of the wrong size, {} missing, {} repeated; {} foreign packets; {} restarts; rate error {:.1} ppm",
            self.total.cell_count,
            self.wrong_size_count,
            self.missing_cell_count,
            self.repeated_cell_count,
            self.foreign_packet_count,
            self.restart_count,
            self.rate_error_ppm
        )?;
        if let Some(source) = self.source {
            writeln!(formatter, "  sent by {source}")?;
        }
        if self.is_truncated {
            writeln!(formatter, "  the file ends within a packet, which is ignored")?;
        }
        if self.silence_count > 0 {
            let (count, max_ms) = (self.silence_count, self.max_silence_ns as f64 / 1e6);
            writeln!(formatter, "  silent {count} times, for up to {max_ms:.1} ms")?;
        }
        let periods = [("total", &self.total), ("calm", &self.calm), ("storm", &self.storm)];
        for (name, period) in periods.into_iter().filter(|(_, period)| period.duration_ns > 0) {
            writeln!(
                formatter,
                "  {name:<6}{:.1} cells/s{}, {} over 1 ms off schedule; error {}",
                period.cells_per_second,
                if period.has_scheduled_rate { "" } else { " (not the scheduled rate)" },
                period.off_schedule_count,
                period.schedule_error
            )?;
        }
        Ok(())
    }
}

fn summarize_period<'a>(
    segments: &[Segment<'_>],
    schedule: &Schedule,
    liveness: &Liveness,
    windows: impl Iterator<Item = &'a Window>,
) -> PeriodReport {
    let (mut duration_ns, mut interval_count, mut errors_ns) = (0, 0, Vec::new());
    for window in windows {
        let window_ns = window.start_ns..window.end_ns;
        let intervals_ns = liveness.intervals_ns.iter();
        for live_ns in intervals_ns.filter_map(|interval| intersect_ranges(interval, &window_ns)) {
            duration_ns += live_ns.end - live_ns.start;
            interval_count += 1;
            for Segment { cells, residuals_ns, .. } in segments {
                let [start, end] = [live_ns.start, live_ns.end]
                    .map(|limit_ns| cells.partition_point(|cell| cell.time_ns < limit_ns));
                errors_ns.extend(residuals_ns[start..end].iter().map(|ns| ns.abs() as u64));
            }
        }
    }
    let cell_count = errors_ns.len() as f64;
    let cells_per_ns = schedule.cells_per_slot as f64 / schedule.period_ns as f64;
    let edge_ns = interval_count * (schedule.period_ns + 2 * MAX_SCHEDULE_ERROR_NS);
    let tolerance_ns = duration_ns as f64 * RATE_TOLERANCE + edge_ns as f64;
    PeriodReport {
        duration_ns,
        cell_count: errors_ns.len() as u64,
        cells_per_second: cell_count * 1e9 / duration_ns.max(1) as f64,
        has_scheduled_rate: (cell_count / cells_per_ns - duration_ns as f64).abs() <= tolerance_ns,
        off_schedule_count: errors_ns.iter().filter(|&&ns| ns > MAX_SCHEDULE_ERROR_NS).count()
            as u64,
        schedule_error: errors_ns.into_iter().collect(),
    }
}

/// Returns how many indices of `segment` are missing and how many are repeated.
fn count_index_errors(segment: &Segment<'_>) -> (u64, u64) {
    let mut indices = Vec::from_iter(segment.cells.iter().map(|cell| cell.cell_index));
    indices.sort_unstable();
    indices.dedup();
    let missing_count = indices.windows(2).map(|pair| pair[1] - pair[0] - 1).sum();
    (missing_count, (segment.cells.len() - indices.len()) as u64)
}

/// Checks `capture` against `schedule`. `windows` may be empty.
pub fn audit_capture(capture: &Capture, schedule: &Schedule, windows: &[Window]) -> CaptureReport {
    audit_capture_with_outages(capture, schedule, windows, None).0
}

/// Like [`audit_capture`], for a sender that was crashed or paused in exactly `outages_ns`. With
/// `None` its outages are unknown, and its restarts stand for them.
pub fn audit_capture_with_outages(
    capture: &Capture,
    schedule: &Schedule,
    windows: &[Window],
    outages_ns: Option<&[Range<u64>]>,
) -> (CaptureReport, Liveness) {
    let cells = &capture.cells;
    let segments = fit_segments(cells, schedule);
    let liveness = Liveness::new(capture, &segments, schedule, windows, outages_ns);
    let silences_ns = liveness.silences_ns.iter().map(|silence| silence.end - silence.start);
    let index_errors = Vec::from_iter(segments.iter().map(count_index_errors));
    let [start_ns, end_ns] =
        [cells.first(), cells.last()].map(|cell| cell.map_or(0, |cell| cell.time_ns));
    let bin_ns = ((end_ns - start_ns) / MAX_BIN_COUNT + 1).next_multiple_of(MIN_BIN_NS);
    let count_cells_before =
        |bin: u64| cells.partition_point(|cell| cell.time_ns < start_ns + bin * bin_ns) as u64;
    let whole_capture = Window { start_ns: 0, end_ns: u64::MAX, is_storm: false };
    let [calm, storm] = [false, true].map(|is_storm| {
        let windows = windows.iter().filter(|window| window.is_storm == is_storm);
        summarize_period(&segments, schedule, &liveness, windows)
    });
    let longest_segment = segments.iter().max_by_key(|segment| segment.cells.len());
    let wrong_sizes = cells.iter().filter(|cell| u64::from(cell.size_bytes) != schedule.cell_bytes);
    let report = CaptureReport {
        schedule: *schedule,
        source: capture.source,
        is_truncated: capture.is_truncated,
        silence_count: silences_ns.len() as u64,
        max_silence_ns: silences_ns.max().unwrap_or(0),
        is_sender_down: !windows.is_empty() && liveness.intervals_ns.is_empty(),
        foreign_packet_count: capture.foreign_packet_count,
        wrong_size_count: wrong_sizes.count() as u64,
        missing_cell_count: index_errors.iter().map(|errors| errors.0).fold(0, u64::saturating_add),
        repeated_cell_count: index_errors.iter().map(|errors| errors.1).sum(),
        restart_count: segments.len().saturating_sub(1) as u64,
        rate_error_ppm: longest_segment.map_or(0.0, |segment| segment.rate_error_ppm),
        total: summarize_period(&segments, schedule, &liveness, std::iter::once(&whole_capture)),
        calm,
        storm,
        start_ns,
        bin_ns,
        cell_counts: (0..(end_ns - start_ns) / bin_ns)
            .map(|bin| count_cells_before(bin + 1) - count_cells_before(bin))
            .collect(),
    };
    (report, liveness)
}
