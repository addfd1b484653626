//! The verdict on each promise.

use std::collections::BTreeMap;

use flatwire_audit::capture::CaptureReport;
use flatwire_audit::history::{HistoryReport, Promise};
use serde::Serialize;

/// The outcome of checking one promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Verdict {
    /// The run recorded nothing to check the promise against.
    NotChecked,
    Held,
    /// Cells were over 1 ms off schedule, and the timer probe's stalls account for each of them.
    HostLimited,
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
    #[serde(flatten)]
    pub capture: CaptureReport,
    /// Off-schedule cells and runs of skipped slots that no host stall accounts for.
    pub unexplained_cell_count: u64,
}

impl LinkReport {
    fn get_verdict(&self) -> Verdict {
        if self.capture.has_passed() {
            Verdict::Held
        } else if self.capture.has_only_cells()
            && self.capture.total.off_schedule_count > 0
            && self.unexplained_cell_count == 0
        {
            Verdict::HostLimited
        } else {
            Verdict::Violated
        }
    }
}

/// The verdicts on the four promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "UPPERCASE")]
pub struct Verdicts {
    pub p1: Verdict,
    pub p2: Verdict,
    pub p3: Verdict,
    pub p4: Verdict,
}

impl Verdicts {
    pub(crate) fn new(
        history: &HistoryReport,
        links: &BTreeMap<String, LinkReport>,
        has_leak: bool,
    ) -> Self {
        let link_verdicts = links.values().map(LinkReport::get_verdict);
        let p1 = link_verdicts
            .chain(has_leak.then_some(Verdict::Violated))
            .max()
            .unwrap_or(Verdict::NotChecked);
        let [p2, p3, p4] = [Promise::P2, Promise::P3, Promise::P4]
            .map(|promise| Verdict::from_check(history.has_held(promise)));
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
