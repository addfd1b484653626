//! The sentences with which a report opens.

use flatwire_audit::history::{ClassReport, ViolationKind};
use flatwire_leak::{LeakReport, LeakVerdict, MIN_BLOCK_COUNT};

use crate::report::Report;
use crate::run::FAR_END_LEAK_CHECK;
use crate::verdict::{LinkReport, Verdict};

/// A sentence, and the verdict whose color it has.
pub(crate) type Sentence = (Verdict, String);

impl Report {
    /// States whether trips were missed, and whether an observer could see the storm. Neither
    /// sentence is green in a run that has failed.
    pub(crate) fn create_headline(&self) -> [Sentence; 2] {
        [self.describe_misses(), self.describe_visibility()].map(|(verdict, text)| {
            let is_outweighed = verdict == Verdict::Held && !self.has_passed();
            (if is_outweighed { Verdict::NotChecked } else { verdict }, text)
        })
    }

    /// Explains why the run has failed, which flows fell short, and what its misses and late cells mean, if it has any.
    pub(crate) fn explain_verdicts(&self) -> Vec<Sentence> {
        let verdicts = self.list_verdicts().into_iter();
        let violated = verdicts.filter(|(_, verdict)| *verdict == Verdict::Violated);
        let names = Vec::from_iter(violated.map(|(name, _)| format!("\"{name}\"")));
        let failure = (!names.is_empty()).then(|| {
            (Verdict::Violated, format!("The run failed: it violated {}.", names.join(" and ")))
        });
        let has_misses = self.history.classes.values().any(|class| class.missed_count > 0);
        let misses = (has_misses && self.verdicts.p3 == Verdict::Held).then(|| {
            let text = "The missed messages violate no promise: their flows were not open, or faults had hit their routes or endpoints.";
            (Verdict::NotChecked, text.to_owned())
        });
        let sentences = failure.into_iter().chain(self.explain_flows()).chain(misses);
        sentences.chain(self.explain_late_cells()).collect()
    }

    /// States the flows that did not get or keep what they requested, which the count of misses need not show.
    fn explain_flows(&self) -> Option<Sentence> {
        let sum_classes = |get_count: fn(&ClassReport) -> u64| -> u64 {
            self.history.classes.values().map(get_count).sum()
        };
        let mut texts = Vec::new();
        if let count @ 1.. = sum_classes(|class| class.refused_flow_count) {
            texts.push(format!(
                "Refused flows: {count} of {}, with {} trip flows among them.",
                sum_classes(|class| class.flow_count),
                self.history.get_class("trip").refused_flow_count
            ));
        }
        if let count @ 1.. = sum_classes(|class| class.lost_protection_flow_count) {
            texts.push(format!(
                "Flows that lost their full protection: {count} of {}, of which {} did not regain it.",
                sum_classes(|class| class.fully_protected_flow_count),
                sum_classes(|class| class.permanently_lost_protection_flow_count)
            ));
        }
        (!texts.is_empty()).then(|| (Verdict::NotChecked, texts.join(" ")))
    }

    fn explain_late_cells(&self) -> Option<Sentence> {
        let sum_links = |get_count: fn(&LinkReport) -> u64| -> u64 {
            self.captures.values().map(get_count).sum()
        };
        let late_count = sum_links(|link| {
            link.capture.total.off_schedule_count + link.stalls.skipped_slot_count
        });
        let unexplained_count = sum_links(|link| link.stalls.unexplained_cell_count);
        let (verdict, cause) = if unexplained_count > 0 {
            let cause = format!("No stall of the host accounts for {unexplained_count} of them.");
            (Verdict::Violated, cause)
        } else if self.captures.values().any(|link| link.needs_run_queue_waits) {
            let cause = "Without real-time priority, the lab cannot tell for some of them whether the host or the relay was the cause.";
            (Verdict::NotChecked, cause.to_owned())
        } else {
            let cause = "Each time, the host had kept the sender from running for long enough.";
            (Verdict::HostLimited, cause.to_owned())
        };
        let cell_count = sum_links(|link| link.capture.total.cell_count);
        let text = format!(
            "{late_count} of {cell_count} captured cells were over 1 ms off schedule or skipped. {cause}"
        );
        (late_count + unexplained_count > 0).then_some((verdict, text))
    }

    /// Returns how many of the replay's first seconds the leak test has a verdict on.
    pub(crate) fn count_tested_blocks(&self) -> usize {
        let has_verdict = |test: &&LeakReport| {
            test.has_leak() || (test.verdict == LeakVerdict::NoLeakFound && !self.shares_cores)
        };
        self.leak_test.as_ref().filter(has_verdict).map_or(0, |_| self.leak_blocks.len())
    }

