//! Determines when the sender had to send, and when it was silent nevertheless.

use std::ops::Range;

use super::{Capture, Cell, MAX_SCHEDULE_ERROR_NS, Schedule, Segment, Window};

/// Longest time from the record of a fault to its effect on the sender.
const MAX_INJECTION_DELAY_NS: u64 = 100_000_000;
/// Longest time from the end of an outage to the sender's first cell.
const MAX_START_DELAY_NS: u64 = 5_000_000_000;
/// A resumed sender skips the slots that its line cannot clear within this time.
const MAX_CATCH_UP_NS: u64 = 250_000_000;
/// The largest part of a period that a sender needs for a slot, however fast its line is.
const MAX_SENDER_LOAD: f64 = 0.7;
/// Random loss before the capture point can remove this many consecutive slots.
const MAX_LOST_SLOT_COUNT: u64 = 2;
/// Limits the allowance for lost slots on a link with a long period.
const MAX_LOST_NS: u64 = 50_000_000;

/// Returns the part of `first` that lies in `second`, unless it is empty.
pub(super) fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Option<Range<u64>> {
    Some(first.start.max(second.start)..first.end.min(second.end)).filter(|range| !range.is_empty())
}

/// Iterates over the intervals of `span_ns` that begin a period after a cell and hold none.
fn iter_gaps_ns(
    cells: &[Cell],
    schedule: &Schedule,
    span_ns: &Range<u64>,
) -> impl Iterator<Item = Range<u64>> {
    let times_ns = cells.iter().map(|cell| cell.time_ns);
    let starts_ns = times_ns.clone().map(|time_ns| time_ns.saturating_add(schedule.period_ns));
    (std::iter::once(span_ns.start).chain(starts_ns))
        .zip(times_ns.chain([span_ns.end]))
        .map(|(start_ns, end_ns)| start_ns..end_ns)
        .filter(|gap_ns| gap_ns.end.saturating_sub(gap_ns.start) > MAX_SCHEDULE_ERROR_NS)
}

/// The times at which P1 binds the sender of a capture.
#[derive(Clone, Debug)]
pub struct Liveness {
    /// The time that the cells of either direction or the windows span, less the sender's outages; in order.
    pub intervals_ns: Vec<Range<u64>>,
    /// The parts of `intervals_ns` without a cell that are too long for random loss.
    pub silences_ns: Vec<Range<u64>>,
}

