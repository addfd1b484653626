//! The verdict on each promise.

use std::collections::BTreeMap;

use flatwire_audit::capture::{
    Capture, CaptureReport, Schedule, Window, audit_capture_with_outages, fit_segments,
};
use flatwire_audit::history::{HistoryReport, Promise, RelayOutage};
use serde::Serialize;

use crate::captures::select_outages_ns;
use crate::run::RunInfo;
use crate::stalls::{SenderStalls, StallAudit};

/// The outcome of checking one promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Verdict {
    /// The run recorded nothing to check the promise against.
    NotChecked,
    /// The run kept the promise.
    Held,
    /// Cells were over 1 ms off schedule, and the host kept the sender's pacer from running each time.
    HostLimited,
    /// The run broke the promise.
    Violated,
}

impl Verdict {
    pub(crate) fn from_check(has_passed: bool) -> Self {
        if has_passed { Self::Held } else { Self::Violated }
    }
}

/// The audit of one captured link direction.
#[derive(Clone, Debug, Serialize)]
pub struct LinkReport {
    /// The check against the schedule.
    #[serde(flatten)]
    pub capture: CaptureReport,
    /// Which deviations the stalls of the host explain.
    #[serde(flatten)]
    pub stalls: StallAudit,
    /// Whether some deviations are explained only by waits in the run queue that the relay's own
    /// threads may have caused.
    pub needs_run_queue_waits: bool,
}

impl LinkReport {
    /// Audits the capture with the name `A__B`, and compares it with the stalls of `run`.
    pub fn new(
        name: &str,
        capture: &Capture,
        schedule: &Schedule,
        windows: &[Window],
        outages: &[RelayOutage],
        run: &RunInfo,
    ) -> Self {
        let outages_ns = select_outages_ns(outages, name);
        let (report, liveness) =
            audit_capture_with_outages(capture, schedule, windows, Some(&outages_ns));
        let segments = fit_segments(&capture.cells, schedule);
        let sender = SenderStalls::new(run, name);
        let stalls = sender.audit_segments(&segments, schedule, &liveness);
        let needs_run_queue_waits = stalls.is_explained()
            && !sender
                .without_own_waits()
                .audit_segments(&segments, schedule, &liveness)
                .is_explained();
        Self { capture: report, stalls, needs_run_queue_waits }
    }

    /// Describes each way in which the link violated P1.
    pub(crate) fn list_violations(&self) -> Vec<String> {
        let Self { capture, stalls, .. } = self;
        let checks = [
            (capture.has_only_cells(), "no cells, or packets that are not its cells".to_owned()),
            (capture.has_constant_rate(), "not the scheduled cell rate".to_owned()),
            (
                stalls.unexplained_silence_count == 0,
                format!(
                    "{} silences without a stall, of at most {:.1} ms",
                    stalls.unexplained_silence_count,
                    capture.max_silence_ns as f64 / 1e6
                ),
            ),
            (
                stalls.unexplained_cell_count == 0,
                format!(
                    "{} late or skipped cells without a stall of the sender's pacer",
                    stalls.unexplained_cell_count
                ),
            ),
        ];
        checks.into_iter().filter(|(has_passed, _)| !has_passed).map(|(_, text)| text).collect()
    }

    pub(crate) fn get_verdict(&self) -> Verdict {
        if !self.list_violations().is_empty() {
            Verdict::Violated
        } else if self.capture.has_passed() && self.stalls.skipped_slot_count == 0 {
            Verdict::Held
        } else if self.needs_run_queue_waits {
            Verdict::NotChecked
        } else {
            Verdict::HostLimited
        }
    }
}

/// The verdicts on the four promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "UPPERCASE")]
pub struct Verdicts {
    /// Every link keeps its schedule.
    pub p1: Verdict,
    /// A grant is never weaker than the request.
    pub p2: Verdict,
    /// Exactly once, in order and within the bound, or an explicit failure.
    pub p3: Verdict,
    /// Reservations survive planner failures.
    pub p4: Verdict,
}

impl Verdicts {
    pub(crate) fn new(
        history: &HistoryReport,
        links: &BTreeMap<String, LinkReport>,
        has_leak: bool,
    ) -> Self {
        let link_verdicts = links.values().map(LinkReport::get_verdict);
        // A link without evidence outweighs those that kept their schedules.
        let p1 = link_verdicts
            .chain(has_leak.then_some(Verdict::Violated))
            .max_by_key(|&verdict| {
                (matches!(verdict, Verdict::NotChecked | Verdict::Violated), verdict)
            })
            .unwrap_or(Verdict::NotChecked);
        let [p2, p3, p4] = [Promise::P2, Promise::P3, Promise::P4].map(|promise| {
            if history.has_exercised(promise) {
                Verdict::from_check(history.has_held(promise))
            } else {
                Verdict::NotChecked
            }
        });
        Self { p1, p2, p3, p4 }
    }

    /// Returns each verdict with a short statement of its promise.
    pub(crate) fn to_rows(self) -> [(&'static str, Verdict); 4] {
        [
            ("P1 cells keep their size and schedule", self.p1),
            ("P2 no grant is weaker than its request", self.p2),
            ("P3 once, in order, on time, or a notice", self.p3),
            ("P4 no admitted flow is dropped or doubled", self.p4),
        ]
    }
}