    /// Describes the trips, and then each other class that has a miss, which also prevents green.
    fn describe_misses(&self) -> Sentence {
        let (mut verdict, mut text) = self.describe_trips();
        for (class, ClassReport { missed_count, conforming_count, .. }) in &self.history.classes {
            if class != "trip" && *missed_count > 0 {
                let verb = if *missed_count == 1 { "was" } else { "were" };
                text += &format!(
                    " {missed_count} of {conforming_count} {class} messages {verb} missed."
                );
                verdict = Verdict::Violated;
            }
        }
        (verdict, text)
    }

    /// The sentence is green only if every offered trip arrived once, intact and in time.
    fn describe_trips(&self) -> Sentence {
        let trips = self.history.get_class("trip");
        let ClassReport { missed_count, conforming_count, .. } = trips;
        let mut failures = Vec::new();
        if missed_count > 0 {
            let verb = if missed_count == 1 { "was" } else { "were" };
            failures.push(format!("{missed_count} of {conforming_count} trips {verb} missed."));
        }
        if trips.failed_nonconforming_count > 0 {
            failures.push(format!(
                "{} of {} offered trips were outside their flow's contract, and were rejected or failed.",
                trips.failed_nonconforming_count, trips.offered_count
            ));
        }
        let violations = &self.history.violations.0;
        for (kind, text) in [
            (ViolationKind::Corruption, "corrupted"),
            (ViolationKind::Duplicate, "duplicated"),
            (ViolationKind::Reordering, "reordered"),
            (ViolationKind::UnexpectedDelivery, "delivered where they were not expected"),
        ] {
            let count = violations.get(&kind).map(|occurrences| occurrences.count);
            failures.extend(count.map(|count| format!("{count} messages were {text}.")));
        }
        if !failures.is_empty() {
            (Verdict::Violated, failures.join(" "))
        } else if trips.offered_count == 0 {
            (Verdict::NotChecked, "No trip was sent.".to_owned())
        } else {
            let (count, max_ms) = (trips.offered_count, trips.latency.max_ns as f64 / 1e6);
            let text = format!(
                "No trip was missed: all {count} arrived in time, the slowest after {max_ms:.1} ms."
            );
            (Verdict::Held, text)
        }
    }

    fn describe_visibility(&self) -> Sentence {
        let describe_untested = |cause: &str| {
            let text = format!("Whether an observer could see the storm was not tested: {cause}.");
            (Verdict::NotChecked, text)
        };
        let link_count = self.captures.len();
        let captures = self.captures.values().map(|link| &link.capture);
        let irregular_count = captures
            .filter(|capture| !capture.has_only_cells() || !capture.has_constant_rate())
            .count();
        let mut checks = self.run.checks.iter();
        let far_end_check = checks.find(|check| check.name == FAR_END_LEAK_CHECK);
        if let Some(check) = far_end_check.filter(|_| link_count == 0) {
            return match check.has_passed {
                true => (Verdict::Held, "No test could tell storm from calm at the far ends of the observed links.".to_owned()),
                false => (Verdict::Violated, "The test at the far ends of the observed links saw the storm, or had too little data.".to_owned()),
            };
        }
        match &self.leak_test {
            _ if link_count == 0 => describe_untested("no link was captured"),
            Some(test) if test.has_leak() => (
                Verdict::Violated,
                "An observer could see the storm in the cells of a captured link.".to_owned(),
            ),
            _ if irregular_count > 0 => (
                Verdict::Violated,
                format!(
                    "An observer may have seen the storm: {irregular_count} of {link_count} captured links did not keep their packet size or rate."
                ),
            ),
            _ if self.shares_cores => {
                describe_untested("the relays had to share cores, which couples their timing")
            }
            Some(test) if test.verdict == LeakVerdict::NoLeakFound => (
                Verdict::Held,
                format!(
                    "No test could tell storm from calm on {link_count} captured links in the first {} seconds, of which {} were storms. The test covered no later storm.",
                    self.leak_blocks.len(),
                    self.leak_blocks.iter().filter(|&&is_storm| is_storm).count(),
                ),
            ),
            _ => describe_untested(&format!(
                "there was too little data, since each link needs {MIN_BLOCK_COUNT} calm and {MIN_BLOCK_COUNT} storm seconds in random order"
            )),
        }
    }
}