impl Liveness {
    /// `outages_ns` are the intervals in which the sender is known to have been crashed or paused.
    /// Without such a record, the gap before a restart is one, unless it covers most of a window.
    pub(super) fn new(
        Capture { cells, reverse_span_ns, .. }: &Capture,
        segments: &[Segment<'_>],
        schedule: &Schedule,
        windows: &[Window],
        outages_ns: Option<&[Range<u64>]>,
    ) -> Self {
        let starts_ns = windows.iter().map(|window| window.start_ns);
        let ends_ns = windows.iter().map(|window| window.end_ns);
        let reverse_span_ns = reverse_span_ns.iter();
        let starts_ns = starts_ns.chain(
            reverse_span_ns.clone().map(|span| span.start.saturating_add(schedule.period_ns)),
        );
        let ends_ns = ends_ns.chain(reverse_span_ns.map(|span| span.end));
        let last_ns = cells.last().map(|cell| cell.time_ns.saturating_add(schedule.period_ns));
        let span_ns = starts_ns.chain(cells.first().map(|cell| cell.time_ns)).min().unwrap_or(0)
            ..ends_ns.chain(last_ns).max().unwrap_or(0);
        let gaps_ns = Vec::from_iter(iter_gaps_ns(cells, schedule, &span_ns));
        let restarts_ns = segments.windows(2).map(|pair| {
            pair[0].cells[pair[0].cells.len() - 1].time_ns + 1..pair[1].cells[0].time_ns
        });
        let covers_window = |gap_ns: &Range<u64>| {
            windows.iter().any(|window| {
                intersect_ranges(gap_ns, &(window.start_ns..window.end_ns)).is_some_and(|part| {
                    part.end - part.start > (window.end_ns - window.start_ns) / 10 * 9
                })
            })
        };
        let mut excused_ns: Vec<_> = match outages_ns {
            Some(outages_ns) => {
                let extended_ns = outages_ns.iter().map(|ns| extend_outage(ns, &gaps_ns));
                extended_ns
                    .map(|ns| ns.start..find_catch_up_end_ns(segments, schedule, ns.end))
                    .collect()
            }
            None => restarts_ns.filter(|gap_ns| !covers_window(gap_ns)).collect(),
        };
        excused_ns.sort_by_key(|range| range.start);
        let (mut intervals_ns, mut start_ns) = (Vec::new(), span_ns.start);
        for range in excused_ns.into_iter().chain(std::iter::once(u64::MAX..u64::MAX)) {
            intervals_ns.extend(intersect_ranges(&(start_ns..range.start), &span_ns));
            start_ns = start_ns.max(range.end);
        }
        let max_gap_ns =
            (MAX_LOST_SLOT_COUNT * schedule.period_ns).min(MAX_LOST_NS) + 2 * MAX_SCHEDULE_ERROR_NS;
        let silences_ns = (gaps_ns.iter())
            .flat_map(|gap_ns| {
                intervals_ns.iter().filter_map(|live| intersect_ranges(gap_ns, live))
            })
            .filter(|silence_ns| silence_ns.end - silence_ns.start > max_gap_ns)
            .collect();
        Self { intervals_ns, silences_ns }
    }

    /// Returns whether P1 binds the sender at `time_ns`.
    pub fn is_live(&self, time_ns: u64) -> bool {
        let index = self.intervals_ns.partition_point(|interval| interval.end <= time_ns);
        self.intervals_ns.get(index).is_some_and(|interval| interval.contains(&time_ns))
    }
}

/// Returns the time from which a sender that resumed before `resume_ns` is on schedule again, or
/// at which the unused part of its line has cleared the lateness of its first cell.
fn find_catch_up_end_ns(segments: &[Segment<'_>], schedule: &Schedule, resume_ns: u64) -> u64 {
    let later_cells = segments.iter().flat_map(|Segment { cells, residuals_ns, .. }| {
        let index = cells.partition_point(|cell| cell.time_ns < resume_ns);
        cells[index..].iter().zip(&residuals_ns[index..])
    });
    let Some((first_cell, lateness_ns)) = later_cells.clone().next() else { return resume_ns };
    let load =
        (schedule.serialization_ns as f64 / schedule.period_ns as f64).clamp(MAX_SENDER_LOAD, 1.0);
    let duration_ns = (lateness_ns * load / (1.0 - load)) as u64;
    let end_ns = first_cell
        .time_ns
        .saturating_add(duration_ns)
        .min(resume_ns.saturating_add(MAX_CATCH_UP_NS));
    let late_cells = later_cells.take_while(|(cell, residual_ns)| {
        **residual_ns > MAX_SCHEDULE_ERROR_NS as f64 && cell.time_ns < end_ns
    });
    late_cells.last().map_or(resume_ns, |(cell, _)| cell.time_ns + 1)
}

/// Extends `outage_ns` over the gap that it caused, and over the slot that it interrupted.
fn extend_outage(outage_ns: &Range<u64>, gaps_ns: &[Range<u64>]) -> Range<u64> {
    let latest_start_ns = outage_ns.end.saturating_add(MAX_INJECTION_DELAY_NS);
    let candidates = gaps_ns
        .iter()
        .filter(|gap_ns| gap_ns.start <= latest_start_ns && gap_ns.end >= outage_ns.end);
    let longest_gap_ns = candidates.max_by_key(|gap_ns| gap_ns.end - gap_ns.start);
    let end_ns = longest_gap_ns.map_or(outage_ns.end, |gap_ns| gap_ns.end);
    let end_ns = end_ns.min(outage_ns.end.saturating_add(MAX_START_DELAY_NS));
    outage_ns.start..end_ns.saturating_add(MAX_SCHEDULE_ERROR_NS)
}
