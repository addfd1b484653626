//! Decides whether stalls of the sender's pacer account for the cells that were off schedule.

use std::ops::Range;

use flatwire_audit::capture::{Liveness, MAX_SCHEDULE_ERROR_NS, Schedule, Segment};

use crate::run::{ProbeResult, RunInfo, RunQueueWait};

/// A cell that is later than this can delay the next one.
const MIN_BACKLOG_NS: f64 = MAX_SCHEDULE_ERROR_NS as f64 / 2.0;

/// A sender that is behind must gain on its schedule as if its slots took at most this much of the
/// time, unless its line is fuller.
const MAX_SENDER_LOAD: f64 = 0.95;

/// A run of delayed cells.
#[derive(Clone, Copy)]
struct Backlog {
    /// When its first cell was due, and when its last left.
    start_ns: u64,
    end_ns: u64,
    /// The part of the last cell's delay that stalls explain.
    explained_ns: f64,
}

/// The times at which the host kept one relay's pacer from running.
pub(crate) struct SenderStalls<'a> {
    /// The probe of each core of the pacer.
    probes: Vec<&'a ProbeResult>,
    run_queue_waits: &'a [RunQueueWait],
    /// The length of the longest `interval_ns` in `run_queue_waits`.
    max_wait_interval_ns: u64,
    /// Whether the waits that the relay itself may have caused count.
    counts_own_waits: bool,
}

/// The departures of one link from its schedule that the capture checker does not count.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct StallAudit {
    /// Slots of which no cell was captured, outside the outages of the sender.
    pub skipped_slot_count: u64,
    /// Off-schedule cells and runs of skipped slots that no stall of the sender accounts for.
    pub unexplained_cell_count: u64,
    /// The capture times of the first of those cells.
    pub unexplained_times_ns: Vec<u64>,
    /// Silences that no stall of the sender accounts for.
    pub unexplained_silence_count: u64,
    /// The largest delay of a late cell that remains after the stalls are subtracted.
    pub max_remaining_delay_ns: u64,
}

impl StallAudit {
    fn add_unexplained_cell(&mut self, time_ns: u64) {
        const MAX_TIME_COUNT: usize = 1_000;
        self.unexplained_cell_count += 1;
        if self.unexplained_times_ns.len() < MAX_TIME_COUNT {
            self.unexplained_times_ns.push(time_ns);
        }
    }

    /// Returns whether stalls account for every late cell, skipped slot and silence.
    pub(crate) fn is_explained(&self) -> bool {
        self.unexplained_cell_count + self.unexplained_silence_count == 0
    }
}

/// Returns how much of `interval_ns` the ordered, disjoint `stalls` cover.
fn sum_overlap_ns(stalls: &[Range<u64>], interval_ns: &Range<u64>) -> u64 {
    let later = &stalls[stalls.partition_point(|stall| stall.end <= interval_ns.start)..];
    let overlapping = later.iter().take_while(|stall| stall.start < interval_ns.end);
    overlapping
        .map(|stall| stall.end.min(interval_ns.end) - stall.start.max(interval_ns.start))
        .sum()
}

impl<'a> SenderStalls<'a> {
    /// Selects the probes of the relay that sends the direction with the capture name `A__B`.
    pub(crate) fn new(run: &'a RunInfo, capture_name: &str) -> Self {
        let sender = run.find_sender(capture_name);
        let probes = sender.into_iter().flat_map(|relay| run.iter_probes(relay));
        let run_queue_waits = sender.map_or(&[][..], |relay| &relay.run_queue_waits);
        let lengths_ns =
            run_queue_waits.iter().map(|wait| wait.interval_ns.end - wait.interval_ns.start);
        Self {
            probes: probes.collect(),
            run_queue_waits,
            max_wait_interval_ns: lengths_ns.max().unwrap_or(0),
            counts_own_waits: true,
        }
    }

    /// Drops the waits that the relay itself may have caused.
    pub(crate) fn without_own_waits(self) -> Self {
        Self { counts_own_waits: false, ..self }
    }

    /// Returns the longest time for which the pacer could not run in `interval_ns`. It runs on one
    /// core at a time, so the stalls of several cores do not add up. A wait in the run queue counts
    /// only as far as it can lie outside that core's stalls.
    fn compute_overlap_ns(&self, interval_ns: &Range<u64>) -> u64 {
        let [first_index, end_index] =
            [interval_ns.start, interval_ns.end + self.max_wait_interval_ns].map(|time_ns| {
                self.run_queue_waits.partition_point(|wait| wait.interval_ns.end <= time_ns)
            });
        let waits = &self.run_queue_waits[first_index..end_index.max(first_index)];
        let compute_core_overlap_ns =
            |ProbeResult { stalls, waits: probe_waits, .. }: &ProbeResult| {
                let waits_ns = waits.iter().filter_map(|wait| {
                    let start_ns = wait.interval_ns.start.max(interval_ns.start);
                    let end_ns = wait.interval_ns.end.min(interval_ns.end);
                    let length_ns = end_ns.checked_sub(start_ns)?;
                    let own_ns = if self.counts_own_waits { 0 } else { wait.own_cpu_ns };
                    let max_ns = length_ns - sum_overlap_ns(stalls, &(start_ns..end_ns));
                    Some(wait.duration_ns.min(max_ns).saturating_sub(own_ns))
                });
                let probe_waits = if self.counts_own_waits { &probe_waits[..] } else { &[] };
                // The probe and the pacer may have waited at the same time.
                let wait_ns = waits_ns.sum::<u64>().max(sum_overlap_ns(probe_waits, interval_ns));
                sum_overlap_ns(stalls, interval_ns) + wait_ns
            };
        let overlaps_ns = self.probes.iter().copied().map(compute_core_overlap_ns);
        overlaps_ns.max().unwrap_or_else(|| compute_core_overlap_ns(&ProbeResult::default()))
    }

    /// Compares the late cells, skipped slots and silences of a capture with the stalls.
    pub(crate) fn audit_segments(
        &self,
        segments: &[Segment<'_>],
        schedule: &Schedule,
        liveness: &Liveness,
    ) -> StallAudit {
        let unexplained_silences = liveness.silences_ns.iter().filter(|silence_ns| {
            let excess_ns = (silence_ns.end - silence_ns.start)
                .saturating_sub(schedule.period_ns + 2 * MAX_SCHEDULE_ERROR_NS);
            excess_ns >= self.compute_overlap_ns(silence_ns)
        });
        let mut audit = StallAudit {
            unexplained_silence_count: unexplained_silences.count() as u64,
            ..StallAudit::default()
        };
        for segment in segments {
            // If stalls delay most cells, the fit follows those, and the punctual ones seem early.
            let limit_ns = MAX_SCHEDULE_ERROR_NS as f64;
            let has_early_cell =
                segment.residuals_ns.iter().any(|&residual_ns| residual_ns < -limit_ns);
            let refitted = has_early_cell.then(|| segment.refit_to_earliest_cells(schedule));
            self.audit_segment(
                refitted.as_ref().unwrap_or(segment),
                schedule,
                liveness,
                &mut audit,
            );
        }
        audit
    }

    /// A cell is unexplained if it is over 1 ms early, or over 1 ms later than the sender was stalled
    /// after its due time. Skipped slots count as lateness of the next cell. A sender that is behind
    /// delays its next cells, so those also get the explained part of its delay, less what it had to
    /// catch up meanwhile.
    fn audit_segment(
        &self,
        segment: &Segment<'_>,
        schedule: &Schedule,
        liveness: &Liveness,
        audit: &mut StallAudit,
    ) {
        let (limit_ns, period_ns) = (MAX_SCHEDULE_ERROR_NS as f64, schedule.period_ns as f64);
        let mut last_slot = segment.cells[0].cell_index / schedule.cells_per_slot;
        let load = (schedule.serialization_ns as f64 / period_ns).clamp(MAX_SENDER_LOAD, 1.0);
        let mut backlog: Option<Backlog> = None;
        for (cell, &residual_ns) in segment.cells.iter().zip(&segment.residuals_ns) {
            let slot = cell.cell_index / schedule.cells_per_slot;
            let slot_count = slot.saturating_sub(last_slot);
            let skipped_count = slot_count.saturating_sub(1);
            last_slot = last_slot.max(slot);
            if !liveness.is_live(cell.time_ns) {
                backlog = None;
                continue;
            }
            audit.skipped_slot_count += skipped_count;
            if residual_ns < -limit_ns {
                audit.add_unexplained_cell(cell.time_ns);
            }
            let delay_ns = residual_ns + skipped_count as f64 * period_ns;
            let previous = backlog.take();
            if residual_ns <= MIN_BACKLOG_NS && skipped_count == 0 {
                continue;
            }
            let due_ns = cell.time_ns.saturating_sub(delay_ns as u64);
            let start_ns = previous.map_or(due_ns, |backlog| backlog.start_ns);
            let mut stalled_ns = self.compute_overlap_ns(&(start_ns..cell.time_ns)) as f64;
            if let Some(Backlog { end_ns, explained_ns, .. }) = previous {
                let gain_ns = slot_count as f64 * period_ns * (1.0 - load);
                let new_ns = self.compute_overlap_ns(&(end_ns..cell.time_ns)) as f64;
                stalled_ns = stalled_ns.min((explained_ns - gain_ns).max(0.0) + new_ns);
            }
            let is_late = residual_ns > limit_ns;
            if is_late || skipped_count > 0 {
                // If this cell is on time, the stall lasted only until the last skipped slot.
                let skipped_ns = skipped_count.saturating_sub(1) as f64 * period_ns;
                let excess_ns = if is_late { delay_ns - limit_ns } else { skipped_ns };
                if excess_ns >= stalled_ns {
                    audit.add_unexplained_cell(cell.time_ns);
                }
                let remaining_ns = if is_late { (delay_ns - stalled_ns) as u64 } else { 0 };
                audit.max_remaining_delay_ns = audit.max_remaining_delay_ns.max(remaining_ns);
            }
            let explained_ns = stalled_ns.min(residual_ns);
            backlog = (residual_ns > MIN_BACKLOG_NS).then_some(Backlog {
                start_ns,
                end_ns: cell.time_ns,
                explained_ns,
            });
        }
    }
}
